package job

import (
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// This file keeps a drain from restarting a VM that could move live to a host which is only away. Whether the host
// went before the job's admission or after it, the VM waits for half the time that is left: the restarts need the rest.

// callsForRestart reports whether a blocker is of a kind that only stops a live move.
func callsForRestart(b plan.Blocker) bool { return b.Kind == plan.Policy || b.Kind == plan.Hypervisor }

// A liveOption is what an admission knew of a VM's live move, before it planned a restart for want of a silent host.
type liveOption struct {
	host         string
	profile      precopy.Profile
	needs        []byte
	incompatible map[string]string
}

// awaitAbsentHosts takes back the restarts that an admission has planned for want of a silent host, if there is
// time to wait. Having planned them shows that the job can finish without the host. A job that moves nothing keeps them.
func (a *Admission) awaitAbsentHosts(now time.Time) {
	j := a.draft
	left := j.AnswerBy().Sub(latest(j.Opens, now))
	for _, task := range j.Tasks {
		live, found := a.liveOptions[task]
		switch _, needs := task.graceWithin(left); {
		case !found || task.Over() || left < stuckAfter+2*needs:
		case j.Order.DryRun || j.Ahead:
			task.Stuck += fmt.Sprintf("; it first waits for %s, which does not answer, and could take it live", live.host)
		default:
			task.Cold, task.restartPlan = false, restartPlan{DiskCopy: task.DiskCopy}
			task.To, task.Needs, task.Incompatible = "", live.needs, live.incompatible
			task.SetProfile(live.profile)
			task.SetState(TaskQueued, fmt.Sprintf("the VM waits for %s, and is restarted if that host stays away", live.host))
		}
	}
}

// staysStuck reports whether the VM has waited long enough for a host to which it can move live.
func (t *Task) staysStuck(now time.Time) bool {
	return !t.stuckSince.IsZero() && t.Blocked() && now.Sub(t.stuckSince) > stuckAfter && (t.stuckForAll || t.hasWaitedEnough(t.stuckSince, now))
}

// hasWaitedEnough is for a VM that some trouble, which may pass, has kept from moving live since then.
func (t *Task) hasWaitedEnough(since, now time.Time) bool {
	waited, left := now.Sub(since), t.Parent.AnswerBy().Sub(now)
	_, needs := t.graceWithin(left)
	return waited > longestWaitToMoveLive || left < max(waited, 2*needs)
}

// headsForRestart reports whether the VM is being restarted, or is in one of the waits that end in a restart.
func (t *Task) headsForRestart() bool {
	waits := !t.stuckSince.IsZero() && t.Blocked() || t.Setbacks >= maxSetbacks
	return !t.Over() && (t.Reason == ferryv1.BeingRestarted || waits && t.mayRestart())
}

// findStuckForAll places the moves as if every host answered, and no path had failed.
func (p *Placement) findStuckForAll() map[string]bool {
	hosts, _ := p.view.AssumeAnswering(func(string) bool { return true })
	moves := plan.Clone(p.moves)
	for i, m := range moves {
		m.Barred = p.tasks[i].unsuitable
	}
	stuck := map[string]bool{}
	for _, b := range plan.Place(hosts, moves) {
		if callsForRestart(b) {
			stuck[b.Transfer.VM.Name] = true
		}
	}
	return stuck
}
