package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// overtime is how long past its deadline a step's answer is waited for. The
	// judge will want to know that it was late, and what it was.
	overtime = 30 * time.Second

	// hesitation is how long an operator waits for a "not yet" to become a yes.
	hesitation = 15 * time.Second
)

// playStep does what an operator would, and records what came of it.
func (l *lab) playStep(ctx context.Context, index int, step scenario.Step, faults *faults) {
	l.progress.say("%v", step)
	ctx, cancel := context.WithTimeout(ctx, step.Wait+step.Deadline+overtime)
	defer cancel()
	l.recorder.readLinks()
	played := record.Step{Index: index, Start: time.Now(), Outcome: scenario.Done}

	asking, stop := faults.whileAnswerable(ctx, step)
	defer stop()
	err := l.act(asking, &played, step)
	played.End = time.Now()
	if err != nil && context.Cause(asking) == errUngoverned {
		err = l.askTheHosts(ctx, &played, step)
	}
	if err != nil {
		played.Outcome, played.Reason = scenario.Failed, err.Error()
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			played.Outcome = scenario.Refused
		}
		l.progress.say("%v: %s: %v", step, played.Outcome, err)
	}
	l.recorder.readLinks()
	l.recorder.Add(record.Entry{Step: &played})
}

func (l *lab) act(ctx context.Context, played *record.Step, step scenario.Step) (err error) {
	switch step.Verb {
	case scenario.Drain:
		err = l.order(ctx, played, step, &ferryv1.Order{Drain: step.Subject, Partial: step.Partial})
	case scenario.Move:
		err = l.order(ctx, played, step, &ferryv1.Order{Move: l.Scenario.Members(step.Subject), To: step.To})
	case scenario.Bounce:
		err = l.bounce(ctx, played, step)
	case scenario.Wait:
		wait.For(ctx, step.Wait)
	case scenario.Recover:
		err = each(l.Scenario.Members(step.Subject), func(vm string) error { return l.recoverVM(ctx, vm, step) })
	case scenario.PowerOff:
		err = l.powerOff(ctx, played, step)
	case scenario.Undrain:
		err = l.undrain(ctx, step)
	}
	return err
}

func (l *lab) order(ctx context.Context, played *record.Step, step scenario.Step, order *ferryv1.Order) error {
	order.Deadline = durationpb.New(step.Deadline)
	job, err := l.api.Run(ctx, order, l.progress.meter())
	if err != nil {
		return err
	}
	var words strings.Builder
	show.Outcome(&words, job)
	l.progress.say("%s", words.String())

	played.Outcome, played.Estimate = scenario.Outcome(job.Outcome), job.Plan.GetEstimate().AsDuration()
	if step.Verb == scenario.Move {
		played.Results = resultsOf(job)
		played.Outcome = summary(played.Results)
	}
	if played.Outcome != scenario.Drained && played.Outcome != scenario.Committed {
		played.Reason = strings.TrimSpace(words.String())
	}
	return nil
}

func resultsOf(job *ferryv1.Job) []record.Result {
	var results []record.Result
	for _, move := range job.Moves {
		outcome := outcomeOf(move.State)
		if job.Outcome == ferryv1.Refused {
			outcome = scenario.Refused
		}
		results = append(results, record.Result{VM: move.Vm, Outcome: outcome, Reason: move.Reason})
	}
	return results
}

// outcomeOf puts the end of a move in a scenario's words.
func outcomeOf(state string) scenario.Outcome {
	switch state {
	case ferryv1.InDoubt:
		return scenario.Committed // ownership has passed, whatever became of the destination
	case ferryv1.Lost:
		return scenario.Failed
	}
	return scenario.Outcome(state)
}

// summary is the outcome of many moves: committed only if they all were.
func summary(results []record.Result) scenario.Outcome {
	for _, outcome := range []scenario.Outcome{scenario.Failed, scenario.Aborted, scenario.Refused} {
		if slices.ContainsFunc(results, func(r record.Result) bool { return r.Outcome == outcome }) {
			return outcome
		}
	}
	return scenario.Committed
}

// bounce stops at the first move that the step does not expect.
func (l *lab) bounce(ctx context.Context, played *record.Step, step scenario.Step) error {
	const sayEvery = 2 * time.Second
	const breather = 200 * time.Millisecond // or one short fault would see all the moves refused
	said, turn := time.Now(), 0
	for n := 1; n <= step.Moves; n++ {
		left := max(step.Deadline-time.Since(played.Start), time.Millisecond)
		order := &ferryv1.Order{Move: l.Scenario.Members(step.Subject), To: step.Via[turn%len(step.Via)], Deadline: durationpb.New(left)}
		job, err := l.api.Run(ctx, order, nil)
		if err != nil {
			return fmt.Errorf("move %d: %w", n, err)
		}
		results := resultsOf(job)
		played.Results = append(played.Results, results...)
		played.Estimate += job.Plan.GetEstimate().AsDuration()
		outcome := summary(results)
		if outcome == scenario.Committed {
			turn++ // otherwise the next host may be the one that the VM is still on
		} else {
			var words strings.Builder
			show.Outcome(&words, job)
			played.Reason = fmt.Sprintf("move %d: %s", n, strings.TrimSpace(words.String()))
			l.progress.say("%v: %s", step, played.Reason)
			wait.For(ctx, breather)
		}
		if !step.Expects(outcome) {
			break
		}
		if n == step.Moves || time.Since(said) > sayEvery {
			said = time.Now()
			l.progress.say("%v: %d of %d moves made", step, n, step.Moves)
		}
	}
	played.Outcome = summary(played.Results)
	return nil
}

// recoverVM gives the operator's word that the destination is fenced only when
// it is true.
func (l *lab) recoverVM(ctx context.Context, vm string, step scenario.Step) error {
	ctx, cancel := context.WithTimeout(ctx, min(step.Deadline, hesitation))
	defer cancel()
	var answer error
	notYet := await(ctx, func() error {
		move := l.recorder.latest()[vm].Move
		fenced := move.To != "" && !l.machines[move.To].powered()
		_, answer = l.api.RecoverVM(ctx, &ferryv1.RecoverVMRequest{Name: vm, Fenced: fenced, Resume: true})
		if move.UnderWay() {
			return answer // the source may not yet have given up on its destination
		}
		return nil
	})
	return cmp.Or(notYet, answer)
}

func (l *lab) powerOff(ctx context.Context, played *record.Step, step scenario.Step) error {
	check, err := l.checkPowerOff(ctx, step)
	if err != nil {
		return err
	}
	if !check.Safe {
		var words strings.Builder
		show.PowerOff(&words, step.Subject, check)
		return connect.NewError(connect.CodeFailedPrecondition, errors.New(strings.TrimSpace(words.String())))
	}
	hosts := l.pick(l.Scenario.Fleet.Hosts(step.Subject)...)
	l.recorder.logStatus(ctx, hosts)
	played.PoweredOff = time.Now()
	if err := each(hosts, func(m *machine) error { return m.flipSwitch(false) }); err != nil {
		return err
	}
	if scenario.IsRack(step.Subject) {
		if err := l.powerOffSwitch(step.Subject); err != nil {
			return err
		}
	}
	_, err = l.api.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: []string{step.Subject}, Down: new(true)})
	return err
}

// checkPowerOff gives the operator's word that hosts are down, for as long as it
// asks, of those whose power a fault has really cut.
func (l *lab) checkPowerOff(ctx context.Context, step scenario.Step) (*ferryv1.CheckPowerOffResponse, error) {
	list, err := l.api.ListHosts(ctx, &ferryv1.ListHostsRequest{})
	if err != nil {
		return nil, err
	}
	var dark []string
	for _, h := range list.Hosts {
		if !h.Down && !l.isPowered(h.Name) {
			dark = append(dark, h.Name)
		}
	}
	if len(dark) > 0 {
		if _, err := l.api.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: dark, Down: new(true)}); err != nil {
			return nil, err
		}
		defer l.api.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: dark, Down: new(false)})
	}
	return l.api.CheckPowerOff(ctx, &ferryv1.CheckPowerOffRequest{Target: step.Subject, Wait: durationpb.New(min(step.Deadline, hesitation))})
}

func (l *lab) undrain(ctx context.Context, step scenario.Step) error {
	err := each(l.pick(l.Scenario.Fleet.Hosts(step.Subject)...), func(m *machine) error {
		if err := m.flipSwitch(true); err != nil || !m.serving() {
			return err
		}
		return m.awaitHealth(ctx)
	})
	if err != nil {
		return err
	}
	_, err = l.api.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: []string{step.Subject}, Cordoned: new(false), Down: new(false)})
	return err
}
