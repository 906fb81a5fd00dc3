package job

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// busy is the kind of blocker for a VM that is in no state to be moved.
const busy plan.Kind = "busy"

// A Trial is a new job planned beside those that are running. It goes by the link rates
// that are configured, and ignores package health, whose findings expire sooner than a job ends.
type Trial struct {
	plan.Verdict // set by Plan

	draft *Job
	view  *View
	at    time.Time

	wanted    []*plan.Move   // the draft's moves that need a destination now
	unmovable []plan.Blocker // for those that no plan could help

	booked []*Task      // of the running jobs
	clones []*plan.Move // of booked, as they would be beside the new job

	blockedBySilentHost bool
	tooSlow             map[*plan.Move]fleet.Rate // the best path of each move that its policy blocks

	drainNow, drainOncePrepared plan.Drain // if the draft is a preparation
}

// NewTrial copies from the running jobs all that Plan needs, and changes none of them.
func (a *Admission) NewTrial(v *View, running Bookings, now time.Time) *Trial {
	t := &Trial{draft: a.draft, view: v, at: now}
	a.draft.Deadline = a.draft.AnswerBy().Sub(now)

	takenOver := map[string]bool{}
	for _, task := range a.draft.Tasks {
		task.Requeue()
		task.To, task.Barred = "", task.Incompatible
		vm := v.VMs[task.VM.Name]
		if vm.Stale {
			task.Origin = "" // the VM may have moved since its record was written
		}
		if b, found := findUnmovable(task, vm.State); found {
			t.unmovable = append(t.unmovable, b)
		} else if here := v.Fleet[vm.Host]; here != nil && !task.SatisfiedBy(here.Host) && !waitsItsTurn(task, v, running) {
			task.From, t.wanted, takenOver[task.VM.Name] = here.Name, append(t.wanted, &task.Move), true
			if earlier := running.Moving[task.VM.Name]; task.CanTakeOver(earlier, v) {
				task.Move.TakeOver(&earlier.Move)
			}
		}
	}
	t.booked = slices.DeleteFunc(slices.Clone(running.Tasks), func(other *Task) bool { return takenOver[other.VM.Name] })
	t.clones = CloneWithoutBackoffs(t.booked)
	return t
}

// findUnmovable returns the blocker of a VM that no plan could move.
func findUnmovable(t *Task, vmState string) (b plan.Blocker, found bool) {
	b, name := plan.Blocker{Kind: busy, Move: &t.Move}, t.VM.Name
	switch {
	case t.VM.Hypervisor == fleet.External:
		b.Kind, b.Reason, b.Cure = plan.Hypervisor, name+" is external: Ferry connects its network, but does not run it and cannot move it", "delete "+name+", and create it again on the other host"
	case vmState == ferryv1.InDoubt:
		b.Reason, b.Cure = name+" is in doubt: the destination of its last move vanished", "ferry recover "+name
	case vmState == ferryv1.Lost && !t.Parent.HasPlace():
		b.Reason, b.Cure = fmt.Sprintf("%s is lost: %s holds no copy of it", name, t.From), "delete "+name+", and create it again"
	}
	return b, b.Reason != ""
}

// waitsItsTurn reports whether another job will move the task's VM first, so that the
// task cannot be planned yet.
func waitsItsTurn(t *Task, v *View, running Bookings) bool {
	ahead, moving := running.Next[t.VM.Name], running.Moving[t.VM.Name]
	queuedBehind := ahead != nil && !t.Parent.Overtakes(ahead.Parent)
	leftToFinish := moving != nil && !moving.Parent.Ahead && (moving.Stage == plan.Paused || t.Parent.IsDrain() && moving.Sent > 0)
	if !queuedBehind && !leftToFinish {
		return false
	}
	// A move to a place that takes no VMs is planned at once, so that it is refused at once.
	return t.Within == "" || !v.Fleet.Closed(t.Within)
}

// Plan sets the trial's verdict, and the destinations of the draft's tasks. It can take a
// second for a full rack. It touches no running job, so the caller need hold no lock.
func (t *Trial) Plan() {
	hosts := t.view.Fleet
	for _, m := range t.clones {
		// A move to a host that the new job closes will be cancelled.
		if m.Stage != plan.Paused && m.To != "" && !hosts.MayGoTo(m, m.To) {
			m.Requeue()
		}
	}
	t.Verdict = plan.Admit(hosts, t.clones, t.wanted)
	if t.draft.Ahead {
		t.drainNow = plan.DrainNow(hosts, t.wanted)
		t.drainOncePrepared = plan.DrainOncePrepared(hosts, t.wanted, t.draft.MeanCopyAge(t.Estimate))
	}
	t.tooSlow = map[*plan.Move]fleet.Rate{}
	for _, b := range t.Blockers {
		if b.Kind == plan.Policy && b.Move != nil {
			t.tooSlow[b.Move] = b.Move.TooSlowAt()
		}
	}
	t.blockedBySilentHost = t.silentHostsWouldHelp()
	t.Blockers = append(t.unmovable, t.Blockers...)

	// The job also lasts as long as the other jobs that are moving its VMs for it.
	ours := func(m *plan.Move) bool { return t.draft.ByVM[m.VM.Name] != nil }
	if slices.ContainsFunc(t.clones, ours) {
		ends := plan.Simulate(hosts, slices.Concat(t.clones, t.wanted))
		for i, m := range t.clones {
			if ours(m) && ends[i] < fleet.Forever {
				t.Estimate = max(t.Estimate, ends[i])
			}
		}
	}
}

// StillRefuses reports whether the trial refuses its job because of a VM that is too hot, even
// by its latest profile. The job then need not be planned again, which is slow for a full rack.
func (t *Trial) StillRefuses() bool {
	if t.draft.Partial || t.blockedBySilentHost || len(t.tooSlow) == 0 {
		return false
	}
	for m, rate := range t.tooSlow { // any order
		if precopy.Estimate(m.Profile(), m.VM.Policy, rate).Fits {
			return false // the refusal must not name this VM
		}
	}
	return true
}

// silentHostsWouldHelp reports whether a blocker would be lifted if every host answered.
func (t *Trial) silentHostsWouldHelp() bool {
	if len(t.Blockers) == 0 {
		return false
	}
	answering, differs := t.view.AssumeAnswering(func(string) bool { return true })
	return differs && len(plan.Admit(answering, plan.Clone(t.clones), plan.Clone(t.wanted)).Blockers) < len(t.Blockers)
}

// ReplanRunningJobs gives the running jobs the destinations and ranks that the trial
// chose for them, to make room for the new job.
func (t *Trial) ReplanRunningJobs() {
	for i, task := range t.booked {
		task.TakePlanOf(t.clones[i])
	}
}
