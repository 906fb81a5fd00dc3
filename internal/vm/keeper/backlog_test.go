package keeper

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// A swamped is a hypervisor whose guest has frames waiting until the test says otherwise.
type swamped struct {
	hypervisor.Driver
	caughtUp bool
	stalls   int
}

func (s *swamped) FramesWait() bool      { return !s.caughtUp }
func (s *swamped) Stall()                { s.stalls++ }
func (s *swamped) Unstall(time.Duration) {}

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
	bug := knownbug.Expect(t, 68, "ready for its pause")
	defer bug.End()
	r := start(t, small, false)
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGSTOP))
	defer unix.Kill(r.Memory().Pid, unix.SIGCONT)
	r.eventually("the VM has stopped", func() bool { return strings.Contains(r.status(), "State:\tT") })
	for unix.Send(r.wire, make([]byte, 60), unix.MSG_DONTWAIT) == nil {
	}
	if must.Get(r.PreparePause(time.Second)) {
		bug.Error("the VM's port is full, and it is called ready for its pause, which loses every frame that comes meanwhile")
	}
}

// Nothing shows from outside whether a stall is under way. Most of the time one is, so the test tries until it meets one.
func TestAStallEndsWithoutItsKeeper(t *testing.T) {
	bug := knownbug.Expect(t, 96, "stays stalled")
	defer bug.End()
	r := start(t, small, false)
	must.Do(t, r.Throttle(maxShare, time.Hour))
	for range 500 {
		before := r.add(0).Stalled
		r.eventually("the VM is stalled again", func() bool { return r.add(0).Stalled > before })
		time.Sleep(stallLength / 2) // a reply comes between two stalls
		r.stopKeeper()
		r.send(0)
		_, answered := r.await(time.Second)
		if r.signalKeeper(unix.SIGCONT); !answered {
			bug.Error("a VM whose keeper is stopped stays stalled")
			return
		}
	}
}
