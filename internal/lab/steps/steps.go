// Package steps plays a scenario's steps as an operator would, through the public
// API, and logs what each was answered. Whether that answer was true, and whether
// the scenario expected it, is left to the judge.
package steps

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/lab/faults"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/recorder"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Player plays the steps of one run.
type Player struct {
	Bed      *testbed.Testbed
	Recorder *recorder.Recorder
	Faults   *faults.Injector
}

// Play returns when every step has ended. Their times count from start.
func (p Player) Play(ctx context.Context, start time.Time) {
	var all sync.WaitGroup
	previous := make(chan struct{})
	close(previous)
	for i, step := range p.Bed.Scenario.Steps {
		before, ended := previous, make(chan struct{})
		all.Go(func() {
			defer close(ended)
			if step.Timed {
				wait.For(ctx, time.Until(start.Add(step.At)))
			} else {
				<-before
			}
			if ctx.Err() == nil {
				p.playOne(ctx, i, step)
			}
		})
		previous = ended
	}
	all.Wait()
}

// playOne plays a step, and logs what came of it.
func (p Player) playOne(ctx context.Context, index int, step scenario.Step) {
	p.Bed.Progress.Printf("%v", step)
	ctx, cancel := context.WithTimeout(ctx, step.Wait+step.In+step.Deadline+step.Reboot+lateAnswerTimeout)
	defer cancel()
	p.Recorder.LogLinks()
	played := record.Step{Index: index, Start: time.Now(), Outcome: scenario.Done}

	asking, stop := p.Faults.WhileAnswerable(ctx, step.In+step.Deadline)
	defer stop()
	var err error
	if step.Verb == scenario.Wait {
		wait.For(ctx, step.Wait)
	} else {
		err = p.ask(asking, &played, step)
	}
	played.End = time.Now()
	if err != nil && errors.Is(context.Cause(asking), faults.ErrNoLeader) {
		err = p.outcomeFromHosts(ctx, &played, step)
	}
	if err != nil {
		played.Outcome, played.Reason = scenario.Failed, err.Error()
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			played.Outcome = scenario.Refused
		}
		p.Bed.Progress.Printf("%v: %s: %v", step, played.Outcome, err)
	}
	p.Recorder.LogLinks()
	p.Recorder.Add(record.Entry{Step: &played})
}

// ask makes the step's request of the controllers.
func (p Player) ask(ctx context.Context, played *record.Step, step scenario.Step) error {
	vms := p.Bed.Scenario.Members(step.Subject)
	switch step.Verb {
	case scenario.Prepare:
		return p.runJob(ctx, played, step, &ferryv1.Order{Drain: step.Subject, Also: step.Also, Prepare: true, Bandwidth: float64(step.Bandwidth)})
	case scenario.Drain:
		return p.runJob(ctx, played, step, &ferryv1.Order{Drain: step.Subject, Also: step.Also, Partial: step.Partial})
	case scenario.Move:
		if step.In > 0 { // Ferry schedules only drains and returns, so the operator waits
			played.Opens = played.Start.Add(step.In)
			wait.For(ctx, step.In)
			step.In = 0
		}
		return p.runJob(ctx, played, step, &ferryv1.Order{Move: vms, To: step.To})
	case scenario.Bounce:
		return p.bounce(ctx, played, step)
	case scenario.Recover:
		return wait.Each(vms, func(vm string) error { return p.recoverVM(ctx, vm, step) })
	case scenario.PowerOff:
		return p.powerOff(ctx, played, step)
	case scenario.Rollout:
		return p.rollout(ctx, played, step)
	case scenario.Undrain:
		return p.undrain(ctx, played, step)
	}
	panic("steps: no way to play a " + step.Verb)
}
