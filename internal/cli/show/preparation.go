package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Tally says how many of a job's VMs have moved or, in a preparation, have a copy.
func Tally(job *ferryv1.Job) string {
	all := Count(int(job.Progress.GetVms()), "VM")
	if job.Preparation != nil {
		return fmt.Sprintf("%d of %s prepared", job.Preparation.GetCopies(), all)
	}
	return fmt.Sprintf("%d of %s moved", job.Progress.GetMoved(), all)
}

// noun is what a preparation or a schedule copies ahead of.
func noun(job *ferryv1.Job) string {
	if job.Order.GetReturnTo() != "" {
		return "return"
	}
	return "drain"
}

// plannedDrain is the second half of the plan of a job that copies ahead. It prints nothing for other jobs.
func plannedDrain(w io.Writer, job *ferryv1.Job) {
	plan, p := job.Plan, job.Preparation
	switch {
	case p == nil:
	case job.Order.At != nil:
		fmt.Fprintf(w, "  the window: %s; no VM is paused outside it\n", window(job.Opens, job.Due))
		fmt.Fprintf(w, "  copying ahead begins at %s and takes about %s; room is reserved from then on\n", Date(p.Begins), span(plan.GetEstimate()))
		fmt.Fprintf(w, "  in the window, the %s should put about %s on the wire in %s\n", noun(job), size(plan.GetDrainBytes()), span(plan.GetDrainEstimate()))
		notCopiedAhead(w, job)
		atRisk(w, job)
	case len(job.Moves) > 0:
		fmt.Fprintf(w, "  once prepared, the %s should put about %s on the wire in %s\n", noun(job), size(plan.GetDrainBytes()), span(plan.GetDrainEstimate()))
		notCopiedAhead(w, job)
		drainNow(w, job)
	}
}

// drainNow says what a preparation's drain would take, for as long as the job holds copies or might.
func drainNow(w io.Writer, job *ferryv1.Job) {
	if p := job.Preparation; p.GetDrainBytes() > 0 && (p.Holding || job.Outcome == ferryv1.Planned) {
		fmt.Fprintf(w, "  a %s that began now would put about %s on the wire in %s\n", noun(job), size(p.DrainBytes), span(p.DrainEstimate))
	}
}

// preparationStatus is the meter's line. ahead says what is still to come of the copying.
func preparationStatus(job *ferryv1.Job, done, rate float64, ahead string, now time.Time) string {
	p := job.Preparation
	switch {
	case job.AtRisk != nil:
		ahead = "AT RISK: " + job.AtRisk.Reason
	case job.Paused:
	case now.Before(p.GetBegins().AsTime()):
		ahead = "copying begins at " + Date(p.Begins)
	case p.GetReady() != nil && job.Order.At != nil:
		ahead = "the window opens at " + Date(job.Order.At)
	}
	return fmt.Sprintf("%3d%%  %d/%d prepared  %s  %s; a %s now would take %s",
		int(100*done), p.GetCopies(), job.Progress.GetVms(), speed(rate), ahead, noun(job), span(p.GetDrainEstimate()))
}

// preparationOutcome says what a preparation holds, or what became of its copies.
func preparationOutcome(w io.Writer, job *ferryv1.Job) {
	p := job.Preparation
	place := Names(job.Order.Places())
	sent := size(job.Progress.GetSent())
	switch {
	case job.Order.At != nil:
		scheduleOutcome(w, job)
		return
	case job.Outcome == ferryv1.TakenOver:
		fmt.Fprintf(w, "%s: a later job for %s has taken over the copies, for which %s was sent; see ferry history\n", job.Outcome, place, sent)
		return
	case job.Over():
		fmt.Fprintf(w, "%s: the copies that were prepared for %s are freed, after %s was sent for them\n", job.Outcome, place, sent)
		return
	}
	fmt.Fprintf(w, "%s: %s on %s; nothing has moved\n", job.Outcome, Tally(job), place)
	extraMoves(w, job)
	if p.Ready != nil {
		fmt.Fprintf(w, "  copying took %s, against an estimate of %s; %s has been sent so far\n", Time(p.Ready.AsTime().Sub(p.Begins.AsTime())), span(job.Plan.GetEstimate()), sent)
	}
	lacking := slices.Concat(inState(job, ferryv1.Refused), inState(job, ferryv1.Aborted), inState(job, ferryv1.Queued), inState(job, ferryv1.Copying))
	lacking = slices.DeleteFunc(lacking, func(m *ferryv1.Task) bool { return m.Domain != nil && !m.Over() })
	if job.Outcome == ferryv1.Partial {
		for _, same := range groupBy(lacking, (*ferryv1.Task).GetReason, blockersShown) {
			fmt.Fprintf(w, "  no copy of %s: %s\n", Names(each(same.items, (*ferryv1.Task).GetVm)), cmp.Or(same.key, "the copying goes on"))
		}
	}
	notCopiedAhead(w, job)
	copiedAhead(w, job)
	drainNow(w, job)
	skipped(w, job)
	next := "ferry drain " + strings.Join(job.Order.Places(), " ")
	if job.Order.ReturnTo != "" {
		next = "ferry undrain " + place + " --return"
	}
	fmt.Fprintf(w, "  the copies are kept fresh until %s\n", Date(p.Expires))
	fmt.Fprintf(w, "  next: %s; or ferry cancel %s, which frees them\n", next, job.Order.Id)
}

// scheduleOutcome is the outcome of a schedule that has ended without beginning its moves.
func scheduleOutcome(w io.Writer, job *ferryv1.Job) {
	why := "its window ended before the moves could begin"
	switch job.Outcome {
	case ferryv1.Cancelled:
		why = "it was called off"
	case ferryv1.TakenOver:
		why = "a later job has taken its place; see ferry history"
	}
	fmt.Fprintf(w, "%s: the schedule to %s has moved no VM: %s\n", job.Outcome, Subject(job.Order), why)
	if job.Holdup != nil {
		reasons(w, []*ferryv1.Blocker{job.Holdup})
		cures(w, []*ferryv1.Blocker{job.Holdup})
	}
	if job.Outcome == ferryv1.Partial {
		staysClosed(w, job)
	}
}

// copiedAhead adds to a job's report what preparations had done for it.
func copiedAhead(w io.Writer, job *ferryv1.Job) {
	if ahead := job.CopiedAhead; ahead != nil {
		fmt.Fprintf(w, "  before that, job %s had sent %s for %s, in %s of copying and %s of keeping them fresh; %s in all\n",
			ahead.Job, size(ahead.Sent), Count(int(ahead.Vms), "VM"), span(ahead.CopiedFor), span(ahead.RefreshedFor), size(ahead.Sent+job.Progress.GetSent()))
	}
}
