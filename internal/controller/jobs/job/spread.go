package job

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Spread is a rule about a pair of VMs, so it binds a move if either of the two asks for it. It is
// checked at every review until the pause, since a prepared copy waits for hours.

// adoptSpread makes the task keep to the strictest spread that any VM of its group has, and to
// the labels that its VM requires now.
func (t *Task) adoptSpread(vm VM) {
	if vm.Name != "" {
		now := vm.withGroupSpread().Policy
		t.VM.Policy.Require, t.VM.Policy.Spread, t.VM.Policy.SpreadRacks = now.Require, now.Spread, now.SpreadRacks
	}
}

// withGroupSpread is the VM with the strictest spread that any VM of its group has.
func (vm VM) withGroupSpread() fleet.Spec {
	vm.Policy.Spread = vm.Policy.Spread || vm.GroupSpread
	vm.Policy.SpreadRacks = vm.Policy.SpreadRacks || vm.GroupSpreadRacks
	return vm.Spec
}

// joinsItsGroup reports whether the task's move would now end too near another VM of its group.
func (v *View) joinsItsGroup(t *Task) bool {
	to := v.Fleet[t.To]
	if !t.VM.MustSpread() || t.Overrides.SharesHost || to == nil || v.VMs[t.VM.Name].Host != t.From {
		return false
	}
	if !t.VM.Policy.SpreadRacks || t.Overrides.SharesRack {
		return to.Groups[t.VM.Group] > 0
	}
	if v.racks == nil {
		v.racks = map[string][]string{}
		for name, h := range v.Fleet { // any order
			v.racks[h.Rack] = append(v.racks[h.Rack], name)
		}
	}
	others := 0
	for _, name := range v.racks[to.Rack] {
		others += v.Fleet[name].Groups[t.VM.Group]
		if name == t.From {
			others-- // the VM itself
		}
	}
	return others > 0
}

// noteSpreading lists a task that has an attempt under its group, if that is to be spread.
func (s *State) noteSpreading(t *Task) {
	if !t.VM.MustSpread() {
		return
	}
	if s.spreading[t.VM.Group] == nil {
		s.spreading[t.VM.Group] = map[string]bool{}
	}
	s.spreading[t.VM.Group][t.VM.Name] = true
}

func (s *State) forgetSpreading(t *Task) {
	if delete(s.spreading[t.VM.Group], t.VM.Name); len(s.spreading[t.VM.Group]) == 0 {
		delete(s.spreading, t.VM.Group)
	}
}

// touchGroups touches the moving VMs of each spread group of which a host has gained a VM.
func (s *State) touchGroups(before, now map[string]int) {
	for group, count := range now { // any order
		if count > before[group] {
			maps.Copy(s.touched, s.spreading[group])
		}
	}
}

// noteLeftPaused finds the VMs that a move has left paused on a source that answers, as one in doubt is.
// Such a source has ended its reports, so turns cannot tell when the pause is over.
func (s *State) noteLeftPaused(t turn) {
	var changed bool
	for _, name := range slices.AppendSeq(slices.Clip(t.vms), maps.Keys(s.pausedVMs)) { // any order
		var group string
		if task, to := s.moving[name], t.view.Destinations[name]; task != nil && !task.Attempt.IsReporting() {
			if hasResumed := !to.Silent && to.Gate == fleet.Running; t.view.VMs[name].Released && !hasResumed {
				group = t.view.VMs[name].Group
			}
		}
		changed = changed || group != s.pausedVMs[name]
		if delete(s.pausedVMs, name); group != "" {
			s.pausedVMs[name] = group
		}
	}
	if changed {
		s.leftPaused = map[string]string{}     // a new one, since LeftPaused has given the last away
		for name, group := range s.pausedVMs { // any order
			s.leftPaused[group] = max(s.leftPaused[group], name)
		}
	}
}

// LeftPaused names, by group, one of the VMs that noteLeftPaused has found. The map never changes.
func (s *State) LeftPaused() map[string]string { return s.leftPaused }

// whyGroupWaits says why the task's VM may not be paused for now. It is empty if it may.
func (s *State) whyGroupWaits(t *Task) string {
	other := s.leftPaused[t.VM.Group]
	if other == "" || other == t.VM.Name || !t.VM.MustSpread() || t.Parent.Ahead {
		return ""
	}
	return fmt.Sprintf("%s of the spread group %s is paused, and in doubt; bring its destination back, or run ferry recover %[1]s", other, t.VM.Group)
}
