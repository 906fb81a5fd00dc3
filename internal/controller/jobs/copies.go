package jobs

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/controller/diskmove"
	"github.com/tallowmere/ferry/internal/controller/diskqueue"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file gives the copies of stopped and restarted VMs' local disks their turns, as the
// state's diskqueue.Queue decides.

// errHeld is why a job keeps a copy from beginning, or stops it. The job's next turn decides what follows.
var errHeld = errors.New("the job has ended, or is paused")

// queuedCopy implements diskmove.Turns.
type queuedCopy struct {
	runner  *Runner
	job     *job.Job
	copy    diskqueue.Copy
	place   *diskqueue.Place // nil until the first Await
	endTurn func()           // returns once nothing watches the turn
}

func (r *Runner) turnsOf(j *job.Job, vm fleet.VM, to string) *queuedCopy {
	source, _ := r.fleet.Host(vm.Host)
	destination, _ := r.fleet.Host(to)
	c := diskqueue.Copy{VM: vm.Name, From: vm.Host, To: to, Job: j, Link: source.CopyLinkTo(&destination.Host)}
	return &queuedCopy{runner: r, job: j, copy: c, endTurn: func() {}}
}

// TurnsOfRestart returns the turns of the copy that a job's restart makes once its VM is off.
func (r *Runner) TurnsOfRestart(jobID string, vm fleet.VM, to string, size job.DiskSize) diskmove.Turns {
	q := r.turnsOf(r.jobOfRestart(jobID), vm, to)
	q.copy.Restart, q.copy.Size = true, size.All
	return q
}

// ResumeRestart takes a place for a restart that an earlier leader began, so that no other VM is
// shut down to wait behind it. Call it before Run.
func (r *Runner) ResumeRestart(jobID string, vm fleet.VM, to string) (release func()) {
	c := r.turnsOf(r.jobOfRestart(jobID), vm, to).copy
	r.with(func(s *job.State, _ time.Time) { s.Copies.Reserve(c) })
	return func() { r.update(func(s *job.State, _ time.Time) { s.Copies.Release(vm.Name) }) }
}

// jobOfRestart returns an empty job, which has no cap, if the restart has outlived its job's record.
func (r *Runner) jobOfRestart(id string) *job.Job {
	j := &job.Job{}
	r.read(func() {
		if known := r.known[id]; known != nil {
			j = known.Job
		}
	})
	return j
}

func (q *queuedCopy) Await(ctx context.Context) (context.Context, fleet.Rate, error) {
	q.endTurn()
	q.runner.with(func(s *job.State, _ time.Time) {
		if q.place == nil {
			q.place = s.Copies.Join(q.copy)
		}
		s.Copies.Pause(q.place)
	})
	for {
		var rate fleet.Rate
		var held, begun bool
		q.runner.with(func(s *job.State, now time.Time) {
			if held = !q.copy.Restart && !q.job.MayBeginCopies(); !held {
				rate, begun = s.Copies.Begin(q.place, now)
			}
		})
		switch {
		case begun:
			return q.watchTurn(ctx), rate, nil
		case held:
			return nil, 0, errHeld
		case !wait.For(ctx, tick):
			return nil, 0, context.Cause(ctx)
		}
	}
}

// watchTurn returns a context that ends once the copy has to stop.
func (q *queuedCopy) watchTurn(ctx context.Context) context.Context {
	turn, stop := context.WithCancelCause(ctx)
	done := make(chan struct{})
	q.endTurn = func() {
		stop(nil)
		<-done
	}
	go func() {
		defer close(done)
		for wait.For(turn, tick) {
			q.runner.with(func(s *job.State, _ time.Time) {
				if !q.copy.Restart && q.job.Outcome != "" {
					stop(errHeld)
				} else if s.Copies.MustYield(q.place) {
					stop(diskmove.ErrYield)
				}
			})
		}
	}()
	return turn
}

func (q *queuedCopy) Leave() {
	q.endTurn()
	q.runner.update(func(s *job.State, _ time.Time) { s.Copies.Leave(q.place) })
}
