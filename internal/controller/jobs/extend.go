package jobs

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
)

// Extend gives a job's window the request's length, and returns once the job goes by that.
func (r *Runner) Extend(ctx context.Context, req *ferryv1.SteerJobRequest, user string) (*ferryv1.Job, error) {
	if req.Paused != nil || req.Cancel || req.Bandwidth != nil || !req.Deadline.IsValid() {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("a request to extend a job must have a valid deadline, and no other change"))
	}
	return r.extend(ctx, req.Id, func(j *job.Job, now time.Time) error {
		return j.AskExtension(req.Deadline.AsDuration(), user, false, now)
	})
}

// ExtendForRollout gives one of a rollout's drains until that time, unless it has as long, or has been cancelled.
func (r *Runner) ExtendForRollout(ctx context.Context, id string, due time.Time) error {
	_, err := r.extend(ctx, id, func(j *job.Job, now time.Time) error {
		if length := due.Sub(j.Opens); length > j.AskedLength() && j.Cancellation() == nil {
			return j.AskExtension(length, events.Ferry, true, now)
		}
		return nil
	})
	return err
}

func (r *Runner) extend(ctx context.Context, id string, ask func(*job.Job, time.Time) error) (*ferryv1.Job, error) {
	j, err := r.find(id)
	if err == nil {
		err = await(ctx, r.term, j.admitted)
	}
	if err != nil {
		return nil, err
	}
	var (
		durable <-chan struct{}
		length  time.Duration
	)
	r.with(func(_ *job.State, now time.Time) {
		if j.Outcome != "" || r.known[id] != j {
			return
		}
		if err = ask(j.Job, now); err == nil {
			durable, length = r.records.save(j.Job, nil, now), j.AskedLength()
		}
	})
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if durable != nil {
		applied := make(chan struct{})
		go func() { // even if the caller leaves, since the next leader would go by the record
			if await(r.term, r.term, durable) == nil {
				r.update(func(s *job.State, _ time.Time) { s.Extend(j.Job, length) })
				slog.Info("a job has been extended", "job", id, "window", length)
				close(applied)
			}
		}()
		if err := await(ctx, r.term, applied); err != nil {
			return nil, err
		}
	}
	var extended *ferryv1.Job
	r.with(func(_ *job.State, now time.Time) { extended = j.Summary(now) })
	return extended, nil
}
