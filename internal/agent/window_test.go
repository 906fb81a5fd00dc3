package agent

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func TestASourceWaitsForItsTurnByItself(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	grant := wholePath
	grant.Turn = &control.Window{Opens: time.Now().Add(time.Second), Closes: grant.Deadline}
	var pausedEarly atomic.Bool
	r.atEachPhase(func(e trace.Event) {
		if e.Phase == trace.Paused && e.At.Before(grant.Turn.Opens) {
			pausedEarly.Store(true)
		}
	})
	r.await("the VM to move", func() bool { return r.report(r.sendWith(grant)).Outcome == trace.Moved })
	if pausedEarly.Load() {
		t.Error("the VM was paused before its turn")
	}
}

func TestNoVMIsPausedIfItsDeadlineIsTooNearOrPast(t *testing.T) {
	t.Parallel()
	for _, left := range []time.Duration{-time.Second, testVM.Policy.MaxSilence / 2} {
		r := newRig(t)
		grant := wholePath
		grant.Deadline = time.Now().Add(left)
		report := r.report(r.sendWith(grant))
		if report.Outcome != trace.Aborted || slices.Contains(r.passed(), "A paused") {
			t.Errorf("with %v left, the move passed %v and reports %+v", left, r.passed(), report)
		}
	}
}

func TestAOneOffPolicyHoldsForItsMoveAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	strict := wholePath
	strict.Policy = &fleet.Policy{MaxSilence: time.Microsecond}
	r.await("the move to be given up for its one-off policy", func() bool {
		return strings.Contains(r.report(r.sendWith(strict)).Reason, "max_silence of 1µs")
	})

	// A drain gives its policy when it takes a prepared move over.
	r.setMaxSilence(time.Microsecond)
	lenient := wholePath
	lenient.Policy = &fleet.Policy{MaxSilence: time.Minute}
	r.await("the VM to move", func() bool {
		move := r.prepare()
		move.Grant(lenient)
		report := r.report(move)
		if report.Outcome != trace.Moved && !report.DestinationFailed {
			t.Fatalf("the move reports %+v", report)
		}
		return report.Outcome == trace.Moved
	})
	r.awaitRest()
	if got := r.ledger.read().VM.Policy.MaxSilence; got != time.Microsecond {
		t.Errorf("after the move, the VM's own max_silence is %v", got)
	}
}

// reach returns a move with the grant, once that has reached the stage.
func (r *rig) reach(stage control.Stage, grant control.Grant) *source.Outbound {
	move := r.sendWith(grant)
	r.await("the move to be "+stage.String(), func() bool {
		now, _ := move.Progress()
		if now.Stage == control.Ended { // as in moveUntilCommitted
			move = r.sendWith(grant)
		}
		return now.Stage == stage
	})
	return move
}

func TestAMoveThatMayOnlyCopyStopsBeforeItsHotPages(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	move := r.reach(control.Copied, grantOf(control.Copy, path))
	if now, _ := move.Progress(); now.Round != 1 {
		t.Errorf("the progress is %+v", now)
	}
	r.drain(move)
}

func TestAMoveWithoutATurnStaysReady(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	grant := wholePath
	grant.Turn = &control.Window{}
	move := r.reach(control.Ready, grant)
	before, _ := move.Progress()
	var now source.Progress
	r.await("more passes", func() bool {
		now, _ = move.Progress()
		return now.Round > before.Round+30 || now.Stage != control.Ready
	})
	if lostTouch := now.Report != nil && now.Report.DestinationFailed; now.Stage != control.Ready && !lostTouch || slices.Contains(r.passed(), "A paused") {
		t.Fatalf("the progress is %+v after %v", now, r.passed())
	}
	r.drain(move)
}

// Once a pause has begun, less than max_silence may be left until the deadline.
func TestAPauseThatHasBegunInTimeIsNotGivenUpForTheDeadline(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.atEachPhase(func(e trace.Event) {
		if e.Phase == trace.Paused {
			late := wholePath
			late.Deadline = time.Now().Add(testVM.Policy.MaxSilence)
			r.latestMove().Grant(late)
			time.Sleep(500 * time.Millisecond) // a long last pass
		}
	})
	r.await("the VM to move", func() bool {
		report := r.report(r.sendWith(wholePath))
		if report.Outcome != trace.Moved && !report.DestinationFailed {
			t.Fatalf("the move reports %+v", report)
		}
		return report.Outcome == trace.Moved
	})
}
