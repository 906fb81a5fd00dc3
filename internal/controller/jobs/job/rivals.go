package job

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A schedule reserves nothing until it begins to copy. Schedules whose windows overlap will
// need their room together all the same, so each is planned beside the moves of its rivals.

// rivals returns the waiting schedules for which a scheduled draft has to leave room. A new
// order gives way to all that were accepted before it. Among those, the first to open gets the room.
func (s *State) rivals(draft *Job) (rivals []*Job) {
	for _, other := range s.waiting {
		if !draft.Scheduled() || !other.waitsForWindow() || other.ID() == draft.ID() || !other.overlaps(draft) {
			continue
		}
		if !draft.isRedraft || compareOpenings(other, draft) < 0 {
			rivals = append(rivals, other)
		}
	}
	slices.SortFunc(rivals, compareOpenings)
	return rivals
}

func compareOpenings(a, b *Job) int {
	return cmp.Or(a.Opens.Compare(b.Opens), cmp.Compare(a.serial, b.serial))
}

// ScopeToPlan is the part of the fleet that a trial of the draft has to see.
func (s *State) ScopeToPlan(draft *Job) Scope {
	scope := s.Scope()
	scope.Include(draft)
	for _, rival := range s.rivals(draft) {
		scope.Include(rival)
	}
	return scope
}

// futureMoves returns the moves that the draft's rivals would need if their windows opened now.
// It leaves out the VMs that the draft or a booked task moves. Only their room counts, so they
// are taken to be idle.
func (s *State) futureMoves(draft *Job, booked []*Task, v *View) (moves []*plan.Transfer) {
	counted := map[string]bool{}
	for _, t := range slices.Concat(draft.Tasks, booked) {
		counted[t.VM.Name] = true
	}
	find := func(name string) (fleet.VM, bool) {
		vm, exists := v.VMs[name]
		return vm.VM, exists
	}
	for _, rival := range s.rivals(draft) {
		future := rival.Redraft(draft.Started)
		future.Ahead = false
		future.Deadline = fleet.Forever
		if future.IsReturn() {
			s.AddVMsToReturn(future, find)
		} else {
			future.AddVMsToDrain(v)
		}
		for _, t := range future.Tasks {
			if counted[t.VM.Name] || !needsRoom(t, v) {
				continue
			}
			counted[t.VM.Name] = true
			t.Barred = t.unsuitable()
			t.AssumeIdle()
			moves = append(moves, &t.Transfer)
		}
	}
	return moves
}
