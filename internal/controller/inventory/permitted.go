package inventory

import (
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Permits is the part of the inventory that keeps new permits above any that the store has forgotten.
type Permits struct {
	inv *Inventory

	serialFloor int64                               // see AboveForgottenPermits
	plans       map[string]map[string]recovery.Plan // by source, and then by key: see InheritPlans
}

// AboveForgottenPermits returns the record for which to issue a permit, so that this outranks every
// earlier one, whatever the clock says. That includes those that the record does not show: one that the
// store has forgotten, one that a source never used, or a deleted VM's of the same name.
func (permits *Permits) AboveForgottenPermits(vm fleet.VM) fleet.VM {
	permits.inv.mu.Lock()
	defer permits.inv.mu.Unlock()
	permits.serialFloor++
	vm.Permit.Serial = max(vm.Permit.Serial, permits.serialFloor)
	return vm
}

// HighestSerial is at least that of any permit from before the store began again, and below that of any yet to be issued.
func (permits *Permits) HighestSerial() int64 {
	permits.inv.mu.RLock()
	defer permits.inv.mu.RUnlock()
	return permits.serialFloor
}

// NoteReserved takes in the highest serial that an earlier leader may have issued.
func (permits *Permits) NoteReserved(serial int64) {
	permits.inv.mu.Lock()
	defer permits.inv.mu.Unlock()
	permits.serialFloor = max(permits.serialFloor, serial)
}

// NextSerial is the lowest that a permit can get from now on. No record has a higher one.
func (permits *Permits) NextSerial() int64 {
	permits.inv.mu.RLock()
	defer permits.inv.mu.RUnlock()
	return permits.serialFloor + 1
}

// unheardDestination names a host that has not vouched, and to which the VM was about to move when
// the store and this controller stopped. If both have gone back to that moment, only the source
// says that the move came to nothing.
func (permits *Permits) unheardDestination(vm fleet.VM) string {
	if !permits.inv.Vouching.isUnproven(vm) || permits.inv.History.history.formers != nil {
		return ""
	}
	unheard := func(name string) bool {
		h := permits.inv.hosts[name]
		return h != nil && h.HasAgent() && !permits.inv.Vouching.hasVouchedToAnyLeader(h)
	}
	if vm.AbortPresumed && unheard(vm.Move.To) {
		return vm.Move.To
	}
	all := permits.inv.History.history.Permitted
	if i := slices.IndexFunc(all, func(p recovery.Permitted) bool {
		return p.VM == vm.Name && p.Serial > vm.Permit.Serial && unheard(p.To)
	}); i >= 0 {
		return all[i].To
	}
	for _, plan := range fleet.InOrder(permits.plans[vm.Host]) {
		if to := plan.To[vm.Name]; unheard(to) {
			return to
		}
	}
	return ""
}

// InheritPlans takes in what earlier leaders had planned, by the key of each plan's document.
func (permits *Permits) InheritPlans(plans map[string]recovery.Plan) {
	permits.inv.mu.Lock()
	defer permits.inv.mu.Unlock()
	permits.plans = map[string]map[string]recovery.Plan{}
	for key, plan := range plans { // any order
		if permits.plans[plan.From] == nil {
			permits.plans[plan.From] = map[string]recovery.Plan{}
		}
		permits.plans[plan.From][key] = plan
	}
}

// TakeSpentPlans forgets the inherited plans that hold up no VM, and returns their keys in order.
func (permits *Permits) TakeSpentPlans() (keys []string) {
	permits.inv.mu.Lock()
	defer permits.inv.mu.Unlock()
	for source, plans := range permits.plans { // any order
		isHeld := func(name string) bool {
			return permits.inv.vms[name].Host == source && permits.unheardDestination(permits.inv.vms[name]) != ""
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
