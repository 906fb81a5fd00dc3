package job

import (
	"cmp"
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// This file has a drain restart a VM that cannot move live, if the VM's policy or the order allows that.
//
// Such a task is planned and scheduled as a move that sends nothing. When its turn comes, package power
// takes over its booking, stores a goal, and sees the restart through even if the job or its leader ends.

// All of these are guesses.
const (
	// A guest has ferryv1.DefaultGrace to shut down, or what the window leaves, but at least minGrace.
	// The window must then have bootTime left. A stand-in needs standInTime for each.
	minGrace    = 20 * time.Second
	bootTime    = 5 * time.Second
	standInTime = 500 * time.Millisecond

	// A VM that was planned to move live is stuck once maxSetbacks of its moves have failed to converge,
	// or once no host has been fast enough and able to run it for stuckAfter.
	maxSetbacks = 3
	stuckAfter  = 10 * time.Second

	// longestWaitToMoveLive outlasts the reboot of a host.
	longestWaitToMoveLive = 10 * time.Minute
)

// Restart shuts a VM down, and boots it on another host. Call State.NoteRestart when that has ended. From the
// next turn until then, the view must have the VM as Restarting.
type Restart struct {
	Task     *Task
	VM       fleet.VM
	To       string
	Avoid    []string // if To fails, any host will do but these
	Grace    time.Duration
	Within   time.Duration // the shutdown must begin so soon, or not at all
	Job, Why string
	ByPolicy bool // the VM's policy allows it, and not the order
}

func (Restart) action() {}

// A restartPlan is the part of a Task whose method is ByRestart.
type restartPlan struct {
	Stuck string // why the VM cannot move live

	// See restartdisks.go.
	DiskSize          DiskSize
	measuredFor       string // the destination to which DiskSize applies; until then it is the admission's guess
	unmeasuredBecause string
	waitedForDisks    bool // at its last review, as a live move may do too

	awaited *liveOption // holds the restart, unless it is nil

	wasRestarting bool // by this leader or the last
	wasRebooted   bool // this leader has had it shut down
	forLimits     bool // this leader has planned it because no move would keep the VM's limits

	faultySince time.Time // of its latest setbacks, if they were not for how the VM writes
	stuckSince  time.Time // zero unless the latest placement has found every host too slow for the VM, or unable to run it
	stuckForAll bool      // and so would those be that are failing now
}

func (t *Task) restartIsAllowed() bool {
	wish := t.Parent.Order.GetIfStuck()
	return wish == ferryv1.IfStuckRestart || wish == "" && t.VM.Policy.RestartIfStuck
}

func (t *Task) mayRestart() bool {
	return t.restartIsAllowed() && t.Method() != ByRestart && t.Parent.HasPlace() && t.Parent.Has(t.From) && t.VM.Hypervisor.Abilities().Moves()
}

// reconsiderRestart takes back a planned restart that the VM's policy no longer allows, or may no longer
// call for. The VM then moves live if it can.
func (s *State) reconsiderRestart(task *Task, vm VM, before fleet.Policy) {
	loosened := task.VM.Policy.MaxSilence > before.MaxSilence || task.VM.Policy.MaxSlowdown > before.MaxSlowdown
	switch {
	case task.Method() != ByRestart || task.restartIsAllowed() && !(loosened && task.forLimits):
		return
	case vm.MissedWrite:
		s.out.finish(task, TaskAborted, task.Stuck)
	}
	task.Cold, task.restartPlan, task.Profiled = false, restartPlan{}, false
	task.To, task.Needs, task.Incompatible = "", nil, nil
	task.SetProfile(task.Profile())
	task.MarkChanged()
	s.mustRebook = true
	s.PlaceAgain()
}

func (t *Task) planRestart(why string) {
	t.Cold, t.Stuck, t.Profiled = true, why, true
	t.Pinned, t.Needs, t.Incompatible, t.lastObstacle = "", nil, nil, ""
	t.Failures, t.Setbacks, t.NeedsWholePath, t.NotBefore = 0, 0, false, time.Time{}
	t.SetProfile(t.Profile())
	t.MarkChanged()
}

// planRestarts plans a restart for each blocked VM that cannot move live and may be restarted. It
// returns those VMs' tasks. Call it only when a new profile could not remove the trial's blockers.
func (a *Admission) planRestarts(t *Trial) (stuck []*Task) {
	for _, b := range t.Blockers {
		if b.Transfer == nil || !callsForRestart(b) && !b.SlowHostHasRoom() {
			continue
		}
		if task := a.draft.ByVM[b.Transfer.VM.Name]; task != nil && task.mayRestart() && canShutDown(t.view.VMs[task.VM.Name]) {
			task.forLimits = b.Kind != plan.Hypervisor && task.Pinned == "" && !t.view.VMs[task.VM.Name].MissedWrite
			if host := t.ifAllAnswered[task.VM.Name]; host != "" && t.view.Fleet[host].Silent {
				a.liveOptions[task] = newLiveOption(task, host, t.view.Fleet)
			}
			task.planRestart(cmp.Or(task.Pinned, b.Reason))
			stuck = append(stuck, task)
		}
	}
	return stuck
}

// canShutDown reports whether the guest can shut down cleanly. A paused guest cannot, and would
// lose what it has yet to write.
func canShutDown(vm VM) bool { return vm.State != ferryv1.Suspended && vm.State != ferryv1.DiskError }

// graceWithin returns how long the task's guest may take to shut down, and the least time that its restart needs.
// A busy host is slow to boot, so the boot gets half of what the window has to spare, up to thrice its time in all.
func (t *Task) graceWithin(left time.Duration, hosts plan.Fleet) (grace, needs time.Duration) {
	least, boot, after := minGrace, bootTime, bootTime+t.diskCopy(hosts).Time()
	if !t.VM.Hypervisor.Abilities().Machine {
		least, boot, after = standInTime, 0, standInTime
	}
	spare := max(left-least-after, 0)
	return min(ferryv1.DefaultGrace, left-after-min(spare/2, 2*boot)), least + after
}

// restartsOutsideWindow has a blocker for each restart that the window is too short for.
func (t *Trial) restartsOutsideWindow() (blockers []plan.Blocker) {
	j := t.draft
	left := j.AnswerBy().Sub(latest(j.Opens, t.at))
	for _, task := range j.Tasks {
		if _, needs := task.graceWithin(left, t.view.Fleet); task.Method() == ByRestart && task.To != "" && needs > left && (!j.Ahead || j.Scheduled()) {
			blockers = append(blockers, plan.Blocker{
				Kind: shortWindow, Transfer: &task.Transfer, Detail: task.Stuck, Cure: task.cureForShortWindow(),
				Reason: fmt.Sprintf("%s cannot move live, and its restart needs %v, while the window has only %v", task.VM.Name, needs.Round(time.Second), left.Round(100*time.Millisecond)),
			})
		}
	}
	return blockers
}

func (t *Task) cureForShortWindow() string {
	if t.copiesDisks() && t.Parent.Limit > 0 {
		return "raise --deadline or --bandwidth"
	}
	return "raise --deadline"
}

// restartIfStuck plans a restart for a task if its VM has turned out unable to move live, and may
// be restarted.
func (s *State) restartIfStuck(task *Task, vm VM, t turn) {
	s.reviewWaitForHosts(task, t)
	var why string
	switch {
	case !task.mayRestart():
	case vm.MissedWrite:
		why = vm.Name + " " + trace.Untrackable
	case task.Parent.Ahead:
	case task.Setbacks >= maxSetbacks && (task.faultySince.IsZero() || task.hasWaitedEnough(task.faultySince, t.now, t.view.Fleet)):
		why, task.forLimits = cmp.Or(task.LastFailure, doesNotConverge), true
	case task.staysStuck(t.now, t.view.Fleet):
		why, task.forLimits = task.Reason, true
	default:
		why = task.whyNoHostIsLeft(t.view)
	}
	if why != "" {
		s.switchToRestart(task, why)
	}
}

// isHeldBack reports whether an operator has paused the job, or lowered its cap since the order. That
// may be for a moment, and is no reason to restart a VM.
func (j *Job) isHeldBack() bool {
	ordered := fleet.Rate(j.Order.GetBandwidth())
	return j.Paused || j.Limit != 0 && (ordered == 0 || j.Limit < ordered)
}

const doesNotConverge = "its moves do not converge"

// restartAsLastResort plans a restart for a VM whose moves have failed to converge, once no time is
// left for another. It reports whether it has.
func (s *State) restartAsLastResort(task *Task, now time.Time) bool {
	left := task.Parent.AnswerBy().Sub(now)
	if _, needs := task.graceWithin(left, s.view.Fleet); !task.mayRestart() || task.Setbacks == 0 || task.Parent.isHeldBack() || needs > left {
		return false
	}
	task.forLimits = true
	s.switchToRestart(task, cmp.Or(task.LastFailure, doesNotConverge))
	return true
}

func (s *State) switchToRestart(task *Task, why string) {
	task.planRestart(why)
	s.mustRebook = true
	s.PlaceAgain()
}

// restartIsInTheWay keeps two VMs of a spread group from being silent at once, if either is restarted.
// It also holds a restart that awaits a host.
func (s *State) restartIsInTheWay(task *Task) bool {
	if task.awaited != nil {
		return true
	}
	if !task.VM.MustSpread() || task.Parent.Ahead {
		return false
	}
	for _, group := range s.view.Restarting { // any order
		if group == task.VM.Group {
			return true
		}
	}
	for _, group := range s.view.Booting { // any order
		if task.Method() == ByRestart && group == task.VM.Group {
			return true
		}
	}
	for name := range s.spreading[task.VM.Group] { // any order
		if other := s.moving[name]; task.Method() == ByRestart && !other.Parent.Ahead && !other.Attempt.Orphaned() {
			return true
		}
	}
	return false
}

func (s *State) beginRestart(task *Task, t turn) {
	j, vm := task.Parent, t.view.VMs[task.VM.Name]
	left := j.AnswerBy().Sub(t.now)
	switch grace, needs := task.graceWithin(left, t.view.Fleet); {
	case needs > left:
		s.out.finish(task, TaskAborted, "too little of the window is left to restart the VM: "+task.Stuck)
	case !canShutDown(vm):
		s.out.finish(task, TaskAborted, fmt.Sprintf("the VM cannot shut down while it is %s: %s", vm.State, task.Stuck))
	default:
		t.view.Restarting[vm.Name] = vm.Group
		s.followRestart(task, vm, t)
		// A guest gets its least grace, and half of what the other restarts leave to spare.
		if others := s.timeForOthers(task, t); others > 0 {
			grace = min(grace, minGrace+max(left-needs-others, 0)/2)
		}
		diskCopy := task.diskCopy(t.view.Fleet)
		if task.copiesDisks() {
			s.Copies.Reserve(diskCopy)
		}
		s.out.add(Restart{task, vm.VM, task.To, j.excluded, grace, left - grace - diskCopy.Time(), j.ID(), task.Stuck, j.Order.GetIfStuck() == ""})
		s.out.add(SaveJob{j})
	}
	task.Held = true
}

// followRestart updates a task whose VM is being restarted, or has been restarted. It reports
// whether it has dealt with the task.
func (s *State) followRestart(task *Task, vm VM, t turn) bool {
	_, restarting := t.view.Restarting[vm.Name]
	hasLeft := task.Method() == ByRestart && vm.Name != "" && !vm.Stale && !task.Parent.Has(vm.Host) && vm.Move.ID == ""
	switch {
	case task.Parent.Ahead || !task.Parent.HasPlace() || task.MakesRoom:
		return restarting
	case restarting:
		task.Cold, task.wasRestarting = true, true
		task.ClearBlocked()
		task.reach(beingRestarted)
	case task.wasRestarting && vm.State == ferryv1.Stopped:
		s.out.finish(task, TaskLost, cmp.Or(task.LastFailure, "the VM was shut down for its restart, and has not been started again; see `ferry events`, and run `ferry vm start`"))
	case task.wasRebooted && !hasLeft && ferryv1.Runs(vm.State): // no drain shuts a VM down twice
		s.out.finish(task, TaskAborted, task.LastFailure)
	case hasLeft && ferryv1.Runs(vm.State):
		task.To = vm.Host
		s.out.finishAt(task, restarted)
	case hasLeft && vm.State == ferryv1.Unknown:
		s.failIfStuck(task, TaskUnknown, vm.Host+" has not said that it has booted the VM", t)
	default:
		return false
	}
	if !task.Over() && t.now.After(task.Parent.Cutoff()) {
		s.out.finish(task, TaskUnknown, task.Reason)
	}
	return true
}

// NoteRestart records the end of a Restart. failure is empty if the VM was booted, on any host.
func (s *State) NoteRestart(r Restart, failure string, wasShutDown bool, now time.Time) {
	task := r.Task
	s.Touch(r.VM.Name)
	s.Copies.Release(r.VM.Name)
	if task.LastFailure, task.wasRestarting, task.wasRebooted = failure, wasShutDown, wasShutDown; task.Over() || wasShutDown {
		return
	}
	task.SetState(TaskQueued, failure)
	task.To = ""
	s.PlaceAgain()
	if task.Failures++; task.Failures >= maxFailures {
		task.Failures = 0
		task.ruleOut(r.To, trace.Report{Reason: failure})
	}
	task.NotBefore = now.Add(retryDelay(task))
}
