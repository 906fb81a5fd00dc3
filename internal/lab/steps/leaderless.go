package steps

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/faults"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/recorder"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// outcomeFromHosts gives the outcome of a step that no controller will answer. Its
// moves go on without one, and their hosts' events say how they went.
func (p Player) outcomeFromHosts(ctx context.Context, played *record.Step, step scenario.Step) (err error) {
	played.End, played.Reason = time.Now(), faults.ErrNoLeader.Error()
	wait.For(ctx, moveStartDelay)
	switch {
	case step.Verb == scenario.Move:
		err = p.awaitMoves(ctx, played, p.Bed.Scenario.Members(step.Subject))
	case step.Return:
		played.Outcome = scenario.Aborted // only a controller knows whether every VM is home
	case step.Verb == scenario.Drain && p.anyVMLeft(step.Places(), played.Start):
		played.Outcome = scenario.Partial // only a controller can say drained
	default:
		err = faults.ErrNoLeader
	}
	if err == nil {
		p.Bed.Progress.Printf("%v: %s, according to its hosts; %v", step, played.Outcome, faults.ErrNoLeader)
	}
	return err
}

func (p Player) awaitMoves(ctx context.Context, played *record.Step, vms []string) error {
	for _, vm := range vms {
		err := wait.Until(ctx, func() error {
			last := p.Recorder.LastEventOf(vm)
			result, known := resultAfter(last, played.Start)
			if !known {
				return fmt.Errorf("%w, and no host has said how the move of %s went", faults.ErrNoLeader, vm)
			}
			result.VM = vm
			if last.At.After(played.End) {
				played.End = last.At
			}
			played.Results = append(played.Results, result)
			return nil
		})
		if err != nil {
			return err
		}
	}
	played.Outcome = overallOutcome(played.Results)
	return nil
}

// anyVMLeft reports whether a VM of the places has not been handed over.
func (p Player) anyVMLeft(places []string, since time.Time) bool {
	for name, vm := range p.Recorder.LedgerRecords() {
		result, _ := resultAfter(p.Recorder.LastEventOf(name), since)
		if slices.Contains(p.Bed.Scenario.Fleet.Hosts(places...), vm.Host) && result.Outcome != scenario.Committed {
			return true
		}
	}
	return false
}

// resultAfter is how a move that was asked for at some time went, given the last
// event of its VM.
func resultAfter(last trace.Event, asked time.Time) (result record.Result, known bool) {
	switch {
	case last.At.Before(asked):
		return record.Result{Outcome: scenario.Aborted, Reason: faults.ErrNoLeader.Error()}, true
	case last.Phase == trace.Ended:
		return record.Result{Outcome: outcomeOf(string(last.Report.Outcome)), Reason: last.Report.Reason}, true
	case recorder.HandedOver(last):
		return record.Result{Outcome: scenario.Committed}, true // though with no store the move never ends
	}
	return record.Result{}, false
}
