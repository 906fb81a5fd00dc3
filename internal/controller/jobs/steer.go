package jobs

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// keptInterventions bounds a job's record against a script that sets its cap
// every second.
const keptInterventions = 100

// shelved is why a move that was set up ahead of its turn is called off. A pause
// may last for days, and a VM with an open move can be neither deleted nor given
// another policy.
const shelved = "its job is paused"

// Steer pauses, resumes, cancels or caps a job, and returns once a new leader
// would know. It only notes what is wanted; the loop does the rest.
func (r *Runner) Steer(ctx context.Context, change *ferryv1.SteerJobRequest, user string) (*ferryv1.Job, error) {
	if err := checkCap(change.GetBandwidth()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	r.mu.Lock()
	j, err := r.find(change.Id)
	r.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if err := r.await(ctx, j.admitted); err != nil {
		return nil, err
	}

	var steered *ferryv1.Job
	var durable <-chan struct{}
	r.update(func() {
		if j.outcome == "" && r.known[j.id()] == j {
			j.steer(change, user, time.Now())
			durable, r.placeAt = r.journal.saveJob(j), time.Time{}
		}
		steered = j.describe(nil)
	})
	if durable == nil {
		return steered, nil
	}
	return steered, r.await(ctx, durable)
}

func (r *Runner) await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.term.Done():
		return errDeposed
	}
}

func checkCap(rate float64) error {
	if rate == 0 || rate >= float64(fleet.Mbit) && !math.IsInf(rate, 1) {
		return nil
	}
	return fmt.Errorf("a cap of %g bytes a second would move nothing; give 1Mbit or more, or 0 for no cap", rate)
}

// steer makes the changes that are news. A cancelled job takes no more.
func (j *job) steer(change *ferryv1.SteerJobRequest, user string, now time.Time) {
	if j.cancellation() != nil {
		return
	}
	j.standStill(now)
	note := func(what string) {
		slog.Info("a job has been steered", "job", j.id(), "user", user, "change", what)
		kept := j.interventions[max(len(j.interventions)-keptInterventions+1, 0):]
		j.interventions, j.stoodUntil = append(kept, &ferryv1.Intervention{At: timestamppb.New(now), User: user, What: what}), now
	}
	if limit := fleet.Rate(change.GetBandwidth()); change.Bandwidth != nil && limit != j.Limit {
		j.Limit = limit
		if limit > 0 {
			note("capped at " + limit.Bits())
		} else {
			note("uncapped")
		}
	}
	if change.Paused != nil && *change.Paused != j.Paused {
		if j.Paused = *change.Paused; j.Paused {
			note("paused")
		} else {
			note("resumed")
		}
	}
	if change.Cancel {
		j.Paused = false // or a deadline that stands still could keep it from ending
		note(ferryv1.Cancelled)
	}
}

// restoreSteering takes up a job's steering where its record left off. The
// record's deadline is as of its last intervention.
func (j *job) restoreSteering(record *ferryv1.Job) {
	if j.interventions = record.Interventions; len(j.interventions) > 0 {
		j.Paused, j.Limit = record.Paused, fleet.Rate(record.Bandwidth)
		j.stoodUntil = j.interventions[len(j.interventions)-1].At.AsTime()
	}
}

// standStill puts a paused job's deadline off by the time that has passed.
func (j *job) standStill(now time.Time) {
	if j.Paused {
		passed := now.Sub(j.stoodUntil)
		j.due, j.expected, j.stoodUntil = j.due.Add(passed), j.expected.Add(passed), now
	}
}

func (j *job) cancellation() *ferryv1.Intervention {
	if n := len(j.interventions); n > 0 && j.interventions[n-1].What == ferryv1.Cancelled {
		return j.interventions[n-1]
	}
	return nil
}

// windDown ends the tasks of a cancelled job. One with an attempt under way is
// left to end with it, since the VM may be past the point of no return.
func (j *job) windDown() {
	cancel := j.cancellation()
	if cancel == nil {
		return
	}
	reason := ferryv1.Cancelled + " by " + cancel.User
	for _, t := range j.tasks {
		if t.attempt != nil {
			t.attempt.abandon(reason)
		} else if !t.over() {
			t.set(ferryv1.Aborted, reason)
		}
	}
}
