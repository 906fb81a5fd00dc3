package job

import (
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A drain or a return may move other VMs to make room for its own VMs. Each such VM gets an extra
// task, at admission or when a fault has spoilt the plan. If an extra task fails or is no longer
// needed, it is skipped, and the planner looks for other room.

// allowExtraMoves lets the planner make room for the drains and returns among some tasks, given copies of their moves.
func allowExtraMoves(tasks []*Task, clones []*plan.Transfer, now time.Time) {
	for i, t := range tasks {
		j, planned := t.Parent, clones[i].Job
		if planned.Bystanders == nil && !j.byHand() && !j.Ahead && !t.Over() {
			planned.Bystanders, planned.Exclusions = j.bystanders(now), j.exclusions()
		}
	}
}

// bystanders says what the job knows of the VMs that it has tasks for.
func (j *Job) bystanders(now time.Time) plan.Bystanders {
	known := plan.Bystanders{}
	for _, t := range j.Tasks {
		known[t.VM.Name] = nil
		if t.MakesRoom && t.State == TaskSkipped && t.Attempt == nil && !now.Before(t.NotBefore) {
			if t.Profiled {
				known[t.VM.Name] = new(t.Transfer)
				known[t.VM.Name].Barred = t.unsuitable()
				known[t.VM.Name].Unplace()
			} else {
				delete(known, t.VM.Name)
			}
		}
	}
	return known
}

// addExtra gives the job an extra task for a VM on that host, or revives the one that it had.
func (j *Job) addExtra(vm fleet.Spec, from string) *Task {
	t := j.ByVM[vm.Name]
	if t == nil {
		t = j.Add(vm, from)
	}
	t.From, t.Origin, t.Within, t.MakesRoom, j.HasExtraMoves = from, from, "", true, true
	t.ClearBlocked()
	t.SetState(TaskQueued, "")
	return t
}

// addPlannedExtra is addExtra for a move that the planner has added.
func (j *Job) addPlannedExtra(m *plan.Transfer) *Task {
	t := j.addExtra(m.VM, m.From)
	t.Transfer = *m
	t.Job = &j.Job
	return t
}

// addExtras gives running jobs the extra moves of a placement. Each job is saved once.
func (s *State) addExtras(moves []*plan.Transfer, jobs map[*plan.Job]*Job) {
	saved := map[*Job]bool{}
	for _, m := range moves {
		j := jobs[m.Job]
		if !slices.Contains(s.running, j) || s.holder(m.VM.Name) != nil {
			continue
		}
		if !saved[j] {
			saved[j] = true
			s.out.add(SaveJob{j})
		}
		s.out.add(SaveTask{j.addPlannedExtra(m)})
		s.Touch(m.VM.Name)
	}
	if len(saved) > 0 {
		s.tasks = nil
	}
}

// AddPreparedExtras gives a draft the extra tasks of the preparations whose copies it will take over.
func (s *State) AddPreparedExtras(draft *Job) {
	for _, j := range s.running {
		if !j.Ahead || !j.HasExtraMoves || !draft.covers(j) {
			continue
		}
		for _, t := range j.Tasks {
			if t.MakesRoom && !t.Over() && draft.ByVM[t.VM.Name] == nil {
				draft.addExtra(t.VM, t.From)
			}
		}
	}
}

// canMakeRoom reports whether a draft's extra task is for a VM that could move at once.
func (s *State) canMakeRoom(t *Task, vm VM) bool {
	_, unmovable := findUnmovable(t, vm)
	holder := s.holder(vm.Name)
	isFree := holder == nil && !vm.Move.UnderWay() || holder != nil && holder.Parent.Ahead
	pauseFits := 2*vm.Policy.MaxSilence < t.Parent.Order.WindowLength()
	return t.Profiled && t.hold == nil && !unmovable && isFree && pauseFits && vm.Host == t.From && ferryv1.Runs(vm.State) && !vm.Stale && vm.MayRunOn == "" && s.whyGroupWaits(t) == ""
}

// forgetExtras takes from a draft the extra tasks that match.
func (j *Job) forgetExtras(matches func(*Task) bool) {
	j.HasExtraMoves = false
	j.Tasks = slices.DeleteFunc(j.Tasks, func(t *Task) bool {
		if t.MakesRoom && matches(t) {
			delete(j.ByVM, t.VM.Name)
			return true
		}
		j.HasExtraMoves = j.HasExtraMoves || t.MakesRoom
		return false
	})
}

// reviewExtra skips an extra task that has failed, or whose VM another job wants. The VM is then left alone for a while.
func (s *State) reviewExtra(t *Task, now time.Time) {
	if !t.MakesRoom || t.Attempt != nil || t.Parent.Ahead {
		return
	}
	hasFailed := t.State == TaskAborted || t.State == TaskLost && len(t.attempts) == 0
	if hasFailed || !t.Over() && (t.Failures >= maxExtraFailures || s.next(t.VM.Name) != t) {
		t.Failures, t.NotBefore = 0, now.Add(extraRest)
		s.skipExtra(t)
		s.PlaceAgain()
	}
}

func (s *State) skipExtra(t *Task) {
	t.Unplace()
	s.out.finish(t, TaskSkipped, "")
	s.Touch(t.VM.Name)
}

// endExtras skips or cancels the extra tasks of a job whose other tasks are all over. It reports
// whether the extra tasks are over too.
func (s *State) endExtras(j *Job) (over bool) {
	over = true
	for _, t := range j.Tasks {
		switch {
		case t.Over():
		case t.Attempt == nil:
			s.skipExtra(t)
		default:
			s.out.cancel(t.Attempt, "the room on "+t.From+" is no longer needed")
			over = false
		}
	}
	return over
}
