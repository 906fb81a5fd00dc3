package layout

import (
	"fmt"
	"math/bits"
	"net/netip"

	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// serviceMachines is how many of the machines take the nodes outside the racks:
// those that are left when each host has one to itself, or else all of them.
func serviceMachines(f scenario.Fleet, machines int) int {
	if spare := machines - f.Racks*f.HostsPerRack; spare > 0 {
		return spare
	}
	return machines
}

// probeHosts names the hosts of the clients that probe every VM.
func probeHosts(s *scenario.Scenario, machines int) []string {
	const subnetSize = 250
	needed := (len(s.VMs()) + vmsPerProbeHost - 1) / vmsPerProbeHost
	hosts := []string{probeHost}
	for i := 1; i < min(needed, serviceMachines(s.Fleet, machines), subnetSize); i++ {
		hosts = append(hosts, fmt.Sprint(probeHost, i))
	}
	return hosts
}

// simNodes halves the addresses of the simulated hosts, for as long as there are
// too many for one machine and there are machines to spare.
func simNodes(f scenario.Fleet, machines int) []Node {
	addressBits, count := bits.Len(uint(simHostCount(f))), 1
	for 1<<addressBits > simHostsPerMachine && 2*count <= serviceMachines(f, machines) {
		addressBits, count = addressBits-1, 2*count
	}
	nodes := make([]Node, count)
	for i := range nodes {
		block := netip.PrefixFrom(simhosts.Addr(i<<addressBits), 32-addressBits)
		nodes[i].Node = topology.Node{Name: fmt.Sprint("simhosts", i), Addr: addr(0, 5, i), Block: block}
	}
	return nodes
}

// assignMachines gives every node to one of the machines. The racks' hosts take the
// last machines, in order and evenly. The other nodes go round the first machines,
// in the order below, so that the operator is on part 0 and replicas are apart.
func (l *Layout) assignMachines(machines int) {
	f := l.Scenario.Fleet
	racked := f.Racks * f.HostsPerRack
	taken := min(racked, machines)
	for i := range racked {
		l.Hosts[i].Part = machines - taken + i*taken/racked
	}
	turn := 1
	for _, nodes := range [][]Node{l.Stores, l.Controllers, l.Reflectors, l.Hosts[racked:], l.SimNodes} {
		for i := range nodes {
			nodes[i].Part = turn % serviceMachines(f, machines)
			turn++
		}
	}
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
