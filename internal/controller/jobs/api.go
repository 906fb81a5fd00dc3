package jobs

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Get returns a job as it is now.
func (r *Runner) Get(id string) (described *ferryv1.Job, err error) {
	r.with(func(s *job.State, now time.Time) {
		var j *entry
		j, err = r.known.find(id)
		if err == nil {
			described = j.Describe(now)
		}
	})
	return described, err
}

// List returns jobs without their moves, newest first. Unless vm is empty, it returns only
// those that concern that VM. Unless limit is zero, it returns at most that many.
func (r *Runner) List(vm string, limit int) (list []*ferryv1.Job) {
	r.with(func(s *job.State, now time.Time) {
		for _, j := range r.known.newestFirst() {
			if (vm == "" || j.ByVM[vm] != nil) && (limit == 0 || len(list) < limit) {
				list = append(list, j.Summary(now))
			}
		}
	})
	return list
}

// InheritRefusals takes over the refusals of this controller's last term, which the ledger does not have.
func (r *Runner) InheritRefusals(last *Runner) {
	var known catalog
	last.with(func(*job.State, time.Time) {
		known = maps.Clone(last.known)
		maps.DeleteFunc(known, func(_ string, j *entry) bool { return j.Outcome != job.JobRefused })
	})
	r.with(func(s *job.State, _ time.Time) {
		maps.Copy(known, r.known)
		r.known = known
	})
}

// OpenOrders returns the orders of the jobs that are running or being admitted.
func (r *Runner) OpenOrders() (orders []*ferryv1.Order) {
	r.with(func(s *job.State, now time.Time) {
		for _, j := range r.known {
			if j.Outcome == "" && (!j.Scheduled() || !now.Before(j.Preparation.Begins)) {
				orders = append(orders, j.Order)
			}
		}
	})
	return orders
}

// Watch calls send with the whole job, and then again and again with the moves that have
// changed, until the job has ended.
func (r *Runner) Watch(ctx context.Context, id string, send func(*ferryv1.Job) error) error {
	j, err := r.find(id)
	if err != nil {
		return err
	}
	version := 0
	ticks := time.Tick(tick)
	for {
		var (
			update    *ferryv1.Job
			endSaved  <-chan struct{}
			revivable time.Duration
		)
		r.with(func(_ *job.State, now time.Time) {
			update = j.ChangesSince(version, now)
			version = j.Version
			endSaved, revivable = j.endSaved, j.RevivableFor(now)
		})
		if endSaved != nil && revivable > 0 {
			patience, cancel := context.WithTimeout(ctx, revivable)
			err := await(patience, r.term, endSaved)
			if cancel(); errors.Is(err, errDeposed) {
				return err
			}
		}
		if err := send(update); err != nil || update.Over() {
			return err
		}
		select {
		case <-ticks:
		case <-j.ended:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.term.Done():
			return errDeposed
		}
	}
}

// Steer pauses, resumes, cancels or caps a job, and returns once the ledger has recorded
// that. It only notes what is wanted, and the runner's loop does the rest.
func (r *Runner) Steer(ctx context.Context, req *ferryv1.SteerJobRequest, user string) (*ferryv1.Job, error) {
	if err := job.CheckBandwidth(req.GetBandwidth()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	j, err := r.find(req.Id)
	if err != nil {
		return nil, err
	}
	if err := await(ctx, r.term, j.admitted); err != nil {
		return nil, err
	}

	var (
		steered *ferryv1.Job
		durable <-chan struct{}
	)
	r.update(func(s *job.State, now time.Time) {
		if j.Outcome == "" && r.known[j.ID()] == j {
			for _, change := range j.Steer(req, user, now) {
				slog.Info("a job has been steered", "job", j.ID(), "user", user, "change", change)
			}
			durable = r.records.save(j.Job, nil, now)
			s.PlaceAgain()
		}
		steered = j.Summary(now)
	})
	if durable == nil {
		return steered, nil
	}
	return steered, await(ctx, r.term, durable)
}

// Unprepare frees the copy that a preparation has made of a VM, if there is one, and lets no
// other be made until done is called. A VM's record can change only while it has no open move.
func (r *Runner) Unprepare(ctx context.Context, vm, reason string) (done func()) {
	ctx, cancel := context.WithTimeout(ctx, unprepareTimeout)
	defer cancel()
	r.update(func(s *job.State, _ time.Time) { s.Unprepare(vm, reason) })
	for held := true; held; held = held && wait.For(ctx, tick/10) {
		r.with(func(s *job.State, _ time.Time) { held = s.IsCopyingAhead(vm) })
	}
	return func() { r.update(func(s *job.State, _ time.Time) { s.PrepareAgain(vm) }) }
}

func (r *Runner) find(id string) (j *entry, err error) {
	r.with(func(s *job.State, _ time.Time) { j, err = r.known.find(id) })
	return j, err
}

func await(ctx, term context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-term.Done():
		return errDeposed
	}
}

// HostsAwaited is job.State.HostsAwaited.
func (r *Runner) HostsAwaited() (own, unheard map[string]string) {
	r.with(func(s *job.State, _ time.Time) { own, unheard = s.HostsAwaited() })
	return own, unheard
}
