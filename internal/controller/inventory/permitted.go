package inventory

import (
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// AboveForgottenPermits returns the record for which to issue a permit, so that this outranks every
// earlier one, whatever the clock says. That includes those that the record does not show: one that the
// store has forgotten, one that a source never used, or a deleted VM's of the same name.
func (inv *Inventory) AboveForgottenPermits(vm fleet.VM) fleet.VM {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.serialFloor++
	vm.Permit.Serial = max(vm.Permit.Serial, inv.serialFloor)
	return vm
}

// HighestSerial is at least that of any permit from before the store began again, and below that of any yet to be issued.
func (inv *Inventory) HighestSerial() int64 {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.serialFloor
}

// NoteReserved takes in the highest serial that an earlier leader may have issued.
func (inv *Inventory) NoteReserved(serial int64) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.serialFloor = max(inv.serialFloor, serial)
}

// NextSerial is the lowest that a permit can get from now on. No record has a higher one.
func (inv *Inventory) NextSerial() int64 {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.serialFloor + 1
}

// unheardDestination names a host that has not vouched, and to which the VM was about to move when
// the store and this controller stopped. If both have gone back to that moment, only the source
// says that the move came to nothing.
func (inv *Inventory) unheardDestination(vm fleet.VM) string {
	if !inv.isUnproven(vm) || inv.history.formers != nil {
		return ""
	}
	unheard := func(name string) bool {
		h := inv.hosts[name]
		return h != nil && h.HasAgent() && !inv.hasVouchedToAnyLeader(h)
	}
	if vm.AbortPresumed && unheard(vm.Move.To) {
		return vm.Move.To
	}
	all := inv.history.Permitted
	if i := slices.IndexFunc(all, func(p recovery.Permitted) bool {
		return p.VM == vm.Name && p.Serial > vm.Permit.Serial && unheard(p.To)
	}); i >= 0 {
		return all[i].To
	}
	for _, plan := range fleet.InOrder(inv.plans[vm.Host]) {
		if to := plan.To[vm.Name]; unheard(to) {
			return to
		}
	}
	return ""
}

// InheritPlans takes in what earlier leaders had planned, by the key of each plan's document.
func (inv *Inventory) InheritPlans(plans map[string]recovery.Plan) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.plans = map[string]map[string]recovery.Plan{}
	for key, plan := range plans { // any order
		if inv.plans[plan.From] == nil {
			inv.plans[plan.From] = map[string]recovery.Plan{}
		}
		inv.plans[plan.From][key] = plan
	}
}

// TakeSpentPlans forgets the inherited plans that hold up no VM, and returns their keys in order.
func (inv *Inventory) TakeSpentPlans() (keys []string) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	for source, plans := range inv.plans { // any order
		isHeld := func(name string) bool {
			return inv.vms[name].Host == source && inv.unheardDestination(inv.vms[name]) != ""
		}
		for key, plan := range plans { // any order
			if !slices.ContainsFunc(slices.Sorted(maps.Keys(plan.To)), isHeld) {
				keys = append(keys, key)
				delete(plans, key)
			}
		}
	}
	slices.Sort(keys)
	return keys
}
