package job

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Spread is a rule about a pair of VMs, so it binds a move if either of the two asks for it. It is
// checked at every turn until the pause, since a prepared copy waits for hours.

// adoptSpread makes the task keep to the strictest spread that any VM of its group has.
func (t *Task) adoptSpread(vm VM) {
	if vm.Name != "" {
		t.VM.Policy.Spread = vm.Policy.Spread || vm.GroupSpread
		t.VM.Policy.SpreadRacks = vm.Policy.SpreadRacks || vm.GroupSpreadRacks
	}
}

// joinsItsGroup reports whether the task's move would now end too near another VM of its group.
func (v *View) joinsItsGroup(t *Task) bool {
	to := v.Fleet[t.To]
	if !t.VM.MustSpread() || to == nil || v.VMs[t.VM.Name].Host != t.From {
		return false
	}
	if !t.VM.Policy.SpreadRacks {
		return to.Groups[t.VM.Group] > 0
	}
	if v.racks == nil {
		v.racks = map[string][]*plan.Host{}
		for _, h := range v.Fleet { // any order
			v.racks[h.Rack] = append(v.racks[h.Rack], h)
		}
	}
	others := 0
	for _, h := range v.racks[to.Rack] {
		others += h.Groups[t.VM.Group]
		if h.Name == t.From {
			others-- // the VM itself
		}
	}
	return others > 0
}

// NoteLeftPaused finds the VMs that a move has left paused on a source that answers, as one in doubt is.
// Such a source has ended its reports, so turns cannot tell when the pause is over.
func (s *State) NoteLeftPaused(v *View) {
	s.leftPaused = map[string]string{} // a new one, since LeftPaused has given the last away
	for name, task := range s.moving { // any order
		vm := v.VMs[name]
		to := v.Destinations[name]
		hasResumed := !to.Silent && to.Gate == fleet.Running
		if vm.Group != "" && vm.Released && !task.Attempt.IsReporting() && !hasResumed {
			s.leftPaused[vm.Group] = max(s.leftPaused[vm.Group], name)
		}
	}
}

// LeftPaused names, by group, one of the VMs that NoteLeftPaused has found. The map never changes.
func (s *State) LeftPaused() map[string]string { return s.leftPaused }

// whyGroupWaits says why the task's VM may not be paused for now. It is empty if it may.
func (s *State) whyGroupWaits(t *Task) string {
	other := s.leftPaused[t.VM.Group]
	if other == "" || other == t.VM.Name || !t.VM.MustSpread() || t.Parent.Ahead {
		return ""
	}
	return fmt.Sprintf("%s of the spread group %s is paused, and in doubt; bring its destination back, or run ferry recover %[1]s", other, t.VM.Group)
}
