package job

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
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
	for _, rival := range slices.Concat(s.rivals(draft), s.justBefore(draft)) {
		scope.Include(rival)
	}
	return scope
}

// futureMoves returns the moves that some schedules would need if their windows opened now.
// It leaves out the VMs that the draft or a booked task moves. Only their room counts, so they
// are taken to be idle.
func (s *State) futureMoves(schedules []*Job, draft *Job, booked []*Task, v *View) (moves []*plan.Transfer) {
	counted := map[string]bool{}
	for _, t := range slices.Concat(draft.Tasks, booked) {
		counted[t.VM.Name] = true
	}
	find := func(name string) (fleet.VM, bool) {
		vm, exists := v.VMs[name]
		return vm.VM, exists
	}
	for _, schedule := range schedules {
		future := schedule.Redraft(draft.Started)
		future.Ahead = false
		future.Deadline = fleet.Forever
		future.Bystanders, future.Exclusions = plan.Bystanders{}, future.exclusions()
		if future.IsReturn() {
			s.AddVMsToReturn(future, find)
		} else {
			future.AddVMsToDrain(v)
		}
		for _, t := range future.Tasks {
			if counted[t.VM.Name] || !s.needsRoom(t, v) {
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

// justBefore returns the scheduled drains whose hosts may still be out of service when a
// scheduled draft's window opens.
func (s *State) justBefore(draft *Job) (earlier []*Job) {
	for _, other := range s.Schedules() {
		gap := draft.Opens.Sub(other.Due)
		if draft.Scheduled() && other.HasPlace() && other.ID() != draft.ID() && gap >= 0 && gap < likelyOutage {
			earlier = append(earlier, other)
		}
	}
	slices.SortFunc(earlier, compareOpenings)
	return earlier
}

// An outage is the fleet as a scheduled drain would find it, if the drains just before it had
// emptied their hosts and none of those were back.
type outage struct {
	drains []string // described for an operator
	hosts  plan.Fleet
	moves  []*plan.Transfer // of those drains
}

func (s *State) outageBefore(draft *Job, v *View) (o outage) {
	earlier := s.justBefore(draft)
	if len(earlier) == 0 || !draft.HasPlace() {
		return o
	}
	o.moves = s.futureMoves(earlier, draft, nil, v)
	o.hosts = maps.Clone(v.Fleet)
	for _, j := range earlier {
		o.drains = append(o.drains, fmt.Sprintf("%s (job %s)", strings.Join(j.Places(), " and "), j.ID()))
		v.eachHost(j, func(h *plan.Host) {
			closed := *h
			closed.Cordoned = true
			o.hosts[h.Name] = &closed
		})
	}
	return o
}

// risk says why the wanted moves would be refused during the outage, or returns nil. Only an
// operator knows when a maintenance will end, so this refuses no order.
func (o outage) risk(others, wanted []*plan.Transfer) *ferryv1.Blocker {
	if len(o.drains) == 0 {
		return nil
	}
	drained := map[string]bool{}
	for _, m := range o.moves {
		drained[m.VM.Name] = true
	}
	others = slices.DeleteFunc(plan.Clone(others), func(m *plan.Transfer) bool { return drained[m.VM.Name] })
	wanted = plan.Clone(wanted)
	for _, m := range wanted {
		m.Requeue()
	}
	blockers := plan.Admit(o.hosts, slices.Concat(others, plan.Clone(o.moves)), wanted).Blockers
	if len(blockers) == 0 {
		return nil
	}
	return &ferryv1.Blocker{
		Kind:   string(onSchedule),
		Reason: fmt.Sprintf("the drain fits only if %s is back in service when its window opens: %s", strings.Join(o.drains, " or "), blockers[0].Reason),
		Cure:   "undrain the earlier place before then; or choose a later --at; or make room",
	}
}
