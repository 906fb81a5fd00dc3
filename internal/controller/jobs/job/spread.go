package job

import "github.com/tallowmere/ferry/internal/controller/plan"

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
