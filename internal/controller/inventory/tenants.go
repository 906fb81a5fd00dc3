package inventory

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A tenant is the VMs that have a NIC with one VNI.
type tenant struct {
	vms     map[string]bool
	changed time.Time // when one of their records last did
}

func (inv *Inventory) joinTenants(vm fleet.VM) {
	for seen := range vm.PerNIC() {
		if inv.tenants[seen.VNI] == nil {
			inv.tenants[seen.VNI] = &tenant{vms: map[string]bool{}}
		}
		inv.tenants[seen.VNI].vms[vm.Name] = true
		inv.tenants[seen.VNI].changed = time.Now()
	}
}

func (inv *Inventory) leaveTenants(vm fleet.VM) {
	for seen := range vm.PerNIC() {
		if t := inv.tenants[seen.VNI]; t != nil {
			if delete(t.vms, vm.Name); len(t.vms) == 0 {
				delete(inv.tenants, seen.VNI)
			}
		}
	}
}

// RoutesOf returns the routes that the ledger gives those tenants' VMs, in no order. As a reflector
// does, it leaves out a VM that may have moved in a write that the store has lost.
func (inv *Inventory) RoutesOf(vnis []uint32) (routes []location.Route) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	for _, vni := range vnis {
		if inv.tenants[vni] == nil {
			continue
		}
		for name := range inv.tenants[vni].vms { // any order
			vm := inv.vms[name]
			h := inv.hosts[vm.Host]
			if inv.stale[name] && vm.Hypervisor != fleet.External || !h.Addr.Is4() || inv.hasFalseAddress(h) {
				continue
			}
			for seen := range vm.PerNIC() {
				if seen.VNI == vni {
					routes = append(routes, location.At(seen.NIC, h.Addr, vm.Sequence))
				}
			}
		}
	}
	return routes
}

// RouteNeeds says whose routes a host needs.
type RouteNeeds struct {
	Tenants  []uint32  // of the VMs that it has or is being sent, each once
	Arrivals int       // how many it is being sent
	Changed  time.Time // when a record of one of those tenants last did
	AsOf     time.Time
}

// HostsWithoutSessions returns the hosts whose agents say that no reflector keeps them up to date.
func (inv *Inventory) HostsWithoutSessions() map[string]*RouteNeeds {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	hosts := map[string]*RouteNeeds{}
	note := func(needs *RouteNeeds, vm fleet.VM) {
		for seen := range vm.PerNIC() {
			if !slices.Contains(needs.Tenants, seen.VNI) {
				needs.Tenants = append(needs.Tenants, seen.VNI)
			}
			if changed := inv.tenants[seen.VNI].changed; changed.After(needs.Changed) {
				needs.Changed = changed
			}
		}
	}
	for name, h := range inv.hosts { // any order
		if h.report.Answered() && h.report.NoSession {
			hosts[name] = &RouteNeeds{AsOf: time.Now()}
			for vm := range h.vms { // any order
				note(hosts[name], inv.vms[vm])
			}
		}
	}
	for name := range inv.underWay { // any order
		if needs := hosts[inv.vms[name].Move.To]; needs != nil {
			needs.Arrivals++
			note(needs, inv.vms[name])
		}
	}
	return hosts
}
