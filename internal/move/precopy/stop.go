package precopy

import (
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// shortEnough is a pass that no further one could usefully beat.
	shortEnough = 700 * time.Microsecond

	// Passes have found their floor when a few in a row come no closer. A floor
	// above highFloor is more often a spell of bad luck, and gets more tries.
	tries, highTries = 2, 8
	highFloor        = 3 * time.Millisecond

	// patience is how long passes may fail to shrink before the VM is throttled
	// and, at least as long again after that, before the move is given up. It
	// outlasts a short burst of writes, which is better waited out.
	patience = 1500 * time.Millisecond

	// maxCalledOff is how many pauses may run late before the move is given up.
	maxCalledOff = 5
)

// Watchdog is how long a VM may stay paused before its source has let go.
func Watchdog(policy fleet.Policy) time.Duration { return pauseLimit(policy) }

// Overdue is how long after the pause began the two hosts stop counting on each
// other. What is left of max_silence is for a word through the ledger, and a
// resume.
func Overdue(policy fleet.Policy) time.Duration { return policy.MaxSilence * 6 / 10 }

// A Verdict is what to do after a pass.
type Verdict int

const (
	Again Verdict = iota
	Pause
	Throttle // and go again
	GiveUp
)

// A StopRule decides when the hot passes of one move end.
//
// Each pass is a rehearsal of the pause: the same scan, sockets and queues, with
// at least as many pages. So the rule needs no model of any of them.
type StopRule struct {
	policy    fleet.Policy
	fixed     time.Duration // the part of a pause that no pass rehearses
	copyTime  time.Duration // what starting again would cost
	throttled bool
	calledOff int

	last      time.Duration // the latest pass
	best      time.Duration // the shortest pass so far
	sinceBest time.Duration // spent on passes that came no closer
	stale     int           // how many of them
}

// NewStopRule returns the rule for a VM with the given policy, whose device state
// and whole memory take those times to carry.
func NewStopRule(policy fleet.Policy, devices, copyTime time.Duration) *StopRule {
	return &StopRule{policy: policy, fixed: handoverCost + devices, copyTime: copyTime, best: fleet.Forever}
}

// After takes the time of one more pass.
func (r *StopRule) After(took time.Duration) Verdict {
	r.last = took
	if took < r.best*9/10 {
		r.best, r.sinceBest, r.stale = took, 0, 0
	} else {
		r.sinceBest += took
		r.stale++
	}

	allowed := tries
	if r.best > highFloor {
		allowed = highTries
	}
	// A slow pass leaves more pages dirty, so it is the worst moment to pause.
	// Wait for one near the best, and be less choosy the longer that takes.
	nearBest := took <= r.best+r.best*time.Duration(r.stale-allowed+tries)/8
	// Each pause that was called off has shown the rehearsals to be too hopeful.
	fits := r.fixed+took+took*time.Duration(r.calledOff)/2 <= pauseLimit(r.policy)
	switch {
	case r.calledOff >= maxCalledOff:
		return GiveUp
	case fits && (took <= shortEnough || r.stale >= allowed && nearBest):
		return Pause
	case r.stale < 3 || r.sinceBest < patience:
		return Again
	case !r.throttled && r.policy.MaxSlowdown > 0:
		r.Throttled()
		return Throttle
	case r.sinceBest < r.copyTime/2: // a long copy is worth waiting out a longer spell
		return Again
	}
	return GiveUp
}

// WaitsToLand reports whether a move should spend a round trip of its pause on
// seeing its last pages land. If they are late then, the pause is called off and
// one pass is lost; later, the whole copy would be. That pays if the copy was
// long, or the last pass was.
func (r *StopRule) WaitsToLand() bool {
	return r.copyTime > 5*time.Second || r.last > pauseLimit(r.policy)/4
}

// Throttled notes that the VM is throttled from now on.
func (r *StopRule) Throttled() { r.throttled, r.sinceBest, r.stale = true, 0, 0 }

// CalledOff notes a pause that ran late, so that the VM was resumed.
func (r *StopRule) CalledOff() {
	r.calledOff++
	r.best, r.sinceBest, r.stale = fleet.Forever, 0, 0
}

// Reason says why the rule gave up.
func (r *StopRule) Reason() error {
	if r.calledOff >= maxCalledOff {
		return fmt.Errorf("%d pauses in a row could not send the last pages within %v, and were called off", r.calledOff, Watchdog(r.policy))
	}
	return fmt.Errorf("it writes as fast as the path carries: its pause would have taken %v, and its max_silence of %v allows %v",
		(r.fixed + r.best).Round(time.Millisecond), r.policy.MaxSilence, pauseLimit(r.policy))
}
