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
func (rt *Routes) appearedAt(next fleet.VM) time.Time {
	old := rt.inv.vms[next.Name]
	booted := next.Host != old.Host && next.Move.ID == ""
	if t := rt.tenants[old.VNI]; t != nil && !booted && old.Virtual == next.Virtual && slices.Equal(old.NICs(), next.NICs()) {
		return t.vms[old.Name]
	}
	return time.Now()
}

func (rt *Routes) joinTenants(vm fleet.VM, appeared time.Time) {
	for seen := range vm.PerNIC() {
		if rt.tenants[seen.VNI] == nil {
			rt.tenants[seen.VNI] = &tenant{vms: map[string]time.Time{}}
		}
		t := rt.tenants[seen.VNI]
		t.vms[vm.Name] = appeared
		t.changed = time.Now()
		if appeared.After(t.newest) {
			t.newest = appeared
		}
	}
}

func (rt *Routes) leaveTenants(vm fleet.VM) {
	for seen := range vm.PerNIC() {
		if t := rt.tenants[seen.VNI]; t != nil {
			if delete(t.vms, vm.Name); len(t.vms) == 0 {
				delete(rt.tenants, seen.VNI)
			}
		}
	}
}

// RoutesOf returns the routes and the rights of those tenants' VMs that have appeared since a time. As a
// reflector does, it leaves out a VM that may have moved in a write that the store has lost.
func (rt *Routes) RoutesOf(vnis []uint32, since time.Time) (routes []location.Route, rights location.RightList) {
	return rt.routesOf(vnis, since, false)
}

// LastRoutesOf returns the route that the ledger has for each VM of those tenants, even if the VM may have moved on.
func (rt *Routes) LastRoutesOf(vnis []uint32) []location.Route {
	routes, _ := rt.routesOf(vnis, time.Time{}, true)
	return routes
}

func (rt *Routes) routesOf(vnis []uint32, since time.Time, evenStale bool) (routes []location.Route, rights location.RightList) {
	rt.inv.mu.RLock()
	defer rt.inv.mu.RUnlock()
	rights = location.RightList{Incarnation: rt.inv.incarnation, Revision: rt.inv.revision}
	for _, vni := range vnis {
		if rt.tenants[vni] == nil || rt.tenants[vni].newest.Before(since) {
			continue
		}
		for name, appeared := range rt.tenants[vni].vms { // any order
			if appeared.Before(since) {
				continue
			}
			vm := rt.inv.vms[name]
			h := rt.inv.hosts[vm.Host]
			if rt.inv.stale[name] && !evenStale && vm.Hypervisor != fleet.External || !h.Addr.Is4() || rt.inv.History.hasFalseAddress(h) {
				continue
			}
			for seen := range vm.PerNIC() {
				if seen.VNI == vni {
					routes = append(routes, location.At(seen.NIC, h.Addr, vm.Sequence))
				}
			}
			if !evenStale { // whose caller wants no rights
				rights.Rights = append(rights.Rights, location.RightsOf(vm.Spec)...)
			}
		}
	}
	rights.Rights = location.SortRights(rights.Rights)
	return routes, rights
}

// HostsOfTenant returns the hosts with agents that run the tenant's VMs or are being sent one, in order.
func (rt *Routes) HostsOfTenant(vni uint32) (hosts []string) {
	rt.inv.mu.RLock()
	defer rt.inv.mu.RUnlock()
	if rt.tenants[vni] == nil {
		return nil
	}
	for name := range rt.tenants[vni].vms { // any order
		vm := rt.inv.vms[name]
		if !vm.Stopped {
			hosts = append(hosts, vm.Host)
		}
		if vm.Move.UnderWay() {
			hosts = append(hosts, vm.Move.To)
		}
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(name string) bool { return rt.inv.hosts[name] == nil || !rt.inv.hosts[name].HasAgent() })
}

// RouteNeeds says whose routes a host needs.
type RouteNeeds struct {
	Tenants  []uint32  // of the VMs that it has or is being sent, each once
	Arrivals int       // how many it is being sent
	Changed  time.Time // when a record of one of those tenants last did
	AsOf     time.Time
}

// HostsWithoutSessions returns the hosts whose agents say that no reflector keeps them up to date.
func (rt *Routes) HostsWithoutSessions() map[string]*RouteNeeds {
	rt.inv.mu.RLock()
	defer rt.inv.mu.RUnlock()
	hosts := map[string]*RouteNeeds{}
	note := func(needs *RouteNeeds, vm fleet.VM) {
		for seen := range vm.PerNIC() {
			if !slices.Contains(needs.Tenants, seen.VNI) {
				needs.Tenants = append(needs.Tenants, seen.VNI)
			}
			if changed := rt.tenants[seen.VNI].changed; changed.After(needs.Changed) {
				needs.Changed = changed
			}
		}
	}
	for name, h := range rt.inv.hosts { // any order
		if h.report.Answered() && h.report.NoSession {
			hosts[name] = &RouteNeeds{AsOf: time.Now()}
			for vm := range h.vms { // any order
				note(hosts[name], rt.inv.vms[vm])
			}
		}
	}
	for name := range rt.inv.underWay { // any order
		if needs := hosts[rt.inv.vms[name].Move.To]; needs != nil {
			needs.Arrivals++
			note(needs, rt.inv.vms[name])
		}
	}
	return hosts
}
