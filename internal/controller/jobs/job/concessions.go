package job

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
)

// A trialPlan is one try at admitting a trial's moves.
type trialPlan struct {
	hosts          plan.Fleet
	booked, wanted []*plan.Transfer
	restartsMoves  bool
	plan.Verdict
}

// try returns the plan that results for copies of the moves.
func (p trialPlan) try() trialPlan {
	p.booked, p.wanted = plan.Clone(p.booked), plan.Clone(p.wanted)
	p.Verdict = plan.Admit(p.hosts, p.booked, p.wanted)
	return p
}

// admit plans the trial's moves. While anything blocks them, it makes one more concession, and
// plans again. It keeps the first plan with the fewest blockers.
func (t *Trial) admit() {
	next := trialPlan{hosts: t.view.Fleet, booked: plan.Clone(t.clones), wanted: plan.Clone(t.wanted)}
	best := next.try()
	for i, concede := range []func() bool{next.assumeHealth, next.dropPreferences, next.restartUnsent} {
		if len(best.Blockers) == 0 || !concede() {
			continue
		}
		if tried := next.try(); len(tried.Blockers) < len(best.Blockers) {
			if i == 0 && best.Estimate > t.draft.Deadline {
				t.risk = &ferryv1.Blocker{
					Kind: string(plan.Deadline), Cure: "raise --deadline, or see `ferry host list` for a host that is slow",
					Reason: fmt.Sprintf("at the rates that their links have lately carried, the moves would take %v", best.Estimate.Round(100*time.Millisecond)),
				}
			}
			best = tried
		}
	}
	t.adopt(best)
	t.blockedBySilentHost = t.awaitsReports || t.silentHostsWouldHelp()
}

// assumeHealth takes every host to be sound and to have its configured rate. Like the other concessions,
// it reports whether that changes anything.
func (p *trialPlan) assumeHealth() (differs bool) {
	var none plan.Shortfall
	p.hosts, differs = (&View{Fleet: p.hosts}).assume(
		func(h *plan.Host) bool {
			return h.Health != plan.Sound && h.Open() || h.ShortIn != none || h.ShortOut != none
		},
		func(h *plan.Host) { h.Health, h.ShortIn, h.ShortOut = plan.Sound, none, none })
	return differs
}

// dropPreferences ignores the job's preferred and avoided hosts, because the preferred hosts' links
// can make the job late.
func (p *trialPlan) dropPreferences() (differs bool) {
	for _, m := range p.wanted {
		differs = differs || m.Job.HasPreferences()
		if m.Job.Preferences, m.Job.KeepsEven = nil, false; differs && m.Stage == plan.Queued {
			m.Unplace()
		}
	}
	return differs
}

// restartUnsent lets the moves that are set up but have sent nothing go elsewhere, and also those
// that have only been copied ahead.
func (p *trialPlan) restartUnsent() bool {
	for _, m := range slices.Concat(p.booked, p.wanted) {
		if (m.Stage == plan.Staging || m.Stage == plan.Staged) && !m.Job.Ahead && !(m.Prepared() && m.Share.Finish) {
			m.Requeue()
			p.restartsMoves = true
		}
	}
	return p.restartsMoves
}

// adopt gives the trial's own moves what was planned for their copies, and the draft its extra tasks.
func (t *Trial) adopt(p trialPlan) {
	t.Verdict, t.restartsMoves, t.hindsight.asPlanned = p.Verdict, p.restartsMoves, p.Estimate
	planned, originals := slices.Concat(p.booked, p.wanted), map[*plan.Transfer]*plan.Transfer{}
	for i, m := range slices.Concat(t.clones, t.wanted) {
		job := m.Job
		*m = *planned[i]
		job.Rank, m.Job, originals[planned[i]] = m.Job.Rank, job, m
	}
	for i, b := range t.Blockers {
		t.Blockers[i].Transfer = originals[b.Transfer]
	}
	t.wanted = slices.DeleteFunc(t.wanted, func(m *plan.Transfer) bool {
		needless := m.MakesRoom && m.To == ""
		if needless {
			t.draft.ByVM[m.VM.Name].SetState(TaskSkipped, "")
		}
		return needless
	})
	for _, m := range p.Extra {
		task := t.draft.addPlannedExtra(m)
		t.wanted = append(t.wanted, &task.Transfer)
		if !task.Profiled {
			t.unprofiled = append(t.unprofiled, task)
		}
	}
}
