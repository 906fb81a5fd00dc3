package job

import (
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file gives jobs, and the tasks that have not moved their VMs, their outcomes.
//
// "Aborted" says that the VM runs where it was, and so needs its host's word. No job ends with such a
// task until confirmAborts has asked for that. Without it the task is unknown, until ReviseUnknown
// corrects that.

// Result is the outcome of a job whose tasks are all over. A move that only made room counts against
// the job if its VM is known to be harmed, and not if its source has merely fallen silent.
func (j *Job) Result() Outcome {
	ended := map[TaskState]int{}
	for _, t := range j.Tasks {
		if isHarmed := t.State == TaskLost || t.State == TaskInDoubt; t.MakesRoom && !isHarmed {
			ended[TaskSkipped]++
		} else {
			ended[t.State]++
		}
	}
	moved := ended[TaskCommitted]
	wanted := len(j.Tasks) - ended[TaskSkipped]
	switch {
	case moved == wanted && j.IsDrain():
		return JobDrained
	case moved == wanted:
		return JobCommitted
	case moved > 0 || j.IsDrain():
		return JobPartial
	case ended[TaskLost] > 0: // "aborted" would say that the VM runs where it was
		return JobLost
	case ended[TaskInDoubt] > 0:
		return JobInDoubt
	case ended[TaskUnknown] > 0:
		return JobUnknown
	}
	return JobAborted
}

// finishIfItMayNotRun ends a task that is given up as lost or unknown, if by its source's last word
// "aborted" could be wrong. It reports whether it has.
func (s *State) finishIfItMayNotRun(t *Task) (finished bool) {
	vm, from := s.view.VMs[t.VM.Name], s.view.Fleet[t.From]
	switch {
	case !t.needsSourcesWord(vm):
		return false
	case vm.State == ferryv1.Lost:
		s.out.finish(t, TaskLost, vm.Host+" holds no copy of the VM")
	case from == nil || !from.CanSend():
		s.out.finishAt(t, sourceSilent)
	case vm.State == ferryv1.Unknown:
		s.out.finishAt(t, unconfirmed)
	default:
		return false
	}
	return true
}

// needsSourcesWord reports whether "aborted" would claim something of the VM that only its host can know.
func (t *Task) needsSourcesWord(vm VM) bool {
	if t.Parent.Ahead {
		return false // a preparation's outcome is about its copies
	}
	return vm.Host == t.From && vm.State != ferryv1.Stopped // or else something else has dealt with the VM since
}

// abort gives up a task that cannot go on.
func (s *State) abort(t *Task, reason string) {
	// A drain or a return may yet find that the VM has left, and judges it at its end.
	isJudgedNow := t.Parent.byHand() || t.Attempt != nil || t.Parent.Outcome != ""
	if !isJudgedNow || !s.finishIfItMayNotRun(t) {
		s.out.finish(t, TaskAborted, reason)
	}
}

// giveUp ends a task in the state that it seems to be in, which is checked if it is "aborted".
func (s *State) giveUp(t *Task, state TaskState, reason string) {
	if state == TaskAborted {
		s.abort(t, reason)
	} else {
		s.out.finish(t, state, reason)
	}
}

// confirmAborts asks the sources of a job's aborted tasks once more, and corrects the tasks by the
// answers. It reports whether the job may end. The turn must have been shown all of the job's VMs.
//
// A move's own report is not enough, since the move may have been aborted because its VM has crashed.
// The wait for an answer never outlasts the deadline. Any answer since the order was given then has to do.
func (s *State) confirmAborts(j *Job, now time.Time) (done bool) {
	if j.sourcesAskedAt.IsZero() {
		j.sourcesAskedAt = now
	}
	since, mayWait := j.sourcesAskedAt, now.Sub(j.sourcesAskedAt) < confirmTimeout
	isLate := !now.Before(j.Due)
	if isLate {
		since, mayWait = j.lastOrderedAt(), false
	}
	done = true
	for _, t := range j.Tasks {
		vm := s.view.VMs[t.VM.Name]
		if t.State != TaskAborted || !t.needsSourcesWord(vm) {
			continue
		}
		switch {
		case s.finishIfItMayNotRun(t):
		case !vm.HostAskedAt.Before(since) && (vm.RunsOnHost || ferryv1.Runs(vm.State) || isLate):
		case mayWait:
			s.out.add(PollHost{t.From})
			done = false
		default:
			s.out.finishAt(t, unconfirmed)
		}
	}
	return done
}

// lastOrderedAt is a time by this leader's clock, before which the job's order was given.
func (j *Job) lastOrderedAt() time.Time {
	if j.resumed.IsZero() {
		return j.Started
	}
	return time.Time{} // a leader believes no report from before its term
}

// AwaitsItsSource reports whether the task is unknown only because its source was silent, and has no attempt that could correct that.
func (t *Task) AwaitsItsSource() bool {
	return t.Attempt == nil && (t.milestone == sourceSilent || t.milestone == unconfirmed)
}

// ReviseUnknown corrects a task that AwaitsItsSource, once it is known what became of its VM.
func (s *State) ReviseUnknown(t *Task, vm VM) {
	switch stayed := vm.Host == t.From; {
	case vm.Stale:
		return
	case stayed && vm.State == ferryv1.Lost:
		s.out.finish(t, TaskLost, vm.Host+" holds no copy of the VM")
	case stayed && vm.State == ferryv1.Stopped:
		s.out.finish(t, TaskAborted, ShutDown)
	case !ferryv1.Runs(vm.State):
		return
	case stayed || vm.Move.From == t.From:
		s.out.finish(t, TaskAborted, t.From+" did not answer in time, and the VM kept running there")
	case vm.Move.ID == "" && !vm.Reclaimed:
		s.out.finish(t, TaskLost, "the VM has been booted afresh on "+vm.Host)
	default:
		return
	}
	s.reviseOutcome(t.Parent)
}
