package job

import (
	"cmp"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file has what is particular to preparations: see Preparation.

// takeOverCopies passes each attempt of a preparation to the job that now has the best claim on
// its VM. An attempt that such a job cannot use is cancelled by reviewAttempts.
func (s *State) takeOverCopies(t turn) {
	var changed []*Job
	for _, name := range t.vms {
		task, earlier := s.next(name), s.moving[name]
		if task == nil || !task.CanTakeOver(earlier, t.view) {
			continue
		}
		s.forgetSpreading(earlier)
		task.TakeOver(earlier, t.now)
		if vm, exists := t.view.VMs[name]; exists { // a task from an earlier leader's record has little of the VM's spec
			task.SetVM(task.Parent.specOf(vm.Spec))
		}
		s.moving[name] = task
		s.out.add(TakeOverMove{task, task.Attempt})
		s.out.add(InstructSource{task.Attempt})
		for _, j := range []*Job{earlier.Parent, task.Parent} {
			if j.ID() != "" && !slices.Contains(changed, j) {
				changed = append(changed, j)
			}
		}
	}
	for _, j := range changed {
		s.out.add(SaveJob{j})
	}
}

// reviewPreparations answers the preparations that are ready or due, and winds up those that are
// no longer wanted.
func (s *State) reviewPreparations(t turn) {
	for i, j := range s.running {
		if !j.Ahead {
			continue
		}
		if ending, reason := endingOf(j, s.running, i, t); ending != "" {
			s.windUp(j, ending, reason)
		} else if s.routine || j.isShown {
			s.answerIfDue(j, t.now)
		}
	}
}

// endingOf says how the i-th running job, a preparation, is to end. The outcome is empty if the
// job goes on.
func endingOf(j *Job, running []*Job, i int, t turn) (outcome Outcome, reason string) {
	if cancellation := j.Cancellation(); cancellation != nil {
		return JobCancelled, ferryv1.Cancelled + " by " + cancellation.User
	}
	for k, other := range running {
		// A schedule ends only when an order names it, or says that it is for now.
		replaces := !j.Scheduled() && (!other.Ahead || k > i)
		if replaces && other.covers(j) && other.Cancellation() == nil {
			return JobTakenOver, ""
		}
	}
	switch {
	case j.Preparation.Ending == JobTakenOver:
		return JobTakenOver, ""
	case j.Preparation.Ending != "" || !t.now.After(j.Preparation.Expires.Add(j.reprieve)):
	case j.drainsNow(t.now):
		return JobPartial, "the window ended before the drain could begin"
	case j.Scheduled():
		return JobExpired, "the window ended before the moves could begin"
	default:
		return JobExpired, "the preparation has expired"
	}
	return j.Preparation.Ending, "the job has ended"
}

// windUp ends a preparation's tasks, and frees the copies that no other job has taken over.
func (s *State) windUp(j *Job, outcome Outcome, reason string) {
	s.mustRebook = s.mustRebook || j.Preparation.Ending == ""
	j.Preparation.Ending = outcome
	for _, task := range j.Tasks {
		switch {
		case task.Over():
		case task.Attempt != nil:
			s.out.cancel(task.Attempt, cmp.Or(reason, "the job that took over the preparation has no use for this copy"))
			if task.Attempt.SourceIsDone() {
				task.SetState(TaskAborted, task.Attempt.CancelReason()) // a source that is gone must not keep the job from ending
			}
		case outcome == JobTakenOver:
			task.SetState(TaskTakenOver, "")
		default:
			task.SetState(TaskAborted, reason)
		}
	}
}

// answerIfDue counts a preparation's copies, and gives the job its outcome once every VM has one
// or the deadline has come. A schedule has no outcome until its moves have.
func (s *State) answerIfDue(j *Job, now time.Time) {
	p := &j.Preparation
	var copies, awaited, leftOut int
	for _, task := range j.Tasks {
		// The copy may belong to a later preparation, of a part of the place.
		switch holder := s.moving[task.VM.Name]; {
		case task.State == TaskCommitted || task.State == TaskLost || task.State == TaskSkipped: // the VM is no longer there
		case task.Over():
			leftOut++
		case task.OnlyHoldsRoom():
		case holder != nil && holder.Prepared() && holder.Attempt.CancelReason() == "" && !holder.Attempt.SourceIsDone():
			copies++
		default:
			awaited++
		}
	}
	p.Copies = copies
	changed := awaited == 0 && p.Ready.IsZero()
	if changed {
		p.Ready = now
		s.out.add(ForecastNow{})
	}

	// The answer says what a drain would take, so it waits for a forecast that counts every copy.
	due := !p.Ready.IsZero() && (copies == 0 || p.ForecastSinceReady()) || now.After(j.AnswerBy().Add(j.reprieve))
	if due && p.Answered.IsZero() && !j.Scheduled() {
		p.Answered = now
		changed = true
	}
	if !p.Answered.IsZero() {
		// The answer stays true: it falls back to partial while a lost copy is made again.
		p.Answer = JobPartial
		if awaited+leftOut == 0 {
			p.Answer = JobPrepared
		}
	}
	if changed {
		s.out.add(SaveJob{j})
	}
}

// lostCopyReason says why a copy that is made ahead is taken to be lost, and is empty if it is not. Its
// source is patient, and so is slow to notice that its destination has lost power.
func lostCopyReason(task *Task, t turn) string {
	patience := min(max(task.Cost().Path.Time(task.VM.Memory), minIdleCopyPatience), maxIdleCopyPatience)
	if !task.Parent.Ahead {
		patience = neededCopyPatience
	}
	if since, silent := t.view.SilentSince[task.To]; silent && t.now.Sub(since) > patience && task.Attempt.Progress.Rate == 0 {
		return task.To + " does not answer"
	}
	return ""
}

// mustNotCopyAhead reports whether the task is a preparation's, and has to wait.
func (s *State) mustNotCopyAhead(task *Task, now time.Time) bool {
	p := task.Parent.Preparation
	return task.Parent.Ahead && (now.Before(p.Begins) || p.Ending != "" || s.unprepared[task.VM.Name] > 0 || task.OnlyHoldsRoom())
}

// Unprepare cancels the move that copies a VM ahead, if there is one, and lets no other begin
// until PrepareAgain has been called as often.
func (s *State) Unprepare(vm, reason string) {
	s.unprepared[vm]++
	if s.IsCopyingAhead(vm) {
		s.out.cancel(s.moving[vm].Attempt, reason)
	}
}

// PrepareAgain undoes one call of Unprepare.
func (s *State) PrepareAgain(vm string) {
	s.Touch(vm)
	s.unprepared[vm]--
	if s.unprepared[vm] == 0 {
		delete(s.unprepared, vm)
	}
}

// IsCopyingAhead reports whether a preparation has an open move of the VM.
func (s *State) IsCopyingAhead(vm string) bool {
	return s.moving[vm] != nil && s.moving[vm].Parent.Ahead
}

// CopyingAhead returns the preparations' tasks that have an open move.
func (s *State) CopyingAhead() (tasks []*Task) {
	for _, task := range fleet.InOrder(s.moving) {
		if task.Parent.Ahead {
			tasks = append(tasks, task)
		}
	}
	return tasks
}
