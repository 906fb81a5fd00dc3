package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// errUngoverned ends the wait for an answer that cannot come in time.
var errUngoverned = errors.New("no controller can lead: they or the store are gone")

// lastAnswer is how long past its deadline a step waits for controllers that a
// fault has taken away.
const lastAnswer = time.Second

// takeAway counts the nodes that a fault keeps from serving, until back is called.
// Once no controller can ever lead again, steps stop waiting for one.
func (f *faults) takeAway(fault scenario.Fault, nodes []string) (back func()) {
	if fault.From != "" || fault.Do == scenario.Slow || fault.Do == scenario.Lag {
		return func() {}
	}
	f.count(f.away, nodes, +1)
	if fault.For == 0 {
		f.count(f.gone, nodes, +1)
	}
	if f.ungovernedWithout(f.gone) {
		f.ungovern()
	}
	return func() { f.count(f.away, nodes, -1) }
}

func (f *faults) ungovernedWithout(missing map[string]int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	left := func(nodes []node) int {
		return len(slices.DeleteFunc(names(nodes), func(name string) bool { return missing[name] > 0 }))
	}
	return left(f.controllers) == 0 || 2*left(f.stores) <= len(f.stores)
}

// whileAnswerable returns a context that ends, with errUngoverned, once faults keep
// every controller from answering a step in time.
func (f *faults) whileAnswerable(ctx context.Context, step scenario.Step) (context.Context, func()) {
	ctx, end := context.WithCancelCause(ctx)
	if step.Verb != scenario.Wait {
		go func() {
			for next := step.Deadline + lastAnswer; ; next = 100 * time.Millisecond {
				if !wait.For(ctx, next) || f.ungovernedWithout(f.away) {
					end(errUngoverned)
					return
				}
			}
		}()
		context.AfterFunc(f.governed, func() { end(errUngoverned) })
	}
	return ctx, func() { end(nil) }
}

// askTheHosts gives the outcome of a step that no controller will answer. Its
// moves go on without one, and their hosts say how they went.
func (l *lab) askTheHosts(ctx context.Context, played *record.Step, step scenario.Step) (err error) {
	played.End, played.Reason = time.Now(), errUngoverned.Error()
	wait.For(ctx, afterMove) // one that was being set up may yet begin
	switch {
	case step.Verb == scenario.Move:
		err = l.awaitMoves(ctx, played, l.Scenario.Members(step.Subject))
	case step.Verb == scenario.Drain && l.anyLeft(step.Subject, played.Start):
		played.Outcome = scenario.Partial // only a controller can say drained
	default:
		err = errUngoverned
	}
	if err == nil {
		l.progress.say("%v: %s, by its hosts' word; %v", step, played.Outcome, errUngoverned)
	}
	return err
}

func (l *lab) awaitMoves(ctx context.Context, played *record.Step, vms []string) error {
	for _, vm := range vms {
		err := await(ctx, func() error {
			last := l.recorder.lastOf(vm)
			result, known := resultAfter(last, played.Start)
			if !known {
				return fmt.Errorf("%w, and no host has said how the move of %s went", errUngoverned, vm)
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
	played.Outcome = summary(played.Results)
	return nil
}

// anyLeft reports whether a VM of the place has not been handed over.
func (l *lab) anyLeft(place string, since time.Time) bool {
	for name, vm := range l.recorder.latest() {
		result, _ := resultAfter(l.recorder.lastOf(name), since)
		if slices.Contains(l.Scenario.Fleet.Hosts(place), vm.Host) && result.Outcome != scenario.Committed {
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
		return record.Result{Outcome: scenario.Aborted, Reason: errUngoverned.Error()}, true
	case last.Phase == trace.Ended:
		return record.Result{Outcome: outcomeOf(string(last.Report.Outcome)), Reason: last.Report.Reason}, true
	case last.Phase == trace.Committed || last.Phase == trace.Resumed || last.Phase == trace.Advertised:
		return record.Result{Outcome: scenario.Committed}, true // though with no store it never ends
	}
	return record.Result{}, false
}
