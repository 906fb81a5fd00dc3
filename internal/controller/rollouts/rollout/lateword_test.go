package rollout

import (
	"fmt"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// cutOffAt returns a rollout whose terminal has been cut off while it ran that rack's command.
func cutOffAt(t *testing.T, rack string, o *order) *world {
	w := newWorld(t, 4, 2)
	w.command = func(name string) string {
		if result := w.reboot(name); name != rack {
			return result
		}
		return ""
	}
	w.start(o).reach(ferryv1.RolloutStopped)
	w.lead(w.Rollout)
	return w
}

// Bug 1214.
func TestALateSuccessLiftsTheStopThatItsAbsenceCaused(t *testing.T) {
	for _, rack := range []string{"r0", "r1"} { // the canary, and another
		for _, maxFailures := range []int32{0, 8} { // the failures stop it, or the budget does
			for _, paused := range []bool{false, true} {
				w := cutOffAt(t, rack, &order{AtOnce: 1, MaxFailures: &maxFailures})
				if paused {
					w.steer(ferryv1.SteerPause)
				}
				w.release(rack, "mine", ferryv1.CommandSucceeded)
				if paused {
					w.expect("the pause", []any{w.Stage, w.Reason}, "[paused bob has paused it]")
					w.steer(ferryv1.SteerResume)
				}
				w.reach(ferryv1.RolloutDone)
				w.expect("the commands and the failures", []any{w.ran, w.Failures}, "[[r0 r1 r2 r3] 0]")
			}
		}
	}
}

// Bug 1562.
func TestALateSuccessOfTheLastRackCountsUntilAnOperatorHasSeenTheEnd(t *testing.T) {
	for isSeen, want := range map[bool]string{false: "done[]", true: "partial[r3]"} {
		w := newWorld(t, 4, 2)
		w.command = func(rack string) string { return map[bool]string{true: w.reboot(rack)}[rack != "r3"] }
		w.start(&order{}).reach(ferryv1.Partial)
		if w.lead(w.Rollout); isSeen {
			w.steer(ferryv1.SteerAcknowledge)
		}
		w.release("r3", "mine", ferryv1.CommandSucceeded)
		w.until("the end", w.Over)
		w.expect("the outcome and the closed racks", fmt.Sprint(w.Stage, w.closed()), want)
	}
}

func TestALateWordLiftsNoOtherStop(t *testing.T) {
	w := cutOffAt(t, "r1", &order{AtOnce: 1})
	w.release("r1", "mine", ferryv1.CommandFailed)
	w.pass(time.Minute)
	w.expect("after a late failure", w.Stage, ferryv1.RolloutStopped)

	w = cutOffAt(t, "r1", &order{AtOnce: 1})
	w.v.Damaged = []string{"db"}
	w.tick()
	w.release("r1", "mine", ferryv1.CommandSucceeded)
	w.expect("with a damaged VM", w.Stage, ferryv1.RolloutStopped)

	w = cutOffAt(t, "r1", &order{AtOnce: 1})
	w.Failures += 3 // of other racks
	w.release("r1", "mine", ferryv1.CommandSucceeded)
	w.expect("with another failure", []any{w.Stage, w.Failures}, "[stopped 3]")
}
