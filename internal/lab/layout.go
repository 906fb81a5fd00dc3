package lab

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/pki"
)

// A run has a few things that are not in its scenario, and that no step or
// fault can name.
const (
	// probeHost has the clients that probe every VM, so that they are never on
	// the same host as the VM.
	probeHost = "lab-probe"

	// controlVM never moves. It has a host of its own only if every one of the
	// scenario's might be drained or lose it.
	controlVM     = "lab-control"
	controlHost   = "lab-control"
	controlMemory = 16 * fleet.MiB
)

// A node is one machine of the fleet, as planned.
type node struct {
	topology.Node
	role   pki.Role
	memory fleet.Bytes // of a host
}

// A layout names every node and gives it an address.
type layout struct {
	operator                        node // the lab itself
	stores, reflectors, controllers []node
	hosts                           []node // the racks', then the lab's own
	crowds                          []node // which have the endpoints beyond the racks
	probes                          []string
	controlAt                       string
}

func layOut(c Config) layout {
	s, f := c.Scenario, c.Scenario.Fleet
	machines := max(len(c.Peers), 1)
	lay := layout{
		operator:    services(pki.Operator, 0, 1)[0],
		stores:      services(pki.Store, 1, f.StoreMembers),
		reflectors:  services(pki.Reflector, 2, f.Reflectors),
		controllers: services(pki.Controller, 3, f.Controllers),
		crowds:      crowdNodes(f, machines),
	}
	lay.operator.Here = true
	if c.Record != "" {
		lay.controlAt, lay.probes = placeControl(s), probeHosts(s, machines)
	}
	for r := range f.Racks {
		for h := range f.HostsPerRack {
			lay.addHost(scenario.HostName(r, h), scenario.RackName(r), addr(1+r, 0, h), f.HostLink, f.HostMemory)
		}
	}
	for i, name := range lay.probes {
		lay.addHost(name, "", addr(0, 4, i), 0, 0)
	}
	if lay.controlAt == controlHost {
		lay.addHost(controlHost, "", addr(0, 6, 0), f.HostLink, 0)
	}
	lay.deal(f, machines)
	return lay
}

func services(role pki.Role, subnet, count int) []node {
	nodes := make([]node, count)
	for i := range nodes {
		nodes[i] = node{Node: topology.Node{Name: fmt.Sprint(role, i), Addr: addr(0, subnet, i)}, role: role}
	}
	return nodes
}

func (lay *layout) addHost(name, rack string, addr netip.Addr, link fleet.Rate, memory fleet.Bytes) {
	if name == lay.controlAt {
		memory += controlMemory // so that the scenario's VMs have all that it gave them
	}
	lay.hosts = append(lay.hosts, node{topology.Node{Name: name, Rack: rack, Addr: addr, Link: link}, pki.Host, memory})
}

func addr(rack, subnet, i int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(rack), byte(subnet), byte(i + 1)})
}

// placeControl picks the control VM's host. To show the harm to bystanders it
// should be where moves arrive, and to show nothing else it must be left alone.
func placeControl(s *scenario.Scenario) string {
	var arrivals, disturbed []string
	for _, step := range s.Steps {
		arrivals = append(append(arrivals, step.To), step.Via...)
		if step.Verb == scenario.Drain || step.Verb == scenario.PowerOff {
			disturbed = append(disturbed, step.Subject)
		}
	}
	for _, f := range s.Faults {
		if !f.Do.CutsPower() && f.Do != scenario.FreezeAll && f.Do != scenario.Cut {
			continue
		}
		if f.Target == scenario.Source || f.Target == scenario.Destination || f.Target == scenario.AnyHost {
			return controlHost
		}
		disturbed = append(disturbed, string(f.Target))
	}
	disturbed = s.Fleet.Hosts(disturbed...)
	for _, host := range append(s.Fleet.Hosts(arrivals...), s.Fleet.AllHosts()...) {
		if !slices.Contains(disturbed, host) {
			return host
		}
	}
	return controlHost
}

func (lay layout) daemons() []node {
	return slices.Concat(lay.stores, lay.reflectors, lay.controllers, lay.hosts)
}

func (lay layout) operatorConfig(dir string) client.Config {
	return client.Config{Controllers: addrs(lay.controllers), Certs: lay.operator.certs(dir)}
}

// A node's certificates are apart from its disk, so that they survive a wipe.
func (n node) certs(dir string) string { return filepath.Join(dir, nodesDir, n.Name, "certs") }
func (n node) disk(dir string) string  { return filepath.Join(dir, nodesDir, n.Name, "disk") }

func addrs(nodes []node) []netip.Addr {
	list := make([]netip.Addr, len(nodes))
	for i, n := range nodes {
		list[i] = n.Addr
	}
	return list
}

func names(nodes []node) []string {
	list := make([]string, len(nodes))
	for i, n := range nodes {
		list[i] = n.Name
	}
	return list
}

func (n node) isHost() bool { return n.role == pki.Host }
