package lab

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// errUngoverned ends the wait for an answer that can never come.
var errUngoverned = errors.New("the controllers or the store are gone for good")

// noteEnd counts the nodes that a fault has taken away for good. Once no
// controller can ever lead again, steps stop waiting for one.
func (f *faults) noteEnd(fault scenario.Fault, nodes []string) {
	if fault.For > 0 || fault.From != "" || fault.Do == scenario.Slow || fault.Do == scenario.Lag {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range nodes {
		f.gone[name] = true
	}
	left := func(nodes []node) (n int) {
		for _, node := range nodes {
			if !f.gone[node.Name] {
				n++
			}
		}
		return n
	}
	if left(f.controllers) == 0 || 2*left(f.stores) <= len(f.stores) {
		f.ungovern()
	}
}

// askTheHosts gives the outcome of a move step that no controller will ever
// answer. Its moves go on without one, and their hosts say how they went.
func (l *lab) askTheHosts(ctx context.Context, played *record.Step, step scenario.Step) error {
	played.End, played.Reason = time.Now(), errUngoverned.Error()
	wait.For(ctx, afterMove) // one that was being set up may yet begin
	for _, vm := range l.Scenario.Members(step.Subject) {
		result := record.Result{VM: vm, Outcome: scenario.Aborted, Reason: played.Reason}
		err := await(ctx, func() error {
			last := l.recorder.lastOf(vm)
			switch {
			case last.At.Before(played.Start):
			case last.Phase == trace.Ended:
				result.Outcome, result.Reason = outcomeOf(string(last.Report.Outcome)), last.Report.Reason
			case last.Phase == trace.Committed || last.Phase == trace.Resumed || last.Phase == trace.Advertised:
				result.Outcome = scenario.Committed // though with no store it never ends
			default:
				return fmt.Errorf("%w, and no host has said how the move of %s went", errUngoverned, vm)
			}
			if last.At.After(played.End) {
				played.End = last.At
			}
			return nil
		})
		if err != nil {
			return err
		}
		played.Results = append(played.Results, result)
	}
	played.Outcome = summary(played.Results)
	l.progress.say("%v: %s, by its hosts' word; %v", step, played.Outcome, errUngoverned)
	return nil
}
