package inventory

import (
	"fmt"
	"maps"

	"github.com/tallowmere/ferry/internal/fleet"
)

// SetLabels takes in all hosts' labels. The caller must not change the map afterwards.
func (inv *Inventory) SetLabels(byHost map[string]fleet.Labels) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if !maps.Equal(inv.labels, byHost) {
		inv.labels, inv.Views.feed = byHost, feed{}
		inv.notify()
	}
}

// Misplaced has a sentence for each of the VMs that runs on a host which lacks a label that it requires.
func (inv *Inventory) Misplaced(vms []fleet.VM) (sentences []string) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	for _, vm := range vms {
		vm = inv.vms[vm.Name]
		if label := inv.labels[vm.Host].Lacks(vm.Policy.Require); label != "" && !vm.Stopped {
			sentences = append(sentences, fmt.Sprintf("%s requires the label %s, and runs on %s, which lacks it; `ferry move %[1]s` takes it to a host that has it", vm.Name, label, vm.Host))
		}
	}
	return sentences
}

// WithGroupSpread returns the VM with the strictest spread that any VM of its group asks for.
func (inv *Inventory) WithGroupSpread(vm fleet.Spec) fleet.Spec {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	vm.Policy.Spread = vm.Policy.Spread || inv.spread[vm.Group].hosts > 0
	vm.Policy.SpreadRacks = vm.Policy.SpreadRacks || inv.spread[vm.Group].racks > 0
	return vm
}
