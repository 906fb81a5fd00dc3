package job

import (
	"cmp"
	"fmt"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Reassign gives a stopped VM to another host, if its record is still as it was. It is
// repeated at every turn until it has had its effect.
type Reassign struct {
	VM fleet.VM
	To string
}

func (Reassign) action() {}

// reassignments deals the stopped VMs of a drain's place out among the open hosts, the emptiest
// first. Room does not matter, since a VM takes none until it starts, and is then placed again
// if need be. If no host is open, the VMs stay: they do not mind a power cut.
func (j *Job) reassignments(v *View) (all []Reassign) {
	var stopped []fleet.VM
	for _, vm := range v.VMs { // any order
		if vm.State == ferryv1.Stopped && j.Has(vm.Host) && vm.Hypervisor.Abilities().Boots { // a domain stays with its definition
			stopped = append(stopped, vm.VM)
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	var open []*plan.Host
	for name, h := range fleet.InOrder(v.Fleet) {
		if h.Open() && h.Memory > 0 && !j.Has(name) && !slices.Contains(j.excluded, name) {
			open = append(open, h)
		}
	}
	slices.SortStableFunc(open, func(a, b *plan.Host) int { return cmp.Compare(b.Memory-b.Used, a.Memory-a.Used) })
	slices.SortFunc(stopped, func(a, b fleet.VM) int { return cmp.Compare(a.Name, b.Name) })
	for i := 0; i < len(stopped) && len(open) > 0; i++ {
		all = append(all, Reassign{stopped[i], open[i%len(open)].Name})
	}
	return all
}

// homecomings gives a return's stopped VMs back to their homes. It also corrects what the tasks
// say of those that are there.
func (s *State) homecomings(j *Job, v *View) (all []Reassign) {
	for _, t := range j.Tasks {
		vm := v.VMs[t.VM.Name]
		switch why := s.whyNotHome(t, v); {
		case t.State != TaskSkipped || vm.State != ferryv1.Stopped:
		case why != "":
			t.SetState(TaskSkipped, why)
		case vm.Host == t.Within:
			t.SetState(TaskSkipped, ferryv1.HomeAgain)
		case j.Has(t.Within) && vm.Hypervisor.Abilities().Boots:
			all = append(all, Reassign{vm.VM, t.Within})
		}
	}
	return all
}

// reassignStoppedVMs is for a drain or a return whose tasks are all over, so that VMs which run
// have had the first choice of hosts. It returns what holds the job up meanwhile, or nil.
func (s *State) reassignStoppedVMs(j *Job, v *View) *ferryv1.Blocker {
	var left []Reassign
	switch {
	case j.Cancellation() != nil:
	case j.IsReturn():
		left = s.homecomings(j, v)
	case j.IsDrain():
		left = j.reassignments(v)
	}
	if len(left) == 0 {
		return nil
	}
	for _, reassign := range left[:min(len(left), reassignmentsAtOnce)] {
		if j.IsDrain() {
			s.recordHome(j, reassign.VM.Name, v)
		}
		s.out.add(reassign)
	}
	return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: fmt.Sprintf("%s is stopped, and still belongs to %s", left[0].VM.Name, left[0].VM.Host)}
}
