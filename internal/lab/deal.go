package lab

import (
	"fmt"
	"math/bits"
	"net/netip"

	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// What one machine is given when there are others to share the work.
const (
	vmsPerProbeHost   = 128 // 13,000 probes a second, and 1,000 more for each move
	maxProbeHosts     = 250 // one subnet
	endpointsPerCrowd = 512 // 2 GiB of tables
)

// homes is how many of the machines take the nodes outside the racks: those that
// are left when each host has one to itself, or else all of them.
func homes(f scenario.Fleet, machines int) int {
	if spare := machines - f.Racks*f.HostsPerRack; spare > 0 {
		return spare
	}
	return machines
}

// probeHosts names the hosts of the clients that probe every VM.
func probeHosts(s *scenario.Scenario, machines int) []string {
	hosts := []string{probeHost}
	for i := 1; i < min(homes(s.Fleet, machines), maxProbeHosts, (len(s.VMs())+vmsPerProbeHost-1)/vmsPerProbeHost); i++ {
		hosts = append(hosts, fmt.Sprint(probeHost, i))
	}
	return hosts
}

// crowdNodes halves the addresses of the endpoints beyond the racks, for as long
// as there are too many for one machine and there are machines to spare.
func crowdNodes(f scenario.Fleet, machines int) []node {
	addressBits, count := bits.Len(uint(extraEndpoints(f))), 1
	for 1<<addressBits > endpointsPerCrowd && 2*count <= homes(f, machines) {
		addressBits, count = addressBits-1, 2*count
	}
	nodes := make([]node, count)
	for i := range nodes {
		block := netip.PrefixFrom(simhosts.Addr(i<<addressBits), 32-addressBits)
		nodes[i].Node = topology.Node{Name: fmt.Sprint("crowd", i), Addr: addr(0, 5, i), Block: block}
	}
	return nodes
}

// deal gives every node to one of the machines. The racks' hosts take the last
// machines, in order and evenly. The others go round the first, in the order
// below, so that the operator is on part 0 and replicas are apart.
func (lay *layout) deal(f scenario.Fleet, machines int) {
	racked := f.Racks * f.HostsPerRack
	taken := min(racked, machines)
	for i := range racked {
		lay.hosts[i].Part = machines - taken + i*taken/racked
	}
	turn := 1
	for _, nodes := range [][]node{lay.stores, lay.controllers, lay.reflectors, lay.hosts[racked:], lay.crowds} {
		for i := range nodes {
			nodes[i].Part = turn % homes(f, machines)
			turn++
		}
	}
}

// here lists those of the nodes that are on this machine.
func (l *lab) here(nodes []node) (here []node) {
	for _, n := range nodes {
		if n.Part == l.Part {
			here = append(here, n)
		}
	}
	return here
}

// needs is the least that this machine must have.
func (c Config) needs() fit.Resources {
	if len(c.Peers) < 2 {
		return fit.Needs(c.Scenario, c.Record != "")
	}
	l := lab{Config: c, layout: layOut(c)}
	return fit.Part{
		Nodes:     names(l.here(l.daemons())),
		Reflector: len(l.here(l.reflectors)) > 0,
		Endpoints: extraEndpoints(c.Scenario.Fleet) * len(l.here(l.crowds)) / len(l.crowds),
	}.Needs(c.Scenario)
}
