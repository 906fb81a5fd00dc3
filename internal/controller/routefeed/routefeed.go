// Package routefeed sends a host the routes of its VMs' tenants, when the host may not be getting
// them from the reflectors.
//
// A host that is cut off from the reflectors has no routes to newly created VMs, so its own VMs
// could not answer them. Refusing to use such a host would stop every drain while the reflectors
// are down. The routes come from the ledger, as a reflector's do, and never from another host,
// which may lie.
package routefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An Arrival is one move's destination, which must know the VM's tenant by the time that the VM runs there.
type Arrival struct {
	To  string
	Fed time.Time // it has been given the VMs that had appeared by then

	departures uint64 // it was behind, and has been given the whole tenant as of this departure
}

// Feed gives the destination the VMs that have appeared since it was last known to be up to date, which are
// usually none. Any destination may lack those, because it takes a host seconds to find that it is cut off.
//
// A destination that is behind gets the whole tenant, since its routes may lead to hosts that have
// been powered off. Feed fails if such a host does not take them, or if the agent is silent. Run makes
// up for a call that fails otherwise.
func (a *Arrival) Feed(ctx context.Context, inv *inventory.Inventory, vm fleet.Spec) error {
	var tenants []uint32
	for _, nic := range vm.NICs() {
		tenants = append(tenants, nic.VNI)
	}
	if departures := inv.Routes.Departures(); inv.Routes.IsBehind(a.To) && departures > a.departures {
		if !give(ctx, inv, a.To, tenants, time.Time{}) {
			return fmt.Errorf("%s is behind on its routes, and has not taken those of tenant %s", a.To, vm.Tenant)
		}
		a.departures = departures
	}
	host, _ := inv.Host(a.To)
	since, now := a.Fed, time.Now()
	if upToDate := host.Report.HadSession.Add(-unnoticedCut); upToDate.After(since) {
		since = upToDate
	}
	if give(ctx, inv, a.To, tenants, since) {
		a.Fed = now
		return nil
	}
	inv.Poller.Ask(ctx, a.To)
	if host, _ = inv.Host(a.To); host.Report.Silent() {
		return fmt.Errorf("%s does not answer, and may not know the newest VMs of tenant %s", a.To, vm.Tenant)
	}
	return nil
}

// CatchUp gives a host the route of every VM of its tenants. It fails unless the host has installed them all.
func CatchUp(ctx context.Context, inv *inventory.Inventory, host string) error {
	tenants := inv.Routes.TenantsOn(host)
	routes, rights := inv.Routes.RoutesOf(tenants, time.Time{})
	if len(routes) < inv.Routes.CountNICs(tenants) {
		return errors.New("the ledger cannot yet say where some VMs run")
	}
	return learn(ctx, inv, host, agentv1.LearnRequestOf(routes, rights))
}

// Run keeps the hosts that have no session supplied, until ctx ends.
func Run(ctx context.Context, inv *inventory.Inventory) {
	tried := map[string]time.Time{}
	fed := map[string]time.Time{} // the host has all that had changed by then
	for wait.For(ctx, roundInterval) {
		hosts := inv.Routes.HostsWithoutSessions()
		for _, times := range []map[string]time.Time{tried, fed} {
			maps.DeleteFunc(times, func(host string, _ time.Time) bool { return hosts[host] == nil })
		}
		var due []string
		for name, h := range fleet.InOrder(hosts) {
			if len(h.Tenants) > 0 && !h.Changed.Before(fed[name]) {
				due = append(due, name)
			}
		}
		slices.SortStableFunc(due, func(a, b string) int {
			return cmp.Or(cmp.Compare(min(hosts[b].Arrivals, 1), min(hosts[a].Arrivals, 1)), tried[a].Compare(tried[b]))
		})
		due = due[:min(len(due), hostsPerRound)]

		began := time.Now()
		given := make([]bool, len(due))
		var calls sync.WaitGroup
		for i, name := range due {
			calls.Go(func() { given[i] = give(ctx, inv, name, hosts[name].Tenants, time.Time{}) })
		}
		calls.Wait()
		for i, name := range due {
			if tried[name] = began; given[i] {
				fed[name] = hosts[name].AsOf
			}
		}
	}
}

// GiveRights tells a tenant's hosts which of its VMs may hold which virtual IPs. Each of them checks that,
// and takes seconds to find that its reflectors are silent.
//
// It tries until ctx ends, but passes over an agent that is silent, which gets the rights when it is back.
func GiveRights(ctx context.Context, inv *inventory.Inventory, vni uint32) error {
	_, rights := inv.Routes.RoutesOf([]uint32{vni}, time.Time{})
	request := agentv1.LearnRequestOf(nil, rights)
	isSilent := func(name string) bool {
		host, _ := inv.Host(name)
		return host.Report.Silent()
	}
	var calls errgroup.Group
	calls.SetLimit(maxParallelRights)
	for _, host := range slices.DeleteFunc(inv.Routes.HostsOfTenant(vni), isSilent) {
		calls.Go(func() error {
			for !teach(ctx, inv, host, request) {
				if inv.Poller.Ask(ctx, host); isSilent(host) {
					break
				}
				if !wait.For(ctx, roundInterval) {
					return fmt.Errorf("%s has not taken it", host)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// give reports whether there is no need to call again.
func give(ctx context.Context, inv *inventory.Inventory, host string, tenants []uint32, since time.Time) bool {
	routes, rights := inv.Routes.RoutesOf(tenants, since)
	return len(routes) == 0 || teach(ctx, inv, host, agentv1.LearnRequestOf(routes, rights))
}

// teach reports the same.
func teach(ctx context.Context, inv *inventory.Inventory, host string, request *agentv1.LearnRequest) bool {
	err := learn(ctx, inv, host, request)
	if err != nil {
		slog.Debug("cannot give a host its tenants' routes", "host", host, "error", err)
	}
	return err == nil
}

func learn(ctx context.Context, inv *inventory.Inventory, host string, request *agentv1.LearnRequest) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	agent, err := inv.Agent(host)
	if err == nil {
		_, err = agent.Learn(ctx, connect.NewRequest(request))
	}
	return err
}
