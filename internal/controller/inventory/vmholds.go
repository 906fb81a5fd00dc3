package inventory

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// SetVMHolds takes in all holds of VMs. The caller must not change the list afterwards.
func (inv *Inventory) SetVMHolds(all []fleet.VMHold) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if !slices.Equal(inv.vmHolds.All, all) {
		inv.vmHolds, inv.Views.feed = fleet.IndexVMHolds(all), feed{}
		inv.notify()
	}
}

// VMHolds returns that list, of which some may have ended. The caller must not change it.
func (inv *Inventory) VMHolds() []fleet.VMHold {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.vmHolds.All
}

// VMHoldsByHost gives the last to end of the holds of each host's running VMs.
func (inv *Inventory) VMHoldsByHost() map[string]*fleet.VMHold {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	now, byHost := time.Now(), map[string]*fleet.VMHold{}
	if !slices.ContainsFunc(inv.vmHolds.All, func(h fleet.VMHold) bool { return h.LastsAt(now) }) {
		return nil
	}
	for _, vm := range inv.vms { // any order
		hold, last := inv.vmHolds.Of(&vm.Spec), byHost[vm.Host]
		if !hold.LastsAt(now) || vm.Stopped || vm.Hypervisor == fleet.External || inv.Vouching.isFenced(vm.Host) {
			continue
		}
		if last == nil || cmp.Or(hold.Until.Compare(last.Until), cmp.Compare(hold.Name, last.Name)) > 0 {
			byHost[vm.Host] = hold
		}
	}
	return byHost
}

// withoutHeld leaves out the VMs that no plan may move to make room.
func (inv *Inventory) withoutHeld(residents plan.Residents) plan.Residents {
	if len(inv.vmHolds.All) == 0 {
		return residents
	}
	now := time.Now()
	return slices.DeleteFunc(slices.Clone(residents), func(r *plan.Resident) bool {
		vm := inv.vms[r.Name]
		return inv.vmHolds.Of(&vm.Spec).LastsAt(now)
	})
}

// Held says what an operator means to hold by some names of VMs and groups, or by a tenant. With
// orHeld, a name may also be that of a hold whose VMs have all been deleted.
func (lookup *Lookup) Held(names []string, tenant string, orHeld bool) (map[fleet.Held]bool, error) {
	lookup.inv.mu.RLock()
	holds := lookup.inv.vmHolds.All
	lookup.inv.mu.RUnlock()
	named := map[fleet.Held]bool{}
	takeIfHeld := func(held fleet.Held) bool {
		if orHeld && slices.ContainsFunc(holds, func(h fleet.VMHold) bool { return h.Held == held }) {
			named[held] = true
		}
		return named[held]
	}
	if held := (fleet.Held{Kind: fleet.HeldTenant, Name: tenant}); tenant != "" && !takeIfHeld(held) {
		if !lookup.HasTenant(tenant) {
			return nil, NoSuchTenant(tenant)
		}
		named[held] = true
	}
	for _, typed := range names {
		name, isGroup, err := lookup.resolve(typed)
		switch {
		case err == nil && isGroup:
			named[fleet.Held{Kind: fleet.HeldGroup, Name: name}] = true
		case err == nil:
			named[fleet.Held{Kind: fleet.HeldVM, Name: name}] = true
		case connect.CodeOf(err) != connect.CodeNotFound:
			return nil, err
		case !takeIfHeld(fleet.Held{Kind: fleet.HeldVM, Name: path.Base(typed)}) && !takeIfHeld(fleet.Held{Kind: fleet.HeldGroup, Name: path.Base(typed)}):
			return nil, err
		}
	}
	return named, nil
}

// HasTenant reports whether some VM is the tenant's.
func (lookup *Lookup) HasTenant(tenant string) bool {
	for vm := range lookup.inv.All() {
		if vm.Tenant == tenant {
			return true
		}
	}
	return false
}

// NoSuchTenant is the error for a tenant that has no VM.
func NoSuchTenant(tenant string) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("no VM belongs to a tenant named %q; see `ferry vm list`", tenant))
}

// TenantsOfRunning gives, by name, the tenant of each VM that a drain of the hosts would move.
func (inv *Inventory) TenantsOfRunning(hosts []string) map[string]string {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	tenants := map[string]string{}
	for _, name := range hosts {
		if h := inv.hosts[name]; h != nil {
			for name := range h.vms { // any order
				if vm := inv.vms[name]; !vm.Stopped && vm.Hypervisor != fleet.External {
					tenants[name] = vm.Tenant
				}
			}
		}
	}
	return tenants
}
