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

// This file keeps a drain from restarting a VM that could move live to a host which is only away. Whether the host
// went before the job's admission or after it, the VM waits for half the time that is left: the restarts need the rest.

// callsForRestart reports whether a blocker is of a kind that only stops a live move.
func callsForRestart(b plan.Blocker) bool { return b.Kind == plan.Policy || b.Kind == plan.Hypervisor }

// A liveOption is what an admission knew of a VM's live move, before it planned a restart for want of a silent host.
type liveOption struct {
	hosts        []string // the silent host that the plan would use, and then others that are as fast
	profile      precopy.Profile
	needs        []byte
	incompatible map[string]string

	since time.Time // when the wait began
	stuck string    // the task's Stuck, for when the wait is over
}

func newLiveOption(task *Task, host string, hosts plan.Fleet) liveOption {
	live := liveOption{hosts: []string{host}, profile: task.Profile(), needs: task.Needs, incompatible: task.Incompatible}
	for name, h := range fleet.InOrder(hosts) {
		if h.Silent && !h.Cordoned && !h.Down && h.CopyLink() >= hosts[host].CopyLink() && task.Barred[name] == "" && name != host && name != task.From {
			live.hosts = append(live.hosts, name)
		}
	}
	return live
}

// awaitAbsentHosts holds the restarts that an admission has planned for want of a silent host, if there is time to
// wait. They keep their room. The job's record shows them as live moves, so that the next leader waits too.
func (a *Admission) awaitAbsentHosts(hosts plan.Fleet, now time.Time) {
	j := a.draft
	left := j.AnswerBy().Sub(latest(j.Opens, now))
	for _, task := range j.Tasks {
		live, found := a.liveOptions[task]
		switch {
		case !found || task.Over() || left < stuckAfter+2*task.timeForRestarts(hosts):
		case j.Order.DryRun || j.Ahead:
			task.Stuck += fmt.Sprintf("; it first waits for %s, which does not answer, and could take it live", live.hosts[0])
		default:
			live.since, live.stuck = now, task.Stuck
			task.awaited, task.Stuck = &live, ""
			task.SetState(TaskQueued, fmt.Sprintf("the VM waits for %s, and is restarted if that host stays away", live.hosts[0]))
		}
	}
}

// reviewWaitForHosts turns a held restart into a live move once one of its hosts is back, or lets it begin in the end.
func (s *State) reviewWaitForHosts(task *Task, t turn) {
	isBack := func(host string) bool { return t.view.Fleet[host] != nil && t.view.Fleet[host].Open() }
	mayComeBack := func(host string) bool { return t.view.Fleet.MayGoTo(&task.Transfer, host) }
	switch live := task.awaited; {
	case live == nil:
		return
	case slices.ContainsFunc(live.hosts, isBack):
		task.Cold, task.restartPlan = false, restartPlan{DiskSize: task.DiskSize, stuckSince: live.since}
		task.To, task.Needs, task.Incompatible = "", live.needs, live.incompatible
		task.SetProfile(live.profile)
		s.mustRebook = true
		s.PlaceAgain()
	case task.hasWaitedEnough(live.since, t.now, t.view.Fleet) || !slices.ContainsFunc(live.hosts, mayComeBack):
		task.awaited, task.Stuck = nil, live.stuck
	default:
		return
	}
	task.SetState(TaskQueued, "")
}

// staysStuck reports whether the VM has waited long enough for a host to which it can move live.
func (t *Task) staysStuck(now time.Time, hosts plan.Fleet) bool {
	return !t.stuckSince.IsZero() && t.Blocked() && now.Sub(t.stuckSince) > stuckAfter && (t.stuckForAll || t.hasWaitedEnough(t.stuckSince, now, hosts))
}

// hasWaitedEnough is for a VM that some trouble, which may pass, has kept from moving live since then.
func (t *Task) hasWaitedEnough(since, now time.Time, hosts plan.Fleet) bool {
	waited, left := now.Sub(since), t.Parent.AnswerBy().Sub(now)
	return waited > longestWaitToMoveLive || left < max(waited, 2*t.timeForRestarts(hosts))
}

// timeForRestarts is what a wait must leave for the VM's restart, and for those of its spread group, which take turns.
func (t *Task) timeForRestarts(hosts plan.Fleet) time.Duration {
	_, needs := t.graceWithin(0, hosts)
	if !t.VM.MustSpread() {
		return needs
	}
	for _, other := range t.Parent.Tasks {
		if other == t || other.VM.Group != t.VM.Group || other.Over() {
			continue
		}
		_, turn := other.graceWithin(0, hosts)
		if other.VM.Hypervisor.Abilities().Machine {
			turn += ferryv1.DefaultGrace - minGrace + fleet.LongestBoot
		}
		needs += turn
	}
	return needs
}

// headsForRestart reports whether the VM is being restarted, or is in one of the waits that end in a restart.
func (t *Task) headsForRestart() bool {
	waits := !t.stuckSince.IsZero() && t.Blocked() || t.Setbacks >= maxSetbacks
	return !t.Over() && (t.milestone == beingRestarted || t.waitedForDisks || t.awaited != nil || waits && t.mayRestart())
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
