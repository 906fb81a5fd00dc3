package job

import (
	"fmt"
	"slices"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/fleet"
)

// AddVMsToDrain gives a drain or a preparation a task for each VM that is in its place now, however
// the VM came there. It leaves out those of which the place holds no copy, unless they are
// stopped. A stopped VM's task is skipped, and only tells the operator what becomes of the VM.
func (j *Job) AddVMsToDrain(v *View) {
	for _, vm := range fleet.InOrder(v.VMs) {
		if j.HasPlace() && j.Has(vm.Host) {
			j.addToDrain(vm)
		}
	}
}

// addToDrain is AddVMsToDrain for one VM in the job's place. It reports whether the task is new.
func (j *Job) addToDrain(vm VM) (added bool) {
	hasNoCopy := vm.Absent || vm.Stopped
	if j.Preparation.Ending != "" || hasNoCopy && !canReassign(vm) && !mustStayStopped(vm) {
		return false
	}
	if t := j.ByVM[vm.Name]; t != nil {
		givenUp := (t.State == TaskRefused || t.State == TaskAborted) && !t.MakesRoom
		t.MakesRoom = false
		if t.Over() && !givenUp && t.Attempt == nil && ferryv1.Runs(vm.State) {
			t.SetState(TaskQueued, "") // the VM has been recovered there, or was moved back
			t.To = ""
			t.Profiled = t.Profiled && t.VM == vm.Spec
			t.ClearBlocked()
		}
		return false
	}
	t := j.Add(vm.Spec, vm.Host)
	if canReassign(vm) {
		t.reach(toReassign)
	} else if mustStayStopped(vm) {
		t.SetState(TaskSkipped, staysStopped)
	} else if vm.PoweredOff {
		t.SetState(TaskSkipped, poweredOffReason(vm.Host))
	}
	return true
}

// skipVMsThatHaveLeft keeps a drain from ending partial for a VM that it gave up, and that has
// since been deleted, stopped, or moved by another job, or whose host has been fenced.
func (s *State) skipVMsThatHaveLeft(j *Job, v *View) {
	for _, t := range j.Tasks {
		vm, exists := v.VMs[t.VM.Name]
		givenUp := (t.State == TaskRefused || t.State == TaskAborted) && !t.MakesRoom
		left := exists && !vm.Stale && (vm.Stopped || !j.Has(vm.Host)) || !exists && len(v.Unsure) == 0
		if givenUp && left && t.Attempt == nil {
			s.out.finish(t, TaskSkipped, "the VM no longer runs there")
		} else if givenUp && vm.PoweredOff && t.Attempt == nil {
			s.out.finish(t, TaskSkipped, poweredOffReason(vm.Host))
		}
	}
}

// diedWithItsSource reports whether a drain's host was fenced in the middle of the task's move, and the VM had not
// left. The ledger has that move open until the VM is evacuated, which is no more the drain's work than for the host's other VMs.
func (t *Task) diedWithItsSource(vm VM, outcome attempt.Outcome) bool {
	stayed := outcome.State == ferryv1.Aborted || outcome.State == ferryv1.Unknown && t.Attempt.Orphaned()
	return vm.HostIsFenced && vm.Host == t.From && t.Parent.IsDrain() && t.Parent.Has(t.From) && stayed
}

func poweredOffReason(host string) string {
	return fmt.Sprintf("%s is fenced; `ferry host evacuate %[1]s --fenced` boots its VMs on other hosts", host)
}

// placesToSurvey are those that a drain should search now. Each of their hosts has to read its
// whole table of routes for that, so a big drain does it only as it nears its end, and not while
// it gets under way or its leader changes.
func (j *Job) placesToSurvey(now time.Time) []string {
	if !j.IsDrain() || len(j.Tasks) > surveyAtOnceUpTo && j.Expected.Sub(now) >= surveyLead && j.hasWorkLeft() {
		return nil
	}
	return j.unsurveyed()
}

func (j *Job) unsurveyed() []string {
	return slices.DeleteFunc(j.Places(), func(place string) bool { return j.surveyed[place] })
}

// NoteSurvey takes in the result of a Survey, and whether the view will show all that it found.
func (j *Job) NoteSurvey(place string, unaccounted []*ferryv1.Blocker, inSync bool) {
	if j.surveyed == nil {
		j.surveyed, j.unaccounted = map[string]bool{}, map[string]*ferryv1.Blocker{}
	}
	j.surveyed[place] = len(unaccounted) == 0 && inSync
	if delete(j.unaccounted, place); len(unaccounted) > 0 {
		j.unaccounted[place] = unaccounted[0]
	}
}

// findHoldup is for a drain whose tasks are all over. It says why the drain's place
// may still not be empty and cordoned, or returns nil.
func (s *State) findHoldup(j *Job, v *View) *ferryv1.Blocker {
	holdup := func(format string, args ...any) *ferryv1.Blocker {
		return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: fmt.Sprintf(format, args...)}
	}
	unsurveyed := j.unsurveyed()
	for _, place := range unsurveyed {
		if blocker := j.unaccounted[place]; blocker != nil {
			return blocker
		}
	}
	for host, blocker := range fleet.InOrder(v.Unsure) {
		if j.Has(host) {
			return blocker
		}
	}
	for _, t := range s.arrivals(j.hosts) {
		if !t.Blocked() {
			return holdup("%s is on its way to %s", t.VM.Name, t.To)
		}
	}
	for _, t := range j.Tasks {
		if t.Attempt != nil && t.State == TaskCommitted && s.needsRoom(t, v) {
			return holdup("%s", t.UnsettledReason())
		}
	}
	switch {
	case len(unsurveyed) > 0:
		return holdup("the hosts of %s have not yet said which VMs they run", strings.Join(unsurveyed, ", "))
	case slices.ContainsFunc(j.hosts, v.isOpen):
		return holdup("the store has not yet recorded that %s is cordoned", strings.Join(j.Places(), ", "))
	}
	return nil
}
