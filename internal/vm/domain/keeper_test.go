package domain

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// These tests hold the gate to its rules. test/hosts runs the keeper against libvirt itself.

const watchdog = time.Second

func newKeeper(t *testing.T, n note) *domainKeeper {
	k := &domainKeeper{files: files(filepath.Join(t.TempDir(), "db")), note: n}
	must.Do(t, k.files.write(n))
	return k
}

// newPausedSource has sent the whole guest, and libvirt still has the job open.
func newPausedSource(t *testing.T) *domainKeeper {
	k := newKeeper(t, note{Gate: fleet.Running, Session: 2, Owed: owed{Abort: true}})
	k.sending = &sending{deadline: time.Now().Add(watchdog), cancel: func() {}}
	return k
}

func TestASourceIsReleasedOnlyOnceLibvirtCannotResumeIt(t *testing.T) {
	resumed := virt.DomainEventLifecycleMsg{Event: int32(virt.DomainEventResumed)}
	tests := []struct {
		story    string
		sealedIn time.Duration
		first    func(*domainKeeper) // just before the seal
		want     fleet.Gate
	}{
		{"libvirt forgets its job", watchdog / 2, func(*domainKeeper) {}, fleet.Released},
		{"it does so too late", watchdog, func(*domainKeeper) {}, fleet.Running},
		{"it resumes the guest", watchdog / 2, func(k *domainKeeper) { k.hearWhileSending(k.sending, resumed) }, fleet.Running},
	}
	for _, test := range tests {
		t.Run(test.story, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				k := newPausedSource(t)
				answer := make(chan error, 1)
				go func() { answer <- k.answer(request{Op: opRelease, Session: 2}).err() }()
				time.Sleep(test.sealedIn)
				if len(answer) > 0 {
					t.Fatalf("the keeper answered %v while libvirt had its job", <-answer)
				}
				k.update(func() {
					test.first(k)
					k.sending.sealed = true
				})
				err := <-answer
				if gate := must.Get(k.files.read()).Gate; gate != test.want || errors.Is(err, keeper.ErrNotPaused) != (gate == fleet.Running) {
					t.Errorf("the keeper answered %v, and its note says %s, want %s", err, gate, test.want)
				}
			})
		})
	}
}

func TestAnEarlierAgentCannotOpenTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(t, note{Gate: fleet.Released, Session: 2})
		if err := k.answer(request{Op: opResume, Session: 1}).err(); !errors.Is(err, keeper.ErrGone) || k.note.Gate != fleet.Released {
			t.Errorf("the keeper answered %v, and its copy is %s", err, k.note.Gate)
		}
	})
}

// The source deletes its own copy on the word that the guest runs on the destination.
func TestADestinationVouchesOnlyForAGuestThatHasRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(t, note{Gate: fleet.Staged})
		if err := k.answer(request{Op: opResume}).err(); err == nil || k.note.Gate != fleet.Staged {
			t.Fatalf("without the whole guest, the keeper answered %v, and its copy is %s", err, k.note.Gate)
		}

		k.note.Loaded = true
		answer := make(chan error, 1)
		go func() { answer <- k.answer(request{Op: opResume}).err() }()
		time.Sleep(time.Hour)
		if len(answer) > 0 || k.answer(request{Op: opState}).err() == nil {
			t.Error("the keeper vouched for a guest that libvirt has yet to resume")
		}
		k.update(func() { k.qemuGone = true })
		if err := <-answer; !errors.Is(err, keeper.ErrGone) {
			t.Errorf("QEMU died before the guest had run, and the keeper answered %v", err)
		}
	})
}
