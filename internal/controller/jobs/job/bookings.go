package job

import (
	"cmp"
	"maps"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps the plan.Book in step with the tasks, and does what its schedule says. The book is
// made anew from the tasks every so often, so no booking can leak.

// holder returns the one task that may have room booked for the VM, or nil.
func (s *State) holder(vm string) *Task {
	if t := s.moving[vm]; t != nil {
		return t
	}
	return s.next(vm)
}

// booked returns the tasks that hold memory at a destination, or want to. The oldest job's come first.
func (s *State) booked(v *View) (tasks []*Task) {
	running := map[*Job]bool{}
	for _, j := range s.running {
		running[j] = true
		for _, t := range j.Tasks {
			if (t.Attempt != nil || !t.Over() && s.holder(t.VM.Name) == t) && s.needsRoom(t, v) {
				tasks = append(tasks, t)
			}
		}
	}
	ofJobs := len(tasks)
	for _, t := range s.moving { // any order
		if !running[t.Parent] && s.needsRoom(t, v) {
			tasks = append(tasks, t)
		}
	}
	slices.SortFunc(tasks[ofJobs:], func(a, b *Task) int { return cmp.Compare(a.VM.Name, b.VM.Name) })
	return tasks
}

// needsRoom reports whether memory has to be set aside for the task's VM at a destination. A VM
// that the view does not show is taken to be as the last turn saw it.
func (s *State) needsRoom(t *Task, v *View) bool {
	vm, exists := v.VMs[t.VM.Name]
	if !exists {
		vm, exists = s.view.VMs[t.VM.Name]
	}
	if _, restarting := v.Restarting[t.VM.Name]; restarting || !exists || vm.State == ferryv1.Lost || vm.Stopped || t.Attempt != nil && t.Attempt.Orphaned() {
		return false
	}
	// Once its move has settled, a VM counts at its destination by itself.
	atSource := vm.Host == t.From
	hostsKnown := v.Fleet[t.From] != nil && (t.To == "" || v.Fleet[t.To] != nil)
	return atSource && hostsKnown && !t.wasRebooted // no drain shuts a VM down twice
}

// rebook brings the book up to date with the turn's VMs, and forgets those that no job wants.
func (s *State) rebook(t turn) {
	size := len(t.view.Fleet) + len(t.view.VMs)
	if s.routine && len(s.running)+len(s.moving) > 0 && t.now.Sub(s.bookedAt) >= time.Duration(size)*bookLifetimePerEntry {
		s.mustRebook = true
	}
	for _, name := range t.vms {
		holder, tasks := s.holder(name), s.taskIndex()[name]
		if holder == nil && len(tasks) == 0 && !s.mayMoveWithoutTask(t.view.VMs[name]) {
			delete(t.view.VMs, name)
		}
		if s.mustRebook {
			continue
		}
		for _, task := range tasks {
			if task != holder {
				s.bookings.Remove(&task.Transfer)
			}
		}
		switch {
		case holder == nil:
		case !s.needsRoom(holder, t.view):
			s.bookings.Remove(&holder.Transfer)
		case !s.bookings.Update(&holder.Transfer):
			s.mustRebook = true
		}
	}
	s.renewBookings(t)
}

// renewBookings makes the book anew, if it is out of date.
func (s *State) renewBookings(t turn) {
	if s.mustRebook {
		s.health.ShowRates(t.view.Fleet, t.now)
		s.bookings, s.bookedAt = plan.NewBook(t.view.Fleet, Moves(s.booked(t.view))), t.now
		s.mustRebook = false
	}
}

// shareLinks starts moves and changes their shares of the links, as the schedule says.
func (s *State) shareLinks(t turn) {
	s.measureDelay(t)
	s.bookings.SetStorage(s.Storage.Rate(t.now), s.Storage.Promised() > 0)
	for _, grant := range s.bookings.Schedule(s.routine, s.throttle.review(s.bookings.OpenMoves, t.now)) {
		switch task := s.holder(grant.Transfer.VM.Name); {
		case task == nil || &task.Transfer != grant.Transfer:
			s.bookings.Remove(grant.Transfer)
		case task.Attempt == nil:
			s.startIfStillGood(task, grant, t)
			s.bookings.Update(grant.Transfer)
		default:
			if task.Attempt.ChangeShare(task.Share.Rate, grant.Share.Rate, t.now) {
				s.out.add(InstructSource{task.Attempt})
			}
			task.Share = grant.Share
		}
	}
}

// measureDelay keeps a moving average of the time from a move's first share until its answer is acted on.
func (s *State) measureDelay(t turn) {
	for _, name := range t.vms {
		if task := s.moving[name]; task != nil {
			if delay, known := task.Attempt.TakeDelay(t.now); known {
				s.delay += (min(delay, longestUsualDelay) - s.delay) / delaysAveraged
			}
		}
	}
	s.bookings.SetDelay(s.delay)
}

// startIfStillGood starts a task's move or restart, after reviewing the task once more. Its last
// review may be old, and another move of its group may have started in this same turn.
func (s *State) startIfStillGood(task *Task, grant plan.Grant, t turn) {
	s.reviewWaiting(task, t)
	switch {
	case task.Held || task.Over() || s.placer.holdsStarts(t.now):
	case task.Method() == ByRestart:
		s.beginRestart(task, t)
	case !s.awaitsProbe(task, grant.Path, t):
		s.startAttempt(task, grant, t.now)
		task.toHealth = t.view.Fleet[task.To].Health
	}
}

// arrivals returns the booked tasks that are bound for some hosts.
func (s *State) arrivals(hosts []string) (tasks []*Task) {
	for _, host := range hosts {
		for _, m := range s.bookings.Arrivals(host) {
			if t := s.holder(m.VM.Name); t != nil && t.To == host {
				tasks = append(tasks, t)
			}
		}
	}
	return tasks
}

// Reserved returns, by host, the memory that is set aside for moves. The view must be of Scope.
func (s *State) Reserved(v *View) map[string]fleet.Bytes {
	reserved := map[string]fleet.Bytes{}
	for _, t := range s.booked(v) {
		reserved[t.To] += t.VM.Memory
	}
	return reserved
}

// Room returns the view's fleet as it will be once every booked move has arrived and none
// has left. The view must be of Scope, and is changed.
func (s *State) Room(v *View, now time.Time) plan.Fleet {
	s.health.ShowHealth(v.Fleet, now)
	s.showHolds(v)
	for name, edit := range v.edits { // any order
		if edit.lifts { // until the store has that, the next leader would keep the hold
			v.Fleet[name].SetHolds(edit.recorded)
		}
	}
	for _, t := range s.booked(v) {
		if h := v.Fleet[t.To]; h != nil {
			groups := map[string]int{} // a copy, since the inventory shares the host's own
			maps.Copy(groups, h.Groups)
			groups[t.VM.Group]++
			h.Used += t.VM.Memory
			h.Groups = groups
			h.UsedVCPUs += t.VM.Guest.CPUs
		}
	}
	return v.Fleet
}
