package layout

import (
	"net/netip"

	"github.com/tallowmere/ferry/internal/agent/rehearsal"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/modelled"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// modelHosts gives each rack of modelled hosts one node, and spreads evenly the hosts whose tables
// are recorded in full.
func (l *Layout) modelHosts() {
	f := l.Scenario.Fleet
	for r, rack := range f.RackNames() {
		block := netip.PrefixFrom(addr(1+r, 0, 0), 24).Masked()
		l.ModelledRacks = append(l.ModelledRacks, Node{Node: topology.Node{Name: rack, Addr: addr(0, 7, r), Block: block, Members: map[string]netip.Addr{}}})
	}
	watchEvery := 1 + len(l.Hosts)*len(l.Scenario.VMs())/mostWatchedRoutes
	for i := range l.Hosts {
		host := &l.Hosts[i]
		host.Modelled, host.Unwatched = true, i%watchEvery != 0
		l.ModelledRacks[i/f.HostsPerRack].Members[host.Name] = host.Addr
	}
}

// ModelledRack describes a rack to its process. vms has the ledger's records, by host.
func (l *Layout) ModelledRack(rack string, vms map[string][]fleet.VM) modelled.Config {
	config := modelled.Config{
		Name: rack, Fleet: l.Scenario.Fleet, Store: Addrs(l.Stores), Reflectors: Addrs(l.Reflectors),
		Authority: l.AuthorityDir(), Links: ModelledLinks, Routes: ModelledRoutes, Record: l.Record,
	}
	if l.Record != "" {
		config.Rehearsal = rehearsal.Config{Observer: ObserverSocket}
		for _, phase := range l.heldPhases() {
			config.Rehearsal.Hold = append(config.Rehearsal.Hold, trace.Phase(phase))
		}
	}
	for _, n := range l.Hosts {
		if n.Rack == rack {
			config.Hosts = append(config.Hosts, modelled.HostConfig{
				Record: l.HostRecord(n), VMs: vms[n.Name], Watched: !n.Unwatched, Certs: l.CertsDir(n), Disk: l.DiskDir(n), Run: n.RunDir(),
			})
		}
	}
	return config
}
