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

// askTheSources gives the outcome of a move step that no controller will ever
// answer. Its moves go on without one, and their sources say how they ended.
func (l *lab) askTheSources(ctx context.Context, played *record.Step, step scenario.Step) error {
	played.End, played.Reason = time.Now(), errUngoverned.Error()
	wait.For(ctx, afterMove) // one that was being set up may yet begin
	for _, vm := range l.Scenario.Members(step.Subject) {
		var last trace.Event
		err := await(ctx, func() error {
			if last = l.recorder.lastFromSource(vm); last.Phase != trace.Ended && last.At.After(played.Start) {
				return fmt.Errorf("%w, and the source of %s has not said how its move ended", errUngoverned, vm)
			}
			return nil
		})
		if err != nil {
			return err
		}
		result := record.Result{VM: vm, Outcome: scenario.Aborted, Reason: played.Reason}
		if last.At.After(played.Start) {
			result.Outcome, result.Reason = outcomeOf(string(last.Report.Outcome)), last.Report.Reason
		}
		if last.At.After(played.End) {
			played.End = last.At
		}
		played.Results = append(played.Results, result)
	}
	played.Outcome = summary(played.Results)
	l.progress.say("%v: %s, by its source's word; %v", step, played.Outcome, errUngoverned)
	return nil
}
