package machine

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/modelled"
	"github.com/tallowmere/ferry/internal/lab/pathprobe"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/lab/storage"
	"github.com/tallowmere/ferry/internal/lab/tables"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Local is this machine. It must be made inside the lab's sandbox, which also ends
// all that it starts.
type Local struct {
	layout  *layout.Layout
	outside *topology.Namespace // the machine's own; nil unless there are other machines
	fail    func(error)

	// These are nil in a lab that only stays up.
	log      *record.Log
	observer net.Listener

	// These are set by Build.
	authority *pki.Authority
	net       *topology.Network
	nodes     map[string]*node
	image     linux.Image
	storage   *storage.Storage // nil unless it has a node

	// These are empty unless the hosts are modelled.
	racks    []*modelledRack
	modelled map[string]*modelledHost
	links    *modelled.Links

	simHosts *simhosts.Group // nil if the machine has none
	fillers  int             // VMs of all the simulated hosts
	clients  traffic.Group
	tables   *tables.Watcher
	paths    *pathprobe.Probe // nil unless there are other machines

	stopWatchingDelays func() // nil unless they are watched
}

// NewLocal starts the machine's record, if the lab is to have one. It calls fail if
// the lab cannot go on, as when a daemon ends by itself.
func NewLocal(l *layout.Layout, outside *topology.Namespace, fail func(error)) (m *Local, err error) {
	m = &Local{layout: l, outside: outside, fail: fail, nodes: map[string]*node{}, modelled: map[string]*modelledHost{}}
	if err := os.MkdirAll(filepath.Join(l.Dir, layout.LogsDir), 0o755); err != nil || l.Record == "" {
		return m, err
	}
	if m.observer, err = net.Listen("unix", layout.ObserverSocket); err != nil {
		return nil, fmt.Errorf("listen for the agents' events: %w", err)
	}
	if m.log, err = record.Create(l.Record); err == nil && l.Part > 0 {
		m.log.Add(record.Entry{Part: l.Part})
	}
	return m, err
}

// Build makes the machine's share of the network, the Linux guest if one is needed,
// and its nodes' certificates. It starts no daemon.
func (m *Local) Build(authority *pki.Authority) error {
	m.authority = authority
	for _, n := range m.layout.Here(m.layout.Daemons()) {
		m.nodes[n.Name] = &node{Node: n, machine: m, faults: map[scenario.FaultKind]int{}, ports: map[string]*port{}, domains: libvirtd.Witness{Dir: n.WitnessDir()}}
	}
	m.addModelledHosts()
	if err := m.buildNetwork(); err != nil {
		return err
	}
	return cmp.Or(m.shareDisks(), m.buildGuest(), m.issueCertificates(), os.MkdirAll(m.layout.LocalDisksDir(), 0o755))
}

func (m *Local) buildNetwork() (err error) {
	l := m.layout
	plan := topology.Plan{
		Parts:    m.Parts(),
		OneQueue: !l.Scenario.Fleet.Priorities,
		Switch:   func(name string) *exec.Cmd { return sandbox.Self(topology.SwitchVerb, name) },
	}
	for _, rack := range l.Scenario.Fleet.RackNames() {
		if !l.Scenario.Fleet.Modelled {
			plan.Racks = append(plan.Racks, topology.Rack{Name: rack, Uplink: l.Scenario.Fleet.RackUplink})
		}
	}
	for _, n := range slices.Concat([]layout.Node{l.Operator}, l.SimNodes, l.ModelledRacks, realOnes(l.Daemons())) {
		plan.Nodes = append(plan.Nodes, n.Node)
	}
	if l.HasStorageNode() {
		plan.Nodes = append(plan.Nodes, l.Storage.Node)
	}
	if m.net, err = topology.Build(plan); err != nil {
		return err
	}
	return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
}

// buildGuest makes the image that every QEMU guest boots, and their shared disks.
func (m *Local) buildGuest() (err error) {
	if !m.layout.Scenario.HasLinuxGuests() {
		return nil
	}
	m.image, err = linux.BuildForLab(sandbox.RunDir, m.layout.TinyGuests)
	m.image.Isolated, m.image.LeastCPUs = m.layout.IsolatedGuests, m.layout.GuestCPUs
	for _, vm := range m.layout.Scenario.VMs() {
		if vm.Group.Disk && !vm.Group.LocalDisk {
			err = cmp.Or(err, m.makeGuestDisk(m.layout.GuestDisk(vm), vm))
		}
	}
	return err
}

func (m *Local) issueCertificates() error {
	l := m.layout
	if err := os.WriteFile(layout.PeerKeys, fmt.Appendf(nil, "%s: lab\n", l.Operator.Addr), 0o600); err != nil {
		return err
	}
	return wait.Each(l.Here(append(realOnes(l.Daemons()), l.Operator)), func(n layout.Node) error {
		if n.Role == pki.Controller { // it signs permits
			if err := m.authority.Save(l.CertsDir(n)); err != nil {
				return err
			}
		}
		return m.authority.Issue(l.CertsDir(n), n.Role, n.Name, n.Addr)
	})
}

// Parts says where the run's machines are, and which of them this is.
func (m *Local) Parts() topology.Parts {
	return topology.Parts{Addrs: m.layout.Peers, Self: m.layout.Part, Outside: m.outside}
}

// Log is the log of the machine's record.
func (m *Local) Log() *record.Log { return m.log }

// GuestImage is what QEMU guests boot. Its paths are the same on every machine.
func (m *Local) GuestImage() linux.Image { return m.image }

// Node returns nil if the node is not on this machine.
func (m *Local) Node(name string) Node {
	if h := m.modelled[name]; h != nil {
		return h
	}
	if n := m.nodes[name]; n != nil {
		return n
	}
	return nil
}

// realOnes leaves out the modelled hosts.
func realOnes(nodes []layout.Node) []layout.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n layout.Node) bool { return n.Modelled })
}

// hosts lists the machine's nodes that run an agent on a real kernel.
func (m *Local) hosts() (hosts []*node) {
	for _, n := range m.layout.Here(realOnes(m.layout.Hosts)) {
		hosts = append(hosts, m.nodes[n.Name])
	}
	return hosts
}

// SplitUplinks lists the uplinks that are in pieces on several machines.
func (m *Local) SplitUplinks() []topology.Split { return m.net.Splits() }

// The methods below are those of a Network.

func (m *Local) Cut(from, to []string) (func() error, error) { return m.net.Cut(from, to) }

func (m *Local) Slow(link string, rate fleet.Rate) error {
	if m.links != nil && m.links.Slow(link, rate) {
		return nil
	}
	return m.net.Slow(link, rate)
}

func (m *Local) PowerOffSwitch(rack string) error {
	if m.links != nil {
		return nil // a modelled rack has no switch, and each of its hosts is silent by now
	}
	return m.net.PowerOff(rack)
}

func (m *Local) ReadLinks() ([]topology.Reading, error) {
	if m.links != nil {
		return m.links.Read(), nil
	}
	return m.net.Read()
}

func (m *Local) ReadUplink(d topology.Direction) (topology.Usage, error) { return m.net.Used(d) }

func (m *Local) LimitUplink(d topology.Direction, c topology.Ceilings) error { return m.net.Hold(d, c) }
