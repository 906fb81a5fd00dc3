package layout

import (
	"cmp"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// A division says which machines, by part, take which kind of node. The operator is
// always on part 0.
type division struct {
	controlPlane []int // the store's members, the controllers and the reflectors
	extras       []int // the lab's own hosts, such as the probers', and the simulated hosts
	racks        []int // the racks' hosts
}

// divideMachines keeps the racks off the service machines, if there are any. Among
// those, each daemon of the control plane has one to itself if there are enough.
func divideMachines(c Config) division {
	f, machines := c.Scenario.Fleet, max(len(c.Peers), 1)
	apart := cmp.Or(c.ServiceMachines, spareMachines(f, machines))
	services := append(partsFrom(1, cmp.Or(apart, machines)), 0) // part 0 is the last to be given more work
	d := division{racks: partsFrom(apart, machines)}
	if daemons := f.StoreMembers + f.Controllers + f.Reflectors; daemons < apart {
		d.controlPlane, d.extras = services[:daemons], services[daemons:]
	} else {
		next := daemons % len(services)
		d.controlPlane, d.extras = services, slices.Concat(services[next:], services[:next])
	}
	return d
}

// spareMachines is how many machines are left when each host has one to itself, or
// else when each rack has one and there are too few to give each rack two.
func spareMachines(f scenario.Fleet, machines int) int {
	switch hosts := f.Racks * f.HostsPerRack; {
	case machines > hosts:
		return machines - hosts
	case machines > f.Racks && machines < 2*f.Racks:
		return machines - f.Racks
	}
	return 0
}

func partsFrom(first, end int) (parts []int) {
	for part := first; part < end; part++ {
		parts = append(parts, part)
	}
	return parts
}

// probeHosts names the hosts of the clients that probe every VM.
func probeHosts(s *scenario.Scenario, machines int) []string {
	const subnetSize = 250
	needed := (len(s.VMs()) + vmsPerProbeHost - 1) / vmsPerProbeHost
	hosts := []string{probeHost}
	for i := 1; i < min(needed, machines, subnetSize); i++ {
		hosts = append(hosts, fmt.Sprint(probeHost, i))
	}
	return hosts
}

// simNodes halves the addresses of the simulated hosts, for as long as there are
// too many for one machine and there are machines to spare.
func simNodes(f scenario.Fleet, machines int) []Node {
	addressBits, count := bits.Len(uint(simHostCount(f))), 1
	for 1<<addressBits > simHostsPerMachine && 2*count <= machines {
		addressBits, count = addressBits-1, 2*count
	}
	nodes := make([]Node, count)
	for i := range nodes {
		block := netip.PrefixFrom(simhosts.Addr(i<<addressBits), 32-addressBits)
		nodes[i].Node = topology.Node{Name: fmt.Sprint("simhosts", i), Addr: addr(0, 5, i), Block: block}
	}
	return nodes
}

// assignMachines gives every node to one of the machines. The racks' hosts are spread over
// theirs in order. The other nodes go round theirs, so that replicas are apart.
func (l *Layout) assignMachines(machines division) {
	racked := l.Scenario.Fleet.Racks * l.Scenario.Fleet.HostsPerRack
	hasVMs := map[string]bool{}
	for _, vm := range l.Scenario.VMs() {
		hasVMs[vm.Host] = true
	}
	// In a large fleet with its VMs on a few hosts, those hosts do most of the work.
	parts := machines.racks
	busyHostsApart := len(parts) < racked && len(hasVMs) <= len(parts)/2
	var sharing []*Node
	for i := range racked {
		if host := &l.Hosts[i]; busyHostsApart && hasVMs[host.Name] {
			host.Part, parts = parts[0], parts[1:]
		} else {
			sharing = append(sharing, host)
		}
	}
	spread(sharing, parts)
	dealOut(machines.controlPlane, l.Stores, l.Controllers, l.Reflectors)
	dealOut(machines.extras, l.Hosts[racked:], l.SimNodes)
}

// spread divides hosts evenly among parts. It keeps each rack whole if there are racks
// enough, because an uplink that is in pieces has to be arbitrated.
func spread(hosts []*Node, parts []int) {
	var racks []string
	for _, host := range hosts {
		racks = append(racks, host.Rack)
	}
	racks = slices.Compact(racks)
	for i, host := range hosts {
		if len(racks) >= len(parts) {
			host.Part = parts[slices.Index(racks, host.Rack)*len(parts)/len(racks)]
		} else {
			host.Part = parts[i*len(parts)/len(hosts)]
		}
	}
}

func dealOut(parts []int, groups ...[]Node) {
	turn := 0
	for _, nodes := range groups {
		for i := range nodes {
			nodes[i].Part = parts[turn%len(parts)]
			turn++
		}
	}
}

// PartsOfNodes says which machine has each daemon and each simulated host.
func (l *Layout) PartsOfNodes() map[string]int {
	parts := map[string]int{}
	for _, n := range l.Daemons() {
		parts[n.Name] = n.Part
	}
	for _, h := range simhosts.Hosts(l.SimHostCount()) {
		for _, n := range l.SimNodes {
			if n.Block.Contains(h.Addr) {
				parts[h.Name] = n.Part
			}
		}
	}
	return parts
}

// Here lists those of the nodes that are on this machine.
func (l *Layout) Here(nodes []Node) (here []Node) {
	for _, n := range nodes {
		if n.Part == l.Part {
			here = append(here, n)
		}
	}
	return here
}

// Needs is the least that this machine must have to play its part.
func (l *Layout) Needs() fit.Resources {
	if len(l.Peers) < 2 {
		return fit.Needs(l.Scenario, l.Record != "")
	}
	return fit.Part{
		Nodes:     Names(l.Here(l.Daemons())),
		Reflector: len(l.Here(l.Reflectors)) > 0,
		Endpoints: l.SimHostCount() * len(l.Here(l.SimNodes)) / len(l.SimNodes),
	}.Needs(l.Scenario)
}
