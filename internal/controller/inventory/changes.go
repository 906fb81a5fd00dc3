package inventory

import (
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Changes are what has become of the VMs' records.
type Changes struct {
	All     bool // VMs has every record
	VMs     []fleet.VM
	Deleted []string
}

// TakeChanges returns the changes since its last call, or all the records if it cannot or wantsAll says so,
// given their number. It is for one caller, and is not current if the store has begun again.
func (inv *Inventory) TakeChanges(incarnation string, wantsAll func(vms int) bool) (changes Changes, current bool) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if incarnation != inv.incarnation {
		return changes, false
	}
	names := maps.Keys(inv.changedVMs)
	if changes.All = inv.changedVMs == nil || wantsAll(len(inv.vms)); changes.All {
		names = maps.Keys(inv.vms)
		changes.VMs = make([]fleet.VM, 0, len(inv.vms))
	}
	for _, name := range slices.Sorted(names) {
		if vm, exists := inv.vms[name]; exists {
			changes.VMs = append(changes.VMs, vm)
		} else {
			changes.Deleted = append(changes.Deleted, name)
		}
	}
	inv.changedVMs = map[string]bool{}
	return changes, true
}

func (inv *Inventory) noteChanged(vm string) {
	if inv.changedVMs != nil {
		inv.changedVMs[vm] = true
	}
}
