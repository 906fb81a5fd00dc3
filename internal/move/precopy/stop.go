package precopy

import (
	"fmt"
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Watchdog is how long a VM may stay paused before its source has let go.
func Watchdog(policy fleet.Policy) time.Duration { return pauseLimit(policy) }

// Overdue is how long after the pause began the two hosts stop counting on each
// other.
func Overdue(policy fleet.Policy) time.Duration { return scale(policy.MaxSilence, overdueShare) }

// LeftForPause is the policy that is left for a pause, when the VM's frames or disk requests have been held for
// some time already, and its warm-up is still to come. A keeper refuses the pause if the hold was over half of max_silence.
func LeftForPause(policy fleet.Policy, held, warmUp time.Duration) fleet.Policy {
	leftOf := func(silence time.Duration) time.Duration {
		left := silence - min(held, silence/2)
		return min(left, scale(max(left-warmUp, 0), 1/pauseShare)) // a pause that is called off has no warm-up
	}
	policy.MaxSilence, policy.CheckSilence = leftOf(policy.MaxSilence), max(leftOf(policy.SilenceForCheck()), 1) // zero is the default
	return policy
}

// PassFitsHold reports whether there is time for another pass before a hold is let go.
func PassFitsHold(policy fleet.Policy, held, pass time.Duration) bool {
	return held == 0 || held+2*pass < policy.MaxSilence/2
}

// A Verdict is what to do after a pass.
type Verdict int

const (
	Again Verdict = iota
	Pause
	Throttle // and go again
	Wait     // without the path, until the VM is seen to be quiet; and go again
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
	putOff    int

	burstWaits int  // how often the move may still wait at the first sign of a burst
	waited     bool // it has been stuck once, and has waited instead of giving up

	longFloor bool          // the forecast is that the passes stop shrinking while they are still long
	timeLeft  time.Duration // in which the pause must begin

	rest time.Duration // between passes, while the move waits for its turn to pause

	latest    time.Duration // pass
	best      time.Duration // the shortest pass so far
	sinceBest time.Duration // spent on passes that came no closer
	stale     int           // how many of them
}

// NewStopRule returns the rule for a VM with the given policy, whose device state
// and whole memory take those times to carry.
func NewStopRule(policy fleet.Policy, devices, copyTime time.Duration) *StopRule {
	return &StopRule{policy: policy, fixed: handoverCost + devices, copyTime: copyTime, best: fleet.Forever, timeLeft: fleet.Forever}
}

// Follow has the rule pause where the move's forecast does. The rule otherwise tries several passes
// that gain nothing, which no forecast counts, and which cost little only while passes are short.
func (r *StopRule) Follow(f Forecast) { r.longFloor = f.Fits && f.Rehearsal > longPass }

// SetTimeLeft says how soon the pause must begin, if the move is to meet its deadline.
func (r *StopRule) SetTimeLeft(left time.Duration) { r.timeLeft = left }

// After takes the time of one more pass.
func (r *StopRule) After(took time.Duration) Verdict {
	// A move that has been stuck may get no other chance, unless its passes are shrinking fast.
	lastChance := r.waited && took > scale(r.best, fastProgressRatio)
	asForecast := r.longFloor && r.latest > longPass && !worthAnotherRound(r.latest, took)
	outOfTime := r.timeLeft < scale(took, nextPassMargin)
	r.latest = took
	if took < scale(r.best, progressRatio) {
		r.best, r.sinceBest, r.stale = took, 0, 0
	} else {
		r.sinceBest += took
		r.stale++
	}
	if took > max(shortEnough, 2*r.best) {
		r.rest /= 4
	}

	// Each pause that was called off has shown the rehearsals to be too hopeful.
	predicted := r.fixed + scale(took, 1+marginPerLatePause*float64(r.calledOff))
	stuck := r.stale >= stuckPasses && r.sinceBest >= stuckAfter
	switch {
	case r.calledOff >= maxLatePauses:
		return GiveUp
	case predicted <= pauseLimit(r.policy) && (took <= shortEnough || r.atFloor(took) || lastChance || asForecast || outOfTime):
		return Pause
	case r.burstWaits > 0 && r.stale > 0 && r.fixed+took > pauseLimit(r.policy):
		r.burstWaits--
		return r.wait()
	case !stuck:
		return Again
	case !r.throttled && r.policy.MaxSlowdown > 0:
		r.Throttled()
		return Throttle
	case predicted <= pauseLimit(r.policy): // long passes count as stuck before atFloor accepts them
		return Pause
	case !r.waited: // this may be a burst that no history has shown
		r.waited = true
		return r.wait()
	case r.sinceBest < scale(r.copyTime, stuckShareOfCopy):
		return Again
	}
	return GiveUp
}

// ExpectBursts notes that the move can converge only between its VM's bursts.
func (r *StopRule) ExpectBursts() { r.burstWaits = maxBurstWaits }

// wait forgets the passes so far, since the next will have all the burst's pages to send.
func (r *StopRule) wait() Verdict {
	r.best, r.sinceBest, r.stale = fleet.Forever, 0, 0
	return Wait
}

// atFloor reports whether passes have stopped shrinking, and the latest was near the
// best. A slow pass leaves more pages dirty, so it is the worst moment to pause. The
// longer a good one takes to come, the less choosy the rule is.
func (r *StopRule) atFloor(took time.Duration) bool {
	needed := r.passesToFloor()
	tolerance := tolerancePerPass * float64(r.stale-needed+floorPasses)
	return r.stale >= needed && took <= scale(r.best, 1+tolerance)
}

func (r *StopRule) passesToFloor() int {
	if r.best > highFloor {
		return highFloorPasses
	}
	return floorPasses
}

// Throttled notes that the VM is throttled from now on.
func (r *StopRule) Throttled() { r.throttled, r.sinceBest, r.stale = true, 0, 0 }

// CalledOff notes a pause that ran late, so that the VM was resumed. It returns how
// long to wait before the next pass. The VM must first answer what has queued up, or
// a client would see two pauses as one. Each wait is twice the last, so that the pauses
// do not all fall into one bad spell of a host or a link.
func (r *StopRule) CalledOff() (rest time.Duration) {
	r.calledOff++
	return r.startOver(r.calledOff)
}

// PutOff is CalledOff for a pause that came to nothing through no fault of the passes. It brings the
// rule no closer to giving up, so the caller must bound how often that happens.
func (r *StopRule) PutOff() (rest time.Duration) {
	r.putOff++
	return r.startOver(r.putOff)
}

func (r *StopRule) startOver(times int) (rest time.Duration) {
	r.best, r.sinceBest, r.stale = fleet.Forever, 0, 0
	return min(scale(r.policy.MaxSilence, math.Exp2(float64(times-1))), longestRest)
}

// Rehearsed is how long a pause would take, by the latest pass.
func (r *StopRule) Rehearsed() time.Duration { return r.fixed + r.latest }

// HeldBack notes that the VM was not paused after all, because it was not the move's turn. It
// returns how long to rest before the next pass. Each rest is twice the last, until that shows in
// the passes. Waiting makes the rule neither less choosy nor any closer to giving up.
func (r *StopRule) HeldBack() time.Duration {
	r.sinceBest = 0
	r.stale = min(r.stale, r.passesToFloor())
	r.rest = min(max(2*r.rest, time.Millisecond), longestRestForTurn)
	return r.rest
}

// VerdictLasts is how long the verdict Pause stays good without another pass. It is zero after a
// short pass, which is cheap to repeat.
func (r *StopRule) VerdictLasts() time.Duration {
	if r.latest <= longPass {
		return 0
	}
	return scale(r.latest, verdictLastsPerPass)
}

// Reason says why the rule gave up.
func (r *StopRule) Reason() error {
	if r.calledOff >= maxLatePauses {
		return fmt.Errorf("%d pauses in a row could not hand the VM over within %v, and were called off", r.calledOff, Watchdog(r.policy))
	}
	return fmt.Errorf("the VM writes as fast as the path carries: the pause would have taken %v, and its max_silence of %v allows %v",
		r.Rehearsed().Round(time.Millisecond), r.policy.MaxSilence, pauseLimit(r.policy))
}
