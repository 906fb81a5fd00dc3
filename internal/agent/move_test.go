package agent

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// These tests put both sides of a move together. Whole agents, with their kernels
// and a real store, are tested on a running fleet: see test/.

// phases is every phase of a move at which something can still go wrong, in order.
var phases = []trace.Phase{
	trace.Staging, trace.Copying, trace.Converging, trace.Paused, trace.Transferred,
	trace.Released, trace.Committed, trace.Resumed, trace.Advertised, trace.Settled, trace.Checked,
}

// A failure leaves the VM on A if it strikes at staysUntil or before, and on B if
// it strikes at movesFrom or after. Between the two, either is right.
var failures = []struct {
	name                  string
	strike                func(*rig)
	staysUntil, movesFrom trace.Phase
	killsSource           bool // so a VM that stays is lost
}{
	{
		name:       "the source's agent restarts",
		strike:     func(r *rig) { r.a.killAgent(); r.a.startAgent() },
		staysUntil: trace.Paused, movesFrom: trace.Committed,
	},
	{
		name:       "the destination's agent restarts",
		strike:     func(r *rig) { r.b.killAgent(); r.b.startAgent() },
		staysUntil: trace.Transferred, movesFrom: trace.Committed,
	},
	{
		name:       "the source loses power",
		strike:     func(r *rig) { r.a.killAgent(); r.a.killVMs(); r.a.startAgent() },
		staysUntil: trace.Transferred, movesFrom: trace.Committed, killsSource: true,
	},
	{
		name:       "the connections are reset",
		strike:     func(r *rig) { r.b.resetConnections() },
		staysUntil: trace.Transferred, movesFrom: trace.Committed,
	},
	{
		name:       "the controller cancels the move",
		strike:     func(r *rig) { r.latestMove().Cancel(errors.New("cancelled")) },
		staysUntil: trace.Converging, movesFrom: trace.Committed,
	},
	{
		name:      "the store does not answer",
		strike:    func(r *rig) { r.ledger.edit(func() { r.ledger.failures = 1 }) },
		movesFrom: trace.Transferred,
	},
	{
		name: "the store loses its disks",
		strike: func(r *rig) {
			r.ledger.edit(func() { r.ledger.entry = wiped })
			r.a.mover().storeChanged(wiped.Incarnation)
			r.b.mover().storeChanged(wiped.Incarnation)
		},
		staysUntil: trace.Converging, movesFrom: trace.Committed,
	},
}

func TestAMovePassesItsPhasesInOrder(t *testing.T) {
	r := newRig(t)
	report := r.moveUntilCommitted()
	if report.Digest == 0 || report.Frozen != report.Digest || report.Sequence != 2 {
		t.Errorf("the move reports %+v", report)
	}
	if owner := r.awaitRest(); owner != "B" {
		t.Errorf("the VM runs on %q", owner)
	}
	for host, want := range map[string]string{
		"A": "staging copying converging paused released checked ended",
		"B": "staging transferred committed resumed advertised settled",
	} {
		r.await(host+" to have passed "+want, func() bool { return strings.HasSuffix(r.phasesOf(host), want) })
	}
}

func TestOneCopyRunsWhateverFailsAtAnyPhase(t *testing.T) {
	for _, failure := range failures {
		for at, phase := range phases {
			t.Run(fmt.Sprint(failure.name, " at ", phase), func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				r.moveAndStrike(phase, failure.strike)

				stayed := "A"
				if failure.killsSource {
					stayed = ""
				}
				switch owner := r.awaitRest(); {
				case owner != stayed && owner != "B",
					owner != stayed && at <= slices.Index(phases, failure.staysUntil),
					owner != "B" && at >= slices.Index(phases, failure.movesFrom):
					t.Errorf("the VM runs on %q after %v", owner, r.passed())
				case owner == "A":
					r.moveUntilCommitted() // nothing is left in the way of another attempt
				}
			})
		}
	}
}

// A destination that loses power may have run the VM. Its source never guesses.
func TestTheSourceKeepsTheVMWhenTheDestinationLosesPower(t *testing.T) {
	for at, phase := range phases[:slices.Index(phases, trace.Settled)] {
		if phase == trace.Released {
			continue // the source passes this while the destination passes the next ones
		}
		t.Run(string(phase), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.moveAndStrike(phase, func(r *rig) { r.b.killAgent(); r.b.killVMs(); r.b.startAgent() })
			if at >= slices.Index(phases, trace.Committed) {
				r.await("the VM to be in doubt", func() bool { return r.a.copy().State().InDoubt })
				r.await("the recovery to be accepted", func() bool { return r.latestMove().Recover(t.Context(), true) == nil })
			}
			if owner := r.awaitRest(); owner != "A" {
				t.Errorf("the VM runs on %q after %v", owner, r.passed())
			}
		})
	}
}

// moveUntilCommitted tries again as a controller would, since hosts give up on
// each other if this machine stalls for more than a second.
func (r *rig) moveUntilCommitted() (report *trace.Report) {
	r.await("a move to commit", func() bool {
		report = r.report(r.send())
		return report.Outcome == trace.Moved
	})
	return report
}

// moveAndStrike returns once a failure has struck a move at a phase. Throughout,
// it checks that the destination resumes only when the source cannot run.
func (r *rig) moveAndStrike(phase trace.Phase, strike func(*rig)) {
	var striking, struck atomic.Bool
	r.atEachPhase(func(e trace.Event) {
		if source := r.a.copy(); e.Phase == trace.Resumed && source != nil {
			if gate, _, _ := source.Keeper().State(); gate == fleet.Running || gate == fleet.Paused {
				r.t.Errorf("B resumed the VM while the copy on A was %s", gate)
			}
		}
		// Both hosts pass Staging. At the destination's there is more to undo.
		if e.Phase == phase && (phase != trace.Staging || e.Host == "B") && !striking.Swap(true) {
			strike(r)
			struck.Store(true)
		}
	})
	move := r.send()
	r.await("the failure to strike", func() bool {
		if now, _ := move.Progress(); !striking.Load() && now.Report != nil && now.Report.Outcome != trace.Moved {
			move = r.send() // as in moveUntilCommitted
		}
		return struck.Load()
	})
}

// awaitRest waits until no move is under way, one copy at most is left, and the
// ledger agrees. It returns the host on which the VM runs, if any.
func (r *rig) awaitRest() (owner string) {
	r.await("both hosts to come to rest", func() bool {
		onA, onB, entry := r.a.copy(), r.b.copy(), r.ledger.read()
		vm := onA
		switch owner = "A"; {
		case onA != nil && onB != nil:
			return false
		case onA == nil && onB == nil:
			owner = ""
			return true
		case onB != nil:
			vm, owner = onB, "B"
		}
		now := vm.State()
		atRest := now.Gate == fleet.Running && now.Claimed && now.Leaving == fleet.Move{}
		agreed := entry.VM.Host == owner && entry.VM.Sequence == now.Label.Sequence && entry.VM.Incarnation == entry.Incarnation
		return atRest && agreed && !entry.VM.Move.UnderWay()
	})
	return owner
}

func (r *rig) phasesOf(host string) string {
	var own []string
	for _, passed := range r.passed() {
		if phase, ok := strings.CutPrefix(passed, host+" "); ok {
			own = append(own, phase)
		}
	}
	return strings.Join(slices.Compact(own), " ")
}
