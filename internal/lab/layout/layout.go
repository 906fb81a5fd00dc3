// Package layout plans a lab from its scenario: each node's name, address, files
// and command line, and which machine runs it.
//
// A node is one simulated computer of the fleet, such as a host or a reflector. A
// machine is a real computer, which plays one part of the run. Every machine works
// out the same layout for itself. The package starts nothing.
package layout

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/modelled"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/pki"
)

// A run has a few things that are not in its scenario, and that no step or fault
// can name.
const (
	// probeHost has the clients that probe every VM, so that they are never on
	// the same host as the VM.
	probeHost = "lab-probe"

	// ControlVM never moves, so its silence shows the machine's own noise. It gets
	// ControlHost only if every one of the scenario's hosts might be drained or fail.
	ControlVM     = "lab-control"
	ControlHost   = "lab-control"
	ControlMemory = 16 * fleet.MiB
)

// A Config says which lab to plan.
type Config struct {
	Dir            string             // for its disks and logs
	Scenario       *scenario.Scenario // as it is to be played: scaled, and with its Seed
	Record         string             // where a run writes its record; empty for a lab that only stays up
	IsolatedGuests bool               // see linux.Image
	TinyGuests     bool               // see linux.BuildTiny
	GuestCPUs      int                // see linux.Image
	WatchDelays    bool               // see delays.Watch
	WatchCores     bool               // see delays.WatchCores
	AgentFlags     []string           // beyond those that the scenario asks for

	// SharedDisksAt, unless empty, is a directory to share in place of SharedDisks, for disks too large for memory.
	SharedDisksAt string

	// Launchers has, by rack, a program that runs its arguments in its own place, as env does. The
	// rack's agents and libvirt daemons are started through it, so it can give them another QEMU.
	Launchers map[string]string

	// Peers are the machines of a run that is spread over several, and Part is
	// this one's place among them.
	Peers []netip.Addr
	Part  int

	// ServiceMachines is how many of the first Peers run none of the racks' hosts.
	// Zero leaves the choice to the layout.
	ServiceMachines int
}

// A Node is one simulated computer of the fleet.
type Node struct {
	topology.Node
	Role   pki.Role
	memory fleet.Bytes // of a host

	HasLibvirt bool

	// A Modelled host runs in the node of its rack. The record lacks the table of an Unwatched one.
	Modelled, Unwatched bool
}

// A Layout names every node and gives it an address.
type Layout struct {
	Config

	Operator                        Node // the lab itself
	Stores, Reflectors, Controllers []Node
	Hosts                           []Node // the racks', then the lab's own
	SimNodes                        []Node // each runs a share of the simulated hosts
	ModelledRacks                   []Node // each runs the hosts of one rack, if those are modelled

	Storage Node // see HasStorageNode

	ProbeHosts []string
	ControlAt  string // the control VM's host; empty for a lab that only stays up, or is modelled
}

// New plans a lab.
func New(c Config) *Layout {
	s, f := c.Scenario, c.Scenario.Fleet
	machines := divideMachines(c)
	l := &Layout{
		Config:      c,
		Operator:    services(pki.Operator, 0, 1)[0],
		Stores:      services(pki.Store, 1, f.StoreMembers),
		Reflectors:  services(pki.Reflector, 2, f.Reflectors),
		Controllers: services(pki.Controller, 3, f.Controllers),
		SimNodes:    simNodes(f, len(machines.extras)),
	}
	l.Operator.Here = true
	l.Storage.Node = topology.Node{Name: record.StorageLink, Addr: addr(0, 8, 0), Link: f.StorageLink}
	if c.Record != "" && !f.Modelled {
		l.ControlAt, l.ProbeHosts = placeControl(s), probeHosts(s, len(machines.extras))
	}
	for r := range f.Racks {
		for h := range f.HostsPerRack {
			l.addHost(scenario.HostName(r, h), scenario.RackName(r), addr(1+r, 0, h), f.HostLink, f.HostMemory)
			if f.MoveLink > 0 {
				l.Hosts[len(l.Hosts)-1].Move = topology.MoveNetworkOf(r, h, f.MoveLink)
			}
		}
	}
	for i, name := range l.ProbeHosts {
		l.addHost(name, "", addr(0, 4, i), 0, 0)
	}
	if l.ControlAt == ControlHost {
		l.addHost(ControlHost, "", addr(0, 6, 0), f.HostLink, 0)
	}
	if f.Modelled {
		l.modelHosts()
	}
	l.assignMachines(machines)
	return l
}

func services(role pki.Role, subnet, count int) []Node {
	nodes := make([]Node, count)
	for i := range nodes {
		nodes[i] = Node{Node: topology.Node{Name: fmt.Sprint(role, i), Addr: addr(0, subnet, i)}, Role: role}
	}
	return nodes
}

func (l *Layout) addHost(name, rack string, addr netip.Addr, link fleet.Rate, memory fleet.Bytes) {
	if name == l.ControlAt {
		memory += ControlMemory // so that the scenario's VMs have all that it gave them
	}
	l.Hosts = append(l.Hosts, Node{Node: topology.Node{Name: name, Rack: rack, Addr: addr, Link: link}, Role: pki.Host, memory: memory,
		HasLibvirt: rack != "" && l.Scenario.HasDomains()})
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
		if step.Verb == scenario.Prepare || step.Verb == scenario.Drain || step.Verb == scenario.PowerOff || step.Verb == scenario.Rollout {
			disturbed = append(disturbed, step.Places()...)
		}
	}
	for _, f := range s.Faults {
		if !f.Do.CutsPower() && f.Do != scenario.FreezeAll && f.Do != scenario.Cut {
			continue
		}
		if f.Target == scenario.Source || f.Target == scenario.Destination || f.Target == scenario.AnyHost {
			return ControlHost
		}
		disturbed = append(disturbed, string(f.Target))
	}
	disturbed = s.Fleet.Hosts(disturbed...)
	for _, host := range append(s.Fleet.Hosts(arrivals...), s.Fleet.AllHosts()...) {
		if !slices.Contains(disturbed, host) {
			return host
		}
	}
	return ControlHost
}

// HasStorageNode reports whether the shared storage is a node on the spine, with a link of its own.
func (l *Layout) HasStorageNode() bool { return l.Storage.Link > 0 && !l.Scenario.Fleet.Modelled }

// Daemons lists the nodes that run one of Ferry's daemons.
func (l *Layout) Daemons() []Node {
	return slices.Concat(l.Stores, l.Reflectors, l.Controllers, l.Hosts)
}

// HostRecord is the ledger's record of a host, as its agent will register it.
func (l *Layout) HostRecord(n Node) fleet.Host {
	h := fleet.Host{Name: n.Name, Rack: cmp.Or(n.Rack, record.OwnRack), Addr: n.Addr, Memory: n.memory, Link: n.Link, MoveNetwork: n.Move}
	if n.Rack != "" {
		f := l.Scenario.Fleet
		h.Uplink, h.Pod, h.PodUplink = f.RackUplink, f.PodOf(n.Rack), f.PodUplink
	}
	if n.Modelled {
		h.VCPUs = modelled.VCPUs
	}
	return h
}

// SimHostCount is how many of the scenario's endpoints are beyond its racks.
func (l *Layout) SimHostCount() int { return simHostCount(l.Scenario.Fleet) }

func simHostCount(f scenario.Fleet) int { return f.Endpoints - f.Racks*f.HostsPerRack }

// SimHostRecords are the ledger's records of those endpoints, and of the filler VMs that
// they pretend to run.
func (l *Layout) SimHostRecords(incarnation string) (hosts []fleet.Host, fillers []fleet.VM) {
	hosts = simhosts.Hosts(l.SimHostCount())
	return hosts, simhosts.Fillers(hosts, l.Scenario.Fleet.Routes-len(l.Scenario.VMs()), incarnation)
}

// Addrs lists the addresses of the nodes.
func Addrs(nodes []Node) []netip.Addr {
	list := make([]netip.Addr, len(nodes))
	for i, n := range nodes {
		list[i] = n.Addr
	}
	return list
}

// Names lists the names of the nodes.
func Names(nodes []Node) []string {
	list := make([]string, len(nodes))
	for i, n := range nodes {
		list[i] = n.Name
	}
	return list
}
