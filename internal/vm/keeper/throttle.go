package keeper

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A throttle decides when a running VM is stalled. It does no I/O and reads no
// clock. Each stall is paid for by a run in proportion to how long the stall
// really was, so a late wake-up never takes the VM past its share.
type throttle struct {
	share   float64
	expires time.Time // the end of the lease
	stalled bool
	since   time.Time     // when stalled last changed
	stall   time.Duration // the length of the last stall

	caughtUp  time.Time // when the VM was last seen with no frame waiting
	notBefore time.Time // the next stall has been put off until then
}

func (t *throttle) set(share float64, expires time.Time) {
	t.share, t.expires = min(share, maxShare), expires
}

func (t *throttle) end() { t.share = 0 }

// wait is how long from now the VM should stay as it is, stalled or not.
func (t *throttle) wait(now time.Time) time.Duration {
	leased := t.share > 0 && now.Before(t.expires)
	switch {
	case t.stalled && leased:
		return t.since.Add(stallLength).Sub(now)
	case t.stalled:
		return 0
	case leased:
		run := min(float64(t.stall)*(1-t.share)/t.share, float64(fleet.Forever))
		return max(t.since.Add(time.Duration(run)).Sub(now), t.notBefore.Sub(now))
	}
	return fleet.Forever
}

// putOffStall is asked when a stall is due. A VM that has fallen behind its traffic runs on until it has
// caught up, or its clients would wait ever longer, and its port would at last drop their frames.
func (t *throttle) putOffStall(now time.Time, framesWait bool) bool {
	if !framesWait {
		t.caughtUp = now
	}
	if now.Sub(t.caughtUp) < maxBehind {
		return false
	}
	t.notBefore = now.Add(catchUpCheckInterval)
	return true
}

// flip notes that a stall has begun or ended.
func (t *throttle) flip(now time.Time) {
	if t.stalled {
		t.stall = now.Sub(t.since)
	}
	t.stalled, t.since = !t.stalled, now
}
