package jobs

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

const (
	// A move that keeps aborting is given up after so many attempts, or when its
	// patience is out. A drain tries until its deadline.
	mostAttempts = 5

	// After an abort that was not the destination's fault a task waits, for twice
	// as long each time.
	backoffFirst, backoffMost = 50 * time.Millisecond, 5 * time.Second

	// lostAfter is how long a VM must have been missing from its host: one that
	// is booting looks the same.
	lostAfter = 2 * time.Second

	// overtime is how long after its deadline a job waits to hear how a move in
	// mid-handover has ended.
	overtime = 2 * time.Second
)

// review looks at a task's attempt. It is over when the source has nothing more
// to say and the ledger has closed it; until then it keeps its memory booked.
func (r *Runner) review(t *task, s snapshot, now time.Time) {
	a, vm := t.attempt, s.VMs[t.VM.Name]
	recorded := vm.Move.ID == a.ID
	heardAll := a.report != nil || a.outOfTouch != nil
	if heardAll && !(recorded && vm.Move.UnderWay()) {
		r.close(t, a.account(vm.VM), now)
		return
	}

	to := s.Fleet[a.To]
	switch {
	case t.over():
		a.abandon(t.reason)
	case now.After(t.job.lastCall()):
		a.abandon("its deadline has come")
	case a.To != t.Within && (to == nil || !to.Open()):
		a.abandon(a.To + " has stopped taking VMs")
	}
	if !t.over() {
		r.despair(t, vm, heardAll, now)
	}
}

// despair gives up a task whose attempt cannot be seen to end.
func (r *Runner) despair(t *task, vm inventory.VM, heardAll bool, now time.Time) {
	a := t.attempt
	state, reason := ferryv1.Aborted, fmt.Sprintf("%s has not said how the move ended", a.From)
	switch {
	case vm.Move.ID == a.ID && vm.Move.State == fleet.Settled:
		state, reason = ferryv1.Committed, ""
	case a.report != nil && a.report.Outcome != trace.Moved:
		state, reason = string(a.report.Outcome), a.report.Reason
	case vm.Move.ID == a.ID && vm.Move.State == fleet.Committed:
		state, reason = ferryv1.InDoubt, fmt.Sprintf("%s has taken it over, and has not said that it runs", a.To)
	}
	if now.After(t.job.due.Add(overtime)) || heardAll && now.After(t.job.lastCall()) {
		r.finish(t, state, reason)
		return
	}
	// A source that only the controller cannot reach may yet finish the move.
	to, _ := r.fleet.Host(a.To)
	if !heardAll || a.report == nil && !to.Report.Silent() && to.Report.CopyOf(t.VM.Name) != nil {
		return
	}
	// Waiting does nothing for a VM that is lost or in doubt, even in a drain.
	if t.hinder(reason, now); now.Sub(t.stuck) > patience && (!t.job.drains() || state != ferryv1.Aborted) {
		r.finish(t, state, reason)
	}
}

// account is the source's report if the ledger agrees with it, or else one made
// from the ledger.
func (a *attempt) account(vm fleet.VM) trace.Report {
	report := trace.Report{Outcome: trace.Aborted, Started: a.started, Took: time.Since(a.started), Sent: fleet.Bytes(a.progress.GetSent())}
	switch {
	case a.report != nil:
		report = *a.report
	case connect.CodeOf(a.outOfTouch) == connect.CodeNotFound:
		report.Reason = a.From + "'s agent has restarted"
	default:
		report.Reason = fmt.Sprintf("%s does not answer: %v", a.From, a.outOfTouch)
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
	// A drain may try for twenty minutes; the first attempts and the last tell its story.
	if t.attempts = append(t.attempts, ferryv1.AttemptOf(a.Move, report)); len(t.attempts) > 4*mostAttempts {
		t.attempts = append(t.attempts[:mostAttempts:mostAttempts], t.attempts[mostAttempts+1:]...)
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
	t.hinder(report.Reason, now)
	if !t.job.drains() && len(t.attempts) >= mostAttempts && !report.DestinationFailed {
		t.set(ferryv1.Aborted, report.Reason)
		return
	}
	t.To, r.placeAt = "", time.Time{}
	t.notBefore = now.Add(min(backoffFirst<<(len(t.attempts)-1), backoffMost))
	switch {
	case a.cancel != "":
		t.notBefore = now
	case report.DestinationFailed && a.To != t.Within:
		r.shun(route{a.From, a.To}, "the last move there failed: "+report.Reason, now)
		t.notBefore = now
	case report.DestinationFailed:
		t.notBefore = now.Add(min(t.notBefore.Sub(now), 5*tick))
	case a.report != nil && report.Sent > 0:
		// It may have been the VM, or the company that it kept on the links.
		t.profiled, t.Alone = false, true
		delete(r.profiles, t.VM.Name)
	}
}

// consider looks at a task that has no attempt: it may be done, past hope, or
// ready for one. Only the VM's next task can tell.
func (r *Runner) consider(t *task, next bool, s snapshot, now time.Time) {
	vm, exists := s.VMs[t.VM.Name]
	here := s.Fleet[vm.Host]
	switch t.Held = true; {
	case !next:
		t.To = ""
	case !exists && len(s.Unsure) == 0:
		r.finish(t, ferryv1.Lost, "it has been deleted")
		return
	case !exists || here == nil || vm.Stale && vm.State != ferryv1.Lost:
		t.hinder("its host has not vouched for it since the store was restored", now)
	case t.arrived(here.Host):
		t.To = vm.Host
		r.finish(t, ferryv1.Committed, "")
		return
	case vm.State == ferryv1.Lost:
		if t.hinder(vm.Host+" holds no copy of it", now); now.Sub(t.stuck) > lostAfter {
			r.finish(t, ferryv1.Lost, t.reason)
			return
		}
	default:
		r.prepare(t, vm, s, now)
	}

	tooLate := now.Add(t.Cost().Time).After(t.job.lastCall()) && !t.Held && t.To != "" || now.After(t.job.lastCall())
	switch {
	case tooLate:
		r.finish(t, ferryv1.Aborted, cmp.Or(t.reason, "its turn did not come before the deadline"))
	case !t.job.drains() && !t.stuck.IsZero() && now.Sub(t.stuck) > patience && (t.Held || t.To == "" || len(t.attempts) >= mostAttempts):
		r.finish(t, ferryv1.Aborted, t.reason)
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
	t.VM = vm.Spec
	for _, host := range []string{t.From, t.To} {
		if h := s.Fleet[host]; h != nil && h.Silent {
			t.hinder(host+" does not answer", now)
			return
		}
	}
	t.Held = !t.profiled || now.Before(t.notBefore)
}

// hinder notes why the task is getting nowhere.
func (t *task) hinder(reason string, now time.Time) {
	if t.stuck.IsZero() {
		t.stuck = now
	}
	t.set(t.state, reason)
}

func (r *Runner) finish(t *task, state, reason string) {
	t.set(state, reason)
	r.journal.saveTask(t)
}
