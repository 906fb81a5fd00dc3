package steps

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// runJob plays a preparation, a drain, a return or a move.
func (p Player) runJob(ctx context.Context, played *record.Step, step scenario.Step, order *ferryv1.Order) error {
	order.Deadline = durationpb.New(step.Deadline)
	if step.In > 0 {
		played.Opens = time.Now().Add(step.In)
		order.At = timestamppb.New(played.Opens)
		defer time.AfterFunc(step.In, p.Recorder.LogLinks).Stop()
	}
	job, err := p.runAttended(ctx, played, order)
	if err != nil {
		return err
	}
	p.Bed.Progress.Printf("%s", describe(job))

	played.Outcome, played.Estimate = scenario.Outcome(job.Outcome), job.Plan.GetEstimate().AsDuration()
	if step.Verb == scenario.Move || step.Return {
		played.Results = resultsOf(job, p.Recorder.LastEventOf, played.Start)
		played.Outcome = overallOutcome(played.Results)
	}
	if played.Outcome != scenario.Drained && played.Outcome != scenario.Committed && played.Outcome != scenario.Prepared {
		played.Reason = describe(job)
	}
	return nil
}

// runAttended follows a job as an operator who is watching it would. After the store has begun
// again, a schedule waits to be resumed, or has to be given again.
func (p Player) runAttended(ctx context.Context, played *record.Step, order *ferryv1.Order) (*ferryv1.Job, error) {
	meter := p.Bed.Progress.Meter()
	watch := func(job *ferryv1.Job) {
		meter(job)
		if job.Paused && order.At != nil {
			// If this fails, the job is still paused when it is next seen.
			_, _ = p.Bed.API.SteerJob(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Paused: new(false)})
		}
	}
	for {
		job, err := p.Bed.API.Run(ctx, order, watch)
		if order.At == nil || !errors.Is(err, client.ErrJobLost) || !wait.For(ctx, rescheduleDelay) {
			return job, err
		}
		lost := record.Step{Index: played.Index, Start: played.Start, End: time.Now(), Opens: played.Opens, Outcome: scenario.Failed, Reason: err.Error()}
		played.Earlier, played.Start = append(played.Earlier, lost), lost.End
	}
}

// describe is what the command would print of a job that has ended.
func describe(job *ferryv1.Job) string {
	var words strings.Builder
	show.Outcome(&words, job)
	return strings.TrimSpace(words.String())
}

// resultsOf says how the job's moves went. Where Ferry could not learn that, it goes by the hosts'
// own events, as it does without a controller. The deadline has passed by then, so no pause can begin.
func resultsOf(job *ferryv1.Job, lastEventOf func(vm string) trace.Event, asked time.Time) []record.Result {
	var results []record.Result
	for _, move := range job.Moves {
		if move.State == ferryv1.Skipped || move.MakesRoom {
			continue // its home is still held, or the order does not name it
		}
		outcome := outcomeOf(move.State)
		switch {
		case job.Outcome == ferryv1.Refused:
			outcome = scenario.Refused
		case move.State == ferryv1.Unknown:
			byHosts, _ := resultAfter(lastEventOf(move.Vm), asked)
			outcome = cmp.Or(byHosts.Outcome, scenario.Aborted)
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
	case ferryv1.Lost, ferryv1.Unknown:
		return scenario.Failed
	}
	return scenario.Outcome(state)
}

// overallOutcome is that of many moves: committed only if they all were.
func overallOutcome(results []record.Result) scenario.Outcome {
	for _, outcome := range []scenario.Outcome{scenario.Failed, scenario.Aborted, scenario.Refused} {
		if slices.ContainsFunc(results, func(r record.Result) bool { return r.Outcome == outcome }) {
			return outcome
		}
	}
	return scenario.Committed
}

// bounce stops at the first move that the step does not expect.
func (p Player) bounce(ctx context.Context, played *record.Step, step scenario.Step) error {
	printed, turn := time.Now(), 0
	for n := 1; n <= step.Moves; n++ {
		left := max(step.Deadline-time.Since(played.Start), time.Millisecond)
		order := &ferryv1.Order{Move: p.Bed.Scenario.Members(step.Subject), To: step.Via[turn%len(step.Via)], Deadline: durationpb.New(left)}
		asked := time.Now()
		job, err := p.Bed.API.Run(ctx, order, nil)
		if err != nil {
			return fmt.Errorf("move %d: %w", n, err)
		}
		results := resultsOf(job, p.Recorder.LastEventOf, asked)
		played.Results = append(played.Results, results...)
		played.Estimate += job.Plan.GetEstimate().AsDuration()
		outcome := overallOutcome(results)
		if outcome == scenario.Committed {
			turn++ // otherwise the next host may be the one that the VM is still on
		} else {
			played.Reason = fmt.Sprintf("move %d: %s", n, describe(job))
			p.Bed.Progress.Printf("%v: %s", step, played.Reason)
			wait.For(ctx, bounceRetryDelay)
		}
		if !step.Expects(outcome) {
			break
		}
		if n == step.Moves || time.Since(printed) > bounceProgressInterval {
			printed = time.Now()
			p.Bed.Progress.Printf("%v: %d of %d moves made", step, n, step.Moves)
		}
	}
	played.Outcome = overallOutcome(played.Results)
	return nil
}

// recoverVM says that the destination is fenced only when that is true.
func (p Player) recoverVM(ctx context.Context, vm string, step scenario.Step) error {
	ctx, cancel := context.WithTimeout(ctx, min(step.Deadline, notYetTimeout))
	defer cancel()
	var answer error
	notYet := wait.Until(ctx, func() error {
		move := p.Recorder.LedgerRecords()[vm].Move
		fenced := move.To != "" && !p.Bed.IsPowered(move.To)
		_, answer = p.Bed.API.RecoverVM(ctx, &ferryv1.RecoverVMRequest{Name: vm, Fenced: fenced, Resume: true})
		if move.UnderWay() {
			return answer // the source may not yet have given up on its destination
		}
		return nil
	})
	return cmp.Or(notYet, answer)
}
