package jobs

import (
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/spent"
	"github.com/tallowmere/ferry/internal/ledger"
)

// This file keeps an id from starting a second job once its first has left the history. A rollout
// numbers its own jobs, and repeats none, so those are left out.

// admitUnspent is admit for a draft whose id no known job has.
func (r *Runner) admitUnspent(draft *job.Job, decide func(*job.Trial) error) error {
	if draft.Order.Rollout != "" {
		return r.admit(draft, decide)
	}
	switch isSpent, err := spent.Has(r.term, r.ledger, spent.Job, draft.ID()); {
	case err != nil:
		return errDeposed // as for any admission that the store does not answer
	case !isSpent:
		return r.admit(draft, decide)
	}
	return outcome.Failf("job %s has ended, and has since left the history\n  try: ferry status; a new job needs another --id", draft.ID())
}

// forget takes a job out of the history, and keeps only its id.
func (r *Runner) forget(order *ferryv1.Order) error {
	ctx, id := r.term, order.Id
	if order.Rollout == "" {
		if err := spent.Note(ctx, r.ledger, spent.Job, id, time.Now().Add(ledger.Ahead(ctx))); err != nil {
			return err
		}
	}
	if err := r.records.erase(ctx, id); err != nil {
		return err
	}
	r.with(func(*job.State, time.Time) { delete(r.known, id) })
	return nil
}
