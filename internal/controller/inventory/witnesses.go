package inventory

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// This file reads the routes of a few hosts, the witnesses, for a survey.

// hostsToSample picks the hosts whose routes are read: those of the place, and one in
// each of a few other racks. Any of them may have rebooted, even all of a rack, and
// then knows only what the store does.
func hostsToSample(hosts []Host, place string) (picked []Host) {
	racks := map[string]bool{}
	for _, h := range hosts {
		switch {
		case !h.mayWitness():
		case plan.In(h.Host, place):
			picked = append(picked, h)
		case !racks[h.Rack] && len(racks) < otherRacksSampled:
			picked = append(picked, h)
			racks[h.Rack] = true
		}
	}
	return picked
}

func (h Host) mayWitness() bool { return h.HasAgent() && !h.Down && !h.Report.Silent() }

// nextHops gathers the addresses that the witnesses' routes lead to, each with a witness
// that said so. One outside the place that does not answer is replaced once, or it could
// hold up every other rack's drain.
func (rt *Routes) nextHops(ctx context.Context, place string) (hops map[string]string, witnesses []Host, unheard []*ferryv1.Blocker) {
	hosts := rt.inv.Hosts("")
	witnesses = hostsToSample(hosts, place)
	answers := rt.readRoutes(ctx, witnesses, nil)
	replaceable := func(h Host) bool {
		answer, asked := answers[h.Name]
		return asked && answer == nil && !plan.In(h.Host, place)
	}
	if slices.ContainsFunc(witnesses, replaceable) {
		// With nobody to take its place, the witness may be the only host that has not rebooted.
		if others := hostsToSample(slices.DeleteFunc(hosts, replaceable), place); len(others) == len(witnesses) {
			witnesses = others
			answers = rt.readRoutes(ctx, witnesses, nil)
		}
	}

	hops = map[string]string{}
	for _, h := range witnesses {
		if answers[h.Name] == nil {
			unheard = append(unheard, Unheard(h.Name))
		}
		for _, addr := range answers[h.Name].GetAddrs() {
			hops[addr] = h.Name
		}
	}
	state := rt.inv.History.Recovery()
	for _, vacated := range state.Vacated {
		if addr := vacated.String(); hops[addr] != "" && (!state.EverForgot() || rt.areLeftOver(ctx, witnesses, addr)) {
			delete(hops, addr)
		}
	}
	return hops, witnesses, unheard
}

// areLeftOver reports whether each route to an address that a host has left is that of a VM in the
// ledger, and no later than its record. A forgotten host may have taken the address since, but any
// VM that has come to that host has no record, or has a higher sequence.
func (rt *Routes) areLeftOver(ctx context.Context, witnesses []Host, addr string) bool {
	recorded := map[fleet.NIC]uint32{}
	for _, answer := range rt.readRoutes(ctx, witnesses, []string{addr}) { // any order
		if answer == nil {
			return false
		}
		for _, route := range answer.Routes {
			recorded[fleet.NIC{VNI: route.Vni, MAC: fleet.MAC(route.Mac)}] = 0
		}
	}
	var nics []fleet.NIC
	for _, vm := range rt.inv.VMs(func(vm fleet.VM) bool {
		return slices.ContainsFunc(vm.NICs(), func(nic fleet.NIC) bool { _, has := recorded[fleet.NIC{VNI: nic.VNI, MAC: nic.MAC}]; return has })
	}) {
		for _, nic := range vm.NICs() {
			key := fleet.NIC{VNI: nic.VNI, MAC: nic.MAC}
			recorded[key], nics = vm.Sequence, append(nics, key)
		}
	}
	tables := rt.readSequences(ctx, witnesses, nics)
	for _, table := range tables {
		for i, nic := range nics {
			if table[i] > recorded[nic] {
				return false
			}
		}
	}
	return len(tables) == len(witnesses) && !slices.Contains(slices.Collect(maps.Values(recorded)), 0)
}

// readRoutes returns each host's answer, which is nil if none came.
func (rt *Routes) readRoutes(ctx context.Context, hosts []Host, routesTo []string) map[string]*agentv1.NextHopsResponse {
	ctx, cancel := context.WithTimeout(ctx, nextHopsTimeout)
	defer cancel()
	answers := make([]*agentv1.NextHopsResponse, len(hosts))
	var asks sync.WaitGroup
	for i, h := range hosts {
		agent, err := rt.inv.Agent(h.Name)
		if err != nil {
			continue
		}
		asks.Go(func() {
			if answer, err := agent.NextHops(ctx, connect.NewRequest(&agentv1.NextHopsRequest{RoutesTo: routesTo})); err == nil {
				answers[i] = answer.Msg
			}
		})
	}
	asks.Wait()
	byHost := map[string]*agentv1.NextHopsResponse{}
	for i, h := range hosts {
		byHost[h.Name] = answers[i]
	}
	return byHost
}

// explainRoutes names those of the unheard hosts whose VMs in the
// ledger account for every route to their address. If such hosts were not believed, every
// dead host would hold up the drains of all other racks. A route that is left over belongs to
// a VM that the store has forgotten, so its host's address has been taken.
func (rt *Routes) explainRoutes(ctx context.Context, witnesses []Host, hops map[string]string, unheard func(Host) bool) (believed map[string]bool) {
	believed = map[string]bool{}
	claimants := map[string][]string{} // by address
	nics := map[string]map[routeKey]bool{}
	for _, h := range rt.inv.Hosts("") {
		if addr := h.Addr.String(); h.HasAgent() && unheard(h) && hops[addr] != "" {
			nics[h.Name] = rt.nicsOn(h.Name)
			claimants[addr] = append(claimants[addr], h.Name)
			believed[h.Name] = len(nics[h.Name]) > 0
		}
	}
	for addrs := range slices.Chunk(slices.Sorted(maps.Keys(claimants)), addressesDetailedAtOnce) {
		answers := rt.readRoutes(ctx, witnesses, addrs)
		for _, answer := range answers {
			if answer == nil {
				return nil
			}
			for _, route := range answer.Routes {
				for _, name := range claimants[route.Addr] {
					believed[name] = believed[name] && nics[name][routeKey{route.Vni, fleet.MAC(route.Mac)}]
				}
			}
		}
	}
	return believed
}

type routeKey struct {
	vni uint32
	mac fleet.MAC
}

// nicsOn has the VMs that the ledger gives to a host, or is moving there.
func (rt *Routes) nicsOn(host string) map[routeKey]bool {
	rt.inv.mu.RLock()
	defer rt.inv.mu.RUnlock()
	nics := map[routeKey]bool{}
	add := func(vm fleet.VM) {
		for _, nic := range vm.NICs() {
			nics[routeKey{nic.VNI, nic.MAC}] = true
		}
	}
	if h := rt.inv.hosts[host]; h != nil {
		for name := range h.vms {
			add(rt.inv.vms[name])
		}
	}
	for name := range rt.inv.underWay {
		if vm := rt.inv.vms[name]; vm.Move.To == host {
			add(vm)
		}
	}
	return nics
}

// pastWitnesses picks a few of the hosts whose tables are older than the store.
func (rt *Routes) pastWitnesses() []Host {
	incarnation := rt.inv.Incarnation()
	hosts := slices.DeleteFunc(rt.inv.Hosts(""), func(h Host) bool {
		return !h.mayWitness() || h.Report.RoutesSince == "" || h.Report.RoutesSince == incarnation
	})
	picked := make([]Host, min(len(hosts), tablesSampled))
	for i := range picked {
		picked[i] = hosts[i*len(hosts)/len(picked)] // they are in order of rack
	}
	return picked
}

// UnclaimedRoutesTo returns the routes that lead to one of the addresses, by most of the past witnesses
// that answer, and have the MAC of a record that no host has claimed. It leaves out their sequences.
func (rt *Routes) UnclaimedRoutesTo(ctx context.Context, addrs []string) (routes []location.Route, err error) {
	unclaimed := rt.inv.VMs(func(vm fleet.VM) bool { return rt.inv.stale[vm.Name] })
	if len(unclaimed) == 0 {
		return nil, nil
	}
	hosts, answered := rt.pastWitnesses(), 0
	leadsTo := map[routeKey][]string{}
	for _, answer := range fleet.InOrder(rt.readRoutes(ctx, hosts, addrs)) {
		if answer != nil {
			answered++
		}
		for _, route := range answer.GetRoutes() {
			key := routeKey{route.Vni, fleet.MAC(route.Mac)}
			leadsTo[key] = append(leadsTo[key], route.Addr)
		}
	}
	if answered == 0 && len(hosts) > 0 {
		return nil, fmt.Errorf("%s has not shown its routes", hosts[0].Name)
	}
	for _, vm := range unclaimed {
		if said := leadsTo[routeKey{vm.VNI, vm.MAC}]; 2*len(said) > answered {
			addr, _ := netip.ParseAddr(said[0]) // which package boundary has checked
			routes = append(routes, location.Route{Key: location.KeyOf(vm.NIC), Host: addr})
		}
	}
	return routes, nil
}

// PastSequences asks the past witnesses for the sequences of these NICs' routes. It returns a list
// for each that has answered, with zero for no route.
func (rt *Routes) PastSequences(ctx context.Context, nics []fleet.NIC) (tables [][]uint32, err error) {
	hosts := rt.pastWitnesses()
	if tables = rt.readSequences(ctx, hosts, nics); len(tables) == 0 && len(hosts) > 0 {
		return nil, fmt.Errorf("%s has not shown its routes", hosts[0].Name)
	}
	return tables, nil
}

// readSequences returns a list for each host that has answered.
func (rt *Routes) readSequences(ctx context.Context, hosts []Host, nics []fleet.NIC) (tables [][]uint32) {
	request := &agentv1.SequencesRequest{}
	for _, nic := range nics {
		request.Routes = append(request.Routes, &agentv1.Route{Vni: nic.VNI, Mac: nic.MAC[:]})
	}
	ctx, cancel := context.WithTimeout(ctx, nextHopsTimeout)
	defer cancel()
	answers := make([][]uint32, len(hosts))
	var asks sync.WaitGroup
	for i := range answers {
		agent, err := rt.inv.Agent(hosts[i].Name)
		if err != nil {
			continue
		}
		asks.Go(func() {
			if answer, err := agent.Sequences(ctx, connect.NewRequest(request)); err == nil {
				answers[i] = answer.Msg.Sequences
			}
		})
	}
	asks.Wait()
	return slices.DeleteFunc(answers, func(answer []uint32) bool { return len(answer) != len(nics) })
}
