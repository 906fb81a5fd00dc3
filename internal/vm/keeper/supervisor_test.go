package keeper

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are of bug 219.

func (r *rig) awaitThat(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(testTimeout); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("it never came true that", what)
		}
	}
}

func (r *rig) supervisorPid() int {
	lock, _ := os.Open(filepath.Join(r.config.Dir, supervisorLock)) // nobody holds a missing one
	defer lock.Close()
	return lockHolder(lock.Fd())
}

func (r *rig) awaitSupervisorOtherThan(last int) {
	r.Helper()
	r.awaitThat("a new supervisor runs", func() bool { pid := r.supervisorPid(); return pid != 0 && pid != last })
}

// supervise returns what ends the agent's part in that.
func (r *rig) supervise() (agentEnds func()) {
	last := r.supervisorPid()
	ctx, cancel := context.WithCancel(r.Context())
	go Supervise(ctx, r.config.Dir, slog.New(slog.DiscardHandler))
	r.awaitSupervisorOtherThan(last)
	return cancel
}

// loseKeeper kills the keeper before it can notice what meanwhile does, and waits for another.
func (r *rig) loseKeeper(meanwhile func()) {
	r.Helper()
	file := must.Get(openStateFile(r.files(stateSuffix)))
	defer file.Close()
	last := file.keeperPid()
	if last == 0 {
		r.Fatal("the copy has no keeper")
	}
	must.Do(r, unix.Kill(last, unix.SIGSTOP))
	meanwhile()
	must.Do(r, unix.Kill(last, unix.SIGKILL))
	r.awaitThat("a new keeper runs", func() bool { pid := file.keeperPid(); return pid != 0 && pid != last })
}

func TestAGuestOutlivesItsKeepersWhileItHasNoAgent(t *testing.T) {
	for name, stop := range map[string]func(*rig) error{
		"paused":  func(r *rig) error { return r.Pause(time.Hour) },
		"stalled": func(r *rig) error { return unix.Kill(r.Memory().Pid, unix.SIGSTOP) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, small, false)
			r.supervise()()
			sum := r.add(1).Value
			must.Do(t, stop(r))
			for _, meanwhile := range []func(){func() { r.Close() }, func() {}, func() {}} {
				r.loseKeeper(meanwhile)
				if sum++; r.add(1).Value != sum {
					t.Fatal("the guest has lost its memory")
				}
			}
			r.restartAgent()
			r.wantGate(fleet.Running, "launched")
		})
	}
}

func TestTheSupervisorsKeeperRunsNoReleasedCopy(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	r.supervise()()
	must.Do(t, r.Pause(time.Hour))
	must.Do(t, r.Release([]byte("released")))
	before := fingerprint(r.Copy)
	r.loseKeeper(func() { r.Close() })
	r.restartAgent()
	r.wantGate(fleet.Released, "released")
	if r.wantStill(); string(fingerprint(r.Copy)) != string(before) {
		t.Error("the released copy has run")
	}
}

func TestAFrozenAgentJoinsTheKeeperThatTheSupervisorHasStarted(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	r.supervise()
	for round := range 4 {
		must.Do(t, r.Pause(time.Hour))
		func() {
			r.mu.Lock() // which freezes the agent
			defer r.mu.Unlock()
			if r.loseKeeper(func() {}); round%2 == 0 { // or else it thaws before that keeper listens
				r.add(1)
			}
		}()
		r.wantGate(fleet.Running, "launched")
		r.wantNotGone()
	}
}

func TestAHostHasOneSupervisorForAsLongAsItHasAnAgentOrACopy(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	r.supervise()()
	first := r.supervisorPid()
	agentEnds := r.supervise()
	r.awaitThat("the first has ended", func() bool { return unix.Kill(first, 0) != nil })

	second := r.supervisorPid()
	if second == 0 {
		t.Fatal("the second supervisor has ended")
	}
	must.Do(t, unix.Kill(second, unix.SIGKILL))
	r.awaitSupervisorOtherThan(second)

	agentEnds()
	must.Do(t, r.Destroy())
	r.awaitThat("the last has ended", func() bool { return r.supervisorPid() == 0 })
}

func TestAGuestOutlivesRandomKillsWhileTheSupervisorRacesItsAgents(t *testing.T) {
	t.Parallel()
	r := start(t, writer(256*fleet.KiB, 5*fleet.MBps), false)
	r.supervise()
	r.killAtRandom(func() { r.add(1) })
}
