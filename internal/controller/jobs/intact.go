package jobs

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file lets a schedule outlast a restart of the store that has lost nothing.

// HasFutureWindow reports whether any job, even one that has ended, has a window that has yet to close. An
// operator's word then needs a checkpoint, so that a store which forgets it is not taken to be intact.
func (r *Runner) HasFutureWindow() (has bool) {
	r.read(func() {
		for _, j := range r.known { // any order
			has = has || j.Order.GetAt() != nil && time.Now().Before(j.AnswerBy())
		}
	})
	return has
}

// resumeOnceIntact ends only the pauses that the store's last beginning has caused, since IsIntact speaks
// only of that.
func (r *Runner) resumeOnceIntact() {
	var doubted []*job.Job
	r.with(func(s *job.State, _ time.Time) {
		doubted = slices.DeleteFunc(s.Live(), func(j *job.Job) bool { return j.DoubtedIncarnation() != r.incarnation })
	})
	if len(doubted) == 0 {
		return
	}
	for !r.fleet.Vouching.IsIntact() {
		if !wait.For(r.term, tick) {
			return
		}
	}
	r.update(func(s *job.State, now time.Time) {
		for _, j := range doubted {
			if r.fleet.Incarnation() == r.incarnation && j.AwaitOperatorNoMore(r.incarnation, now) {
				r.records.save(j, nil, now)
				s.PlaceAgain()
			}
		}
	})
}
