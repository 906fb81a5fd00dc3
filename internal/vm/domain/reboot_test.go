package domain

import (
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func TestMovesWaitForARebootButNotForEver(t *testing.T) {
	var w rebootWait
	now := time.Now()
	for _, step := range []struct {
		what    string
		after   time.Duration
		pending bool
		want    time.Duration
	}{
		{"no reboot is pending", 0, false, 0},
		{"one is ordered", time.Second, true, rebootGrace},
		{"the guest is shutting down", time.Second, true, rebootGrace - time.Second},
		{"it has rebooted", time.Second, false, 0},
		{"another is ordered", time.Second, true, rebootGrace},
		{"the guest has ignored it", rebootGrace, true, 0},
		{"that attempt has failed", time.Minute, true, 0},
		{"a reboot is pending much later", rebootMemory, true, rebootGrace},
	} {
		now = now.Add(step.after)
		if left := w.left(step.pending, now); left != step.want {
			t.Errorf("%s: a move waits %v, want %v", step.what, left, step.want)
		}
	}
}

func TestACarriedRebootLapsesOnlyWhereAShutdownCouldGoUnheard(t *testing.T) {
	arrived, pending := time.Now(), carriedReboot{Pending: true}
	for _, test := range []struct {
		note  carriedReboot
		after time.Duration
		want  bool
	}{
		{carriedReboot{}, 0, false},
		{carriedReboot{}.besideGuestAgent(arrived, false), 0, false},
		{pending, 1000 * time.Hour, true},
		{pending.besideGuestAgent(arrived, false), rebootMemory - time.Second, true},
		{pending.besideGuestAgent(arrived, false), 1000 * time.Hour, false},
	} {
		if got := test.note.isPending(arrived.Add(test.after)); got != test.want {
			t.Errorf("%v after the arrival of %+v, a reboot is pending: %v", test.after, test.note, got)
		}
	}
}

func TestAGuestAgentCostsNoGuestItsReboot(t *testing.T) {
	daemon := libvirt.Daemon(t.TempDir() + "/libvirt-sock")
	must.Do(t, os.Mkdir(string(daemon.Door()), 0o700))
	n := note{Config: Config{Daemon: daemon}, Reboot: carriedReboot{Pending: true}.besideGuestAgent(time.Now().Add(-2*rebootMemory), true)}
	if !n.carriesReboot() {
		t.Error("a guest that obeys hours after its move stays shut off")
	}
	if must.Do(t, daemon.Door().Count(n.Spec.Domain.UUID, libvirt.ShutdownOrder)); n.carriesReboot() {
		t.Error("a guest that is shut down through its agent boots again")
	}
}

func TestAGuestHasTwoMinutesToObeyAReboot(t *testing.T) {
	var w rebootWait
	ordered := time.Now()
	w.left(true, ordered)
	if w.left(true, ordered.Add(2*time.Minute-time.Second)) == 0 {
		t.Error("a guest is moved with its reboot pending before its two minutes are over")
	}
	if w.left(true, ordered.Add(2*time.Minute)) != 0 {
		t.Error("a guest that ignores its power button holds its drain up for over two minutes")
	}
}

func TestAKeeperDropsItsRebootBeforeAShutdown(t *testing.T) {
	k := &domainKeeper{files: files(t.TempDir() + "/db"), note: note{Reboot: carriedReboot{Pending: true}}}
	k.answer(request{Op: opState, DropsReboot: true})
	if n, err := k.files.read(); err != nil || n.Reboot.Pending {
		t.Errorf("the domain would boot again: %+v, %v", n.Reboot, err)
	}
}
