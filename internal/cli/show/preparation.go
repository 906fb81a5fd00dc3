package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Tally says how many of a job's VMs have moved or, in a preparation, have a copy.
func Tally(job *ferryv1.Job) string {
	all := Count(int(job.Progress.GetVms()), "VM")
	if job.Order.GetPrepare() {
		return fmt.Sprintf("%d of %s prepared", job.Preparation.GetCopies(), all)
	}
	return fmt.Sprintf("%d of %s moved", job.Progress.GetMoved(), all)
}

// plannedDrain is the second half of a preparation's plan. It prints nothing for other jobs.
func plannedDrain(w io.Writer, job *ferryv1.Job) {
	order, plan, p := job.Order, job.Plan, job.Preparation
	if !order.GetPrepare() || len(job.Moves) == 0 {
		return
	}
	if p.GetBegins().AsTime().After(job.Started.AsTime()) {
		fmt.Fprintf(w, "  the room is reserved from the start, and copying begins at %s\n", date(p.Begins))
	}
	fmt.Fprintf(w, "  once prepared, the drain should send up to %s in %s\n", size(plan.GetDrainBytes()), span(plan.GetDrainEstimate()))
	drainNow(w, job)
	if allowed := cmp.Or(order.Deadline.AsDuration(), ferryv1.DefaultDeadline); order.At != nil && plan.GetDrainEstimate().AsDuration() > allowed {
		fmt.Fprintf(w, "  WARNING: the drain may be refused when its time comes, since its deadline is %s\n", Time(allowed))
	}
}

// drainNow says what a preparation's drain would take, for as long as the job holds copies or might.
func drainNow(w io.Writer, job *ferryv1.Job) {
	if p := job.Preparation; p.GetDrainBytes() > 0 && (p.Holding || job.Outcome == ferryv1.Planned) {
		fmt.Fprintf(w, "  a drain that began now would send about %s in %s\n", size(p.DrainBytes), span(p.DrainEstimate))
	}
}

// preparationStatus is the meter's line. ahead says what is still to come of the copying.
func preparationStatus(job *ferryv1.Job, done, rate float64, ahead string, now time.Time) string {
	p := job.Preparation
	switch {
	case job.Paused:
	case now.Before(p.GetBegins().AsTime()):
		ahead = "copying begins at " + date(p.Begins)
	case p.GetReady() != nil && job.Order.At != nil:
		ahead = "the drain begins at " + date(job.Order.At)
	}
	return fmt.Sprintf("%3d%%  %d/%d prepared  %s  %s; a drain now would take %s",
		int(100*done), p.GetCopies(), job.Progress.GetVms(), speed(rate), ahead, span(p.GetDrainEstimate()))
}

// preparationOutcome says what a preparation holds, or what became of its copies.
func preparationOutcome(w io.Writer, job *ferryv1.Job) {
	p, place, sent := job.Preparation, job.Order.Drain, size(job.Progress.GetSent())
	switch {
	case job.Outcome == ferryv1.TakenOver:
		fmt.Fprintf(w, "%s: a later job for %s has taken over the copies, for which %s was sent; see ferry history\n", job.Outcome, place, sent)
		return
	case job.Over():
		fmt.Fprintf(w, "%s: the copies that were prepared for %s are freed, after %s was sent for them\n", job.Outcome, place, sent)
		return
	}
	fmt.Fprintf(w, "%s: %s on %s; nothing has moved\n", job.Outcome, Tally(job), place)
	if p.Ready != nil {
		fmt.Fprintf(w, "  copying took %s, against an estimate of %s; %s has been sent so far\n", Time(p.Ready.AsTime().Sub(p.Begins.AsTime())), span(job.Plan.GetEstimate()), sent)
	}
	lacking := slices.Concat(inState(job, ferryv1.Refused), inState(job, ferryv1.Aborted), inState(job, ferryv1.Queued), inState(job, ferryv1.Copying))
	if job.Outcome == ferryv1.Partial {
		for _, same := range groupBy(lacking, (*ferryv1.Move).GetReason, blockersShown) {
			fmt.Fprintf(w, "  no copy of %s: %s\n", Names(each(same.items, (*ferryv1.Move).GetVm)), cmp.Or(same.key, "the copying goes on"))
		}
	}
	copiedAhead(w, job)
	drainNow(w, job)
	if job.Next() == nil {
		fmt.Fprintf(w, "  the copies are kept fresh until %s\n", date(p.Expires))
		fmt.Fprintf(w, "  next: ferry drain %s; or ferry cancel %s, which frees them\n", place, job.Order.Id)
	}
}

// copiedAhead adds to a job's report what preparations had done for it.
func copiedAhead(w io.Writer, job *ferryv1.Job) {
	if ahead := job.CopiedAhead; ahead != nil {
		fmt.Fprintf(w, "  before that, job %s had sent %s for %s, in %s of copying and %s of keeping them fresh; %s in all\n",
			ahead.Job, size(ahead.Sent), Count(int(ahead.Vms), "VM"), span(ahead.CopiedFor), span(ahead.RefreshedFor), size(ahead.Sent+job.Progress.GetSent()))
	}
}
