package inventory

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A tenant is the VMs that have a NIC with one VNI.
type tenant struct {
	vms     map[string]time.Time // see appearedAt
	newest  time.Time            // the latest of those
	changed time.Time            // when one of their records last did
}

// appearedAt says since when a host that has no news of a VM cannot talk to it, given its next record.
// A move does not count, since the old host redirects.
func (inv *Inventory) appearedAt(next fleet.VM) time.Time {
	old := inv.vms[next.Name]
	booted := next.Host != old.Host && next.Move.ID == ""
	if t := inv.tenants[old.VNI]; t != nil && !booted && old.Virtual == next.Virtual && slices.Equal(old.NICs(), next.NICs()) {
		return t.vms[old.Name]
	}
	return time.Now()
}

func (inv *Inventory) joinTenants(vm fleet.VM, appeared time.Time) {
	for seen := range vm.PerNIC() {
		if inv.tenants[seen.VNI] == nil {
			inv.tenants[seen.VNI] = &tenant{vms: map[string]time.Time{}}
		}
		t := inv.tenants[seen.VNI]
		t.vms[vm.Name] = appeared
		t.changed = time.Now()
		if appeared.After(t.newest) {
			t.newest = appeared
		}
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

// RoutesOf returns the routes and the rights of those tenants' VMs that have appeared since a time. As a
// reflector does, it leaves out a VM that may have moved in a write that the store has lost.
func (inv *Inventory) RoutesOf(vnis []uint32, since time.Time) (routes []location.Route, rights location.RightList) {
	return inv.routesOf(vnis, since, false)
}

// LastRoutesOf returns the route that the ledger has for each VM of those tenants, even if the VM may have moved on.
func (inv *Inventory) LastRoutesOf(vnis []uint32) []location.Route {
	routes, _ := inv.routesOf(vnis, time.Time{}, true)
	return routes
}

func (inv *Inventory) routesOf(vnis []uint32, since time.Time, evenStale bool) (routes []location.Route, rights location.RightList) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	rights = location.RightList{Incarnation: inv.incarnation, Revision: inv.revision}
	for _, vni := range vnis {
		if inv.tenants[vni] == nil || inv.tenants[vni].newest.Before(since) {
			continue
		}
		for name, appeared := range inv.tenants[vni].vms { // any order
			if appeared.Before(since) {
				continue
			}
			vm := inv.vms[name]
			h := inv.hosts[vm.Host]
			if inv.stale[name] && !evenStale && vm.Hypervisor != fleet.External || !h.Addr.Is4() || inv.hasFalseAddress(h) {
				continue
			}
			for seen := range vm.PerNIC() {
				if seen.VNI == vni {
					routes = append(routes, location.At(seen.NIC, h.Addr, vm.Sequence))
				}
			}
			rights.Rights = append(rights.Rights, location.RightsOf(vm.Spec)...)
		}
	}
	rights.Rights = location.SortRights(rights.Rights)
	return routes, rights
}

// HostsOfTenant returns the hosts with agents that run the tenant's VMs or are being sent one, in order.
func (inv *Inventory) HostsOfTenant(vni uint32) (hosts []string) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if inv.tenants[vni] == nil {
		return nil
	}
	for name := range inv.tenants[vni].vms { // any order
		vm := inv.vms[name]
		if !vm.Stopped {
			hosts = append(hosts, vm.Host)
		}
		if vm.Move.UnderWay() {
			hosts = append(hosts, vm.Move.To)
		}
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(name string) bool { return inv.hosts[name] == nil || !inv.hosts[name].HasAgent() })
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
