package keeper

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// A swamped is a hypervisor whose guest has frames waiting until the test says otherwise.
type swamped struct {
	hypervisor.Driver
	caughtUp bool
	stalls   int
	stolen   time.Duration
}

func (s *swamped) FramesWait() bool        { return !s.caughtUp }
func (s *swamped) Stall()                  { s.stalls++ }
func (s *swamped) Unstall(d time.Duration) { s.stolen += d }

func TestAVMThatIsBehindItsTrafficIsNotStalled(t *testing.T) {
	guest := new(swamped)
	k := &keeper{driver: guest, gate: gate{state: fleet.Running}}
	k.throttle.set(0.9, time.Now().Add(time.Hour))
	for _, guest.caughtUp = range []bool{false, true} {
		for range 10 {
			time.Sleep(k.throttle.wait(time.Now()))
			k.runTimers()
		}
		if guest.stalls > 0 != guest.caughtUp {
			t.Errorf("with caught up %t, the VM was stalled %d times", guest.caughtUp, guest.stalls)
		}
	}
}

// The VM can answer 100,000 requests a second, and its throttle leaves it a fifth of the time.
func TestAThrottleKeepsABusyVMWithinReachOfItsTraffic(t *testing.T) {
	const tick, capacity = 10 * time.Microsecond, 100_000
	for rate, leastStalled := range map[float64]float64{2000: 0.79, 45_000: 0.5, 90_000: 0.05} {
		var th throttle
		var waiting, mostWaiting float64
		var stalled time.Duration
		start := time.Unix(1, 0)
		th.set(0.8, start.Add(time.Hour))
		for now := start; now.Sub(start) < time.Second; now = now.Add(tick) {
			if th.wait(now) <= 0 && (th.stalled || !th.putOffStall(now, waiting >= 1)) {
				th.flip(now)
			}
			if waiting += rate * tick.Seconds(); th.stalled {
				stalled += tick
			} else {
				waiting = max(waiting-capacity*tick.Seconds(), 0)
			}
			mostWaiting = max(mostWaiting, waiting)
		}
		if behind := mostWaiting / rate; behind > 2*maxBehind.Seconds() || stalled.Seconds() < leastStalled {
			t.Errorf("at %v requests a second, the VM was up to %.3fs behind, and was stalled for %v", rate, behind, stalled)
		}
	}
}

// The VM is held still until its port is full, as a copy can do to one that has little time to spare.
func TestAMoveWaitsForAVMThatIsLosingFrames(t *testing.T) {
	r := start(t, small, false)
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGSTOP))
	defer unix.Kill(r.Memory().Pid, unix.SIGCONT)
	r.eventually("the VM has stopped", func() bool { return strings.Contains(r.status(), "State:\tT") })
	for unix.Send(r.wire, make([]byte, 60), unix.MSG_DONTWAIT) == nil {
	}
	if must.Get(r.PreparePause(time.Second)) {
		t.Error("the VM's port is full, and it is called ready for its pause, which loses every frame that comes meanwhile")
	}
	r.eventually("a VM that has hung no longer holds its move up", func() bool { return must.Get(r.PreparePause(time.Second)) })
}

// stallWithoutKeeper leaves the VM as a keeper does that is stopped in a stall.
func (r *rig) stallWithoutKeeper() {
	r.Helper()
	must.Do(r, r.Throttle(maxShare, time.Hour))
	r.stopKeeper()
	must.Do(r, unix.Kill(r.Memory().Pid, unix.SIGSTOP)) // unless the keeper has
}

func TestAStallEndsWithoutItsKeeper(t *testing.T) {
	r := start(t, small, false)
	r.stallWithoutKeeper()
	defer r.signalKeeper(unix.SIGCONT)
	go r.Throttle(maxShare, time.Hour) // which waits for the keeper
	r.wantRunning()
}

func TestAGuardThatActsLateRunsNoPausedStandinOrQEMU(t *testing.T) {
	t.Parallel()
	for _, spec := range []fleet.Spec{small, counting(t)} {
		r := start(t, spec, false)
		if spec.Hypervisor == fleet.QEMU {
			r.wantCounting()
			r.beginMigration(time.Hour)
		}
		must.Do(t, r.Copy.Pause(time.Hour))
		r.guard.renew(r.Memory().Pid, time.Hour)
		r.guard.endStall()
		r.wantStill()
		must.Do(t, r.Release(nil))
		r.guard.endStall()
		r.wantStill()
	}
}

// An operator may stop a hypervisor, and Ferry has no business to undo that.
func TestAGuardEndsWithItsThrottle(t *testing.T) {
	r := start(t, small, false)
	for _, end := range []func() error{
		func() error { return r.Throttle(0, 0) },
		func() error { return r.Throttle(maxShare, time.Millisecond) },
		func() error { return r.Pause(time.Hour) },
	} {
		must.Do(t, r.Throttle(maxShare, time.Hour))
		must.Do(t, end())
		r.eventually("the guard has ended", func() bool {
			r.guard.mu.Lock()
			defer r.guard.mu.Unlock()
			return r.guard.timer == nil
		})
	}
}

// A stand-in would give up as many writes as fall due in that time, although it has run.
func TestAGuestIsNotToldOfAStallThatItsAgentHasEnded(t *testing.T) {
	guest := new(swamped)
	k := &keeper{driver: guest, gate: gate{state: fleet.Running}}
	k.throttle.flip(time.Now().Add(-time.Hour))
	if k.runTimers(); guest.stolen != longestStall {
		t.Errorf("the guest is told that it has lost %v", guest.stolen)
	}
}
