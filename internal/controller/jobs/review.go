package jobs

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

const (
	// A move that keeps aborting is given up after so many attempts, which span
	// six seconds or more. A drain tries until its deadline.
	mostFailures = 8

	// After an abort a task waits, for twice as long each time, unless it has
	// another destination to try.
	backoffFirst, backoffMost = 50 * time.Millisecond, 5 * time.Second

	// lostAfter is how long a VM must have been missing from its host: one that
	// is booting looks the same.
	lostAfter = 2 * time.Second

	// overtime is how long after its deadline a job waits to hear how a move in
	// mid-handover has ended. Its answer should be under two seconds late.
	overtime = 1500 * time.Millisecond
)

// review looks at a task's attempt. It is over when the source has nothing more
// to say and the ledger has closed it; until then it keeps its memory booked.
// Next is the task that has the best claim on the VM.
func (r *Runner) review(t, next *task, s snapshot, now time.Time) {
	a, vm := t.attempt, s.VMs[t.VM.Name]
	heardAll := a.report != nil || a.outOfTouch != nil
	if heardAll && !(vm.Move.ID == a.ID && vm.Move.UnderWay()) {
		r.close(t, a.account(vm), now)
		return
	}
	to, _ := r.fleet.Host(a.To)
	staged := !to.Report.Silent() && (to.Report.CopyOf(t.VM.Name) != nil || to.Report.Asked.Before(a.advanced))
	a.void = heardAll && !staged && !to.Report.Silent()

	if reason := r.objection(t, next, s, now); reason != "" {
		a.abandon(reason)
	} else if !heardAll {
		r.divert(t, s, now)
	}
	switch late := now.After(t.job.lastCall()); {
	case t.over():
	case !heardAll && a.progress.GetResumed():
		// It has moved for good, though its destination cannot tell the ledger. Its
		// memory stays booked, and a drain waits.
		if late || now.Sub(a.advanced) > patience {
			r.finish(t, ending{ferryv1.Committed, ""})
		}
	case now.After(t.job.due.Add(overtime)) || heardAll && late:
		r.finish(t, a.likelyEnd(vm))
	case heardAll && (a.report != nil || !staged):
		// While the destination holds a copy, a source that only the controller
		// cannot reach may yet finish the move.
		r.despair(t, a.likelyEnd(vm), s, now)
	}
}

// objection is why the attempt should be called back, if it should.
func (r *Runner) objection(t, next *task, s snapshot, now time.Time) string {
	a, to := t.attempt, s.Fleet[t.attempt.To]
	unbegun := t.Share.Rate == 0 && t.Sent == 0
	switch {
	case t.over():
		return cmp.Or(t.reason, "its job has ended")
	case now.After(t.job.lastCall()):
		return "its deadline has come"
	case !s.Fleet.Welcomes(&t.Move, a.To):
		return a.To + " has stopped taking VMs"
	case next != nil && next != t && (unbegun || !next.arrived(to.Host)):
		return "job " + next.job.id() + " has taken it over"
	case unbegun && t.Stage == plan.Ready && t.job.Paused:
		return shelved
	case a.To == t.Within:
		return ""
	case to.Silent && t.Sent == 0:
		// Once pages flow, the source is the better judge of that.
		return a.To + " does not answer"
	case r.slow[a.To].since.After(a.started) && t.Sent <= t.Cost().Bytes()/2:
		return a.To + " has turned out to be slow"
	case unbegun && now.Before(r.shunned[path{a.From, a.To}].until):
		return r.shunned[path{a.From, a.To}].reason
	}
	return ""
}

// An ending is a task's last state, and the reason for it.
type ending struct{ state, reason string }

// likelyEnd is what can be said of an attempt that the ledger has not closed, or
// whose source has not reported.
func (a *attempt) likelyEnd(vm inventory.VM) ending {
	switch recorded := vm.Move.ID == a.ID; {
	case recorded && vm.Move.State == fleet.Settled:
		return ending{ferryv1.Committed, ""}
	case vm.State == ferryv1.Lost:
		return ending{ferryv1.Lost, fmt.Sprintf("neither %s nor %s holds a copy of it", a.From, a.To)}
	case a.report != nil && a.report.Outcome != trace.Moved:
		return ending{string(a.report.Outcome), a.report.Reason}
	case recorded && (vm.State == ferryv1.InDoubt || a.progress.GetStage() == agentv1.Progress_STAGE_HANDED):
		return ending{ferryv1.InDoubt, a.From + " has let go of it, and " + a.To + " has not told the ledger that it runs"}
	}
	return ending{ferryv1.Aborted, a.From + " has not said how the move ended"}
}

// unsettled is what keeps open the move of a VM that runs on its destination.
func unsettled(t *task) string {
	return fmt.Sprintf("%s has not told the ledger that %s runs there; see whether it can reach the store", t.To, t.VM.Name)
}

// despair gives up a task that has been stuck for too long. A drain waits until
// its deadline for a host to come back, but not for a VM that is lost or in doubt.
func (r *Runner) despair(t *task, end ending, s snapshot, now time.Time) {
	t.hinder(end.reason, now)
	wait := patience
	if from := s.Fleet[t.From]; end.state == ferryv1.Lost {
		wait = lostAfter
	} else if t.job.drains() && end.state == ferryv1.Aborted && from != nil && !from.Down {
		return
	}
	if now.Sub(t.stuck) > wait {
		r.finish(t, end)
	}
}

// account is the source's report if the ledger agrees with it, or else one made
// from the ledger.
func (a *attempt) account(vm inventory.VM) trace.Report {
	report := trace.Report{Outcome: trace.Aborted, Started: a.started, Took: time.Since(a.started), Sent: fleet.Bytes(a.progress.GetSent())}
	switch {
	case a.report != nil:
		report = *a.report
	case connect.CodeOf(a.outOfTouch) == connect.CodeNotFound:
		report.Reason = a.From + "'s agent has restarted"
	default:
		report.Reason = fmt.Sprintf("%s does not answer: %v", a.From, a.outOfTouch)
	}
	if vm.Stale {
		return report // the record may be of an earlier stay at the destination
	}
	if vm.Host == a.To {
		report.Outcome, report.Reason, report.Sequence = trace.Moved, "", vm.Sequence
	} else if report.Outcome == trace.Moved || report.Outcome == trace.InDoubt {
		report.Outcome, report.Reason = trace.Aborted, fmt.Sprintf("it was taken back from %s", a.To)
	}
	return report
}

// close ends the task's attempt, frees what it had booked, and learns from it.
func (r *Runner) close(t *task, report trace.Report, now time.Time) {
	a := t.attempt
	a.stop()
	delete(r.moving, t.VM.Name)
	t.attempt, t.Stage, t.Share, t.Sent, t.Left, t.Lags = nil, plan.Queued, plan.Share{}, 0, 0, 0
	slog.Info("a move has ended", "vm", t.VM.Name, "move", a.ID, "from", a.From, "to", a.To, "job", t.job.id(), "outcome", report.Outcome, "reason", report.Reason)
	if t.job.id() == "" {
		return
	}
	if a.cancel == shelved && report.Outcome == trace.Aborted && report.Sent == 0 {
		return // it never began, so it is no part of the VM's story
	}
	// A drain may try for twenty minutes; the first attempts and the last tell its story.
	if t.attempts = append(t.attempts, ferryv1.AttemptOf(a.Move, report)); len(t.attempts) > 2*mostFailures {
		t.attempts = append(t.attempts[:mostFailures:mostFailures], t.attempts[mostFailures+1:]...)
	}
	t.touch()
	switch {
	case t.over():
	case report.Outcome == trace.Moved:
		t.set(ferryv1.Committed, "")
	case report.Outcome == trace.Lost:
		t.set(ferryv1.Lost, report.Reason)
	default:
		r.retry(t, a, report, now)
	}
	r.journal.saveTask(t)
}

// retry queues a task again, wiser for its last attempt.
func (r *Runner) retry(t *task, a *attempt, report trace.Report, now time.Time) {
	t.set(ferryv1.Queued, report.Reason)
	t.To, t.stuck, r.placeAt = "", time.Time{}, time.Time{}
	if a.cancel != "" {
		return
	}
	if t.failures++; t.failures >= mostFailures && !t.job.drains() {
		t.set(ferryv1.Aborted, report.Reason)
		return
	}
	backoff := min(backoffFirst<<min(t.failures-1, mostFailures), backoffMost)
	switch {
	case report.DestinationFailed && a.To != t.Within:
		r.shun(path{a.From, a.To}, shunFailed, "the last move there failed: "+report.Reason, now)
		backoff = 0
	case !report.DestinationFailed && a.report != nil && report.Sent > 0 && t.failures > 1:
		// Once may be a burst. Twice is the VM, or the company that it keeps on
		// the links.
		t.profiled, t.troubled = false, true
		delete(r.profiles, t.VM.Name)
	}
	t.notBefore = now.Add(backoff)
}

// consider looks at a task that has no attempt: it may be done, past hope, or
// ready for one. Only the VM's next task can tell.
func (r *Runner) consider(t *task, next bool, s snapshot, now time.Time) {
	vm, exists := s.VMs[t.VM.Name]
	here := s.Fleet[vm.Host]
	switch t.Held = true; {
	case !next:
		t.To, t.stuck = "", time.Time{}
	case !exists && len(s.Unsure) == 0:
		r.finish(t, ending{ferryv1.Lost, "it has been deleted"})
	case !exists || here == nil || vm.Stale && vm.State != ferryv1.Lost:
		r.despair(t, ending{ferryv1.Aborted, "its host has not vouched for it since the store was restored"}, s, now)
	case t.arrived(here.Host):
		t.origin, t.To = cmp.Or(t.origin, t.From, vm.Host), vm.Host
		r.finish(t, ending{ferryv1.Committed, ""})
	case vm.State == ferryv1.Lost:
		r.despair(t, ending{ferryv1.Lost, vm.Host + " holds no copy of it"}, s, now)
	default:
		r.prepare(t, vm, s, now)
	}
	needs := t.Cost().Time
	if _, slow := r.slow[t.To]; t.Held || t.To == "" || slow {
		needs = 0 // its forecast may yet change
	}
	if !t.over() && now.Add(needs).After(t.job.lastCall()) {
		if ahead := r.moving[t.VM.Name]; ahead != nil && ahead.attempt.progress.GetResumed() {
			t.origin, t.reason = ahead.To, unsettled(ahead)
		}
		r.finish(t, ending{ferryv1.Aborted, cmp.Or(t.reason, "its turn did not come before the deadline")})
	}
}

// prepare brings a task up to date with its VM, and lets it start if it can.
func (r *Runner) prepare(t *task, vm inventory.VM, s snapshot, now time.Time) {
	if t.From != vm.Host || t.To != "" && s.Fleet[t.To] == nil || t.To == "" && t.stuck.IsZero() {
		t.From, t.To, r.placeAt = vm.Host, "", time.Time{}
	}
	if t.VM.Policy != vm.Policy {
		t.SetProfile(t.Profile()) // forgets the forecasts made under the old policy
	}
	t.VM, t.origin = vm.Spec, cmp.Or(t.origin, vm.Host)
	for _, host := range []string{t.From, t.To} {
		if h := s.Fleet[host]; h != nil && h.Silent {
			r.despair(t, ending{ferryv1.Aborted, host + " does not answer"}, s, now)
			return
		}
	}
	t.Held = !t.profiled || now.Before(t.notBefore)
	if t.To != "" {
		t.stuck = time.Time{}
	} else if !t.stuck.IsZero() {
		r.despair(t, ending{ferryv1.Aborted, t.reason}, s, now)
	}
}

func (r *Runner) finish(t *task, end ending) {
	t.set(end.state, end.reason)
	r.journal.saveTask(t)
}
