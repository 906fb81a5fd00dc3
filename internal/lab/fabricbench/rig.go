package fabricbench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/pki"
)

const (
	// movers is a rack's VMs. They are among the Setup's routes.
	movers = 1200

	// waitTimeout bounds any one wait. It is there to name what is stuck.
	waitTimeout = 3 * time.Minute

	bgpd = "/usr/lib/frr/bgpd"
)

// A rig is a Setup, running.
type rig struct {
	Setup
	dir string

	net                *topology.Network
	stores, reflectors []*node
	ledger             *ledger.Client
	simHosts           *simhosts.Group

	hosts  []fleet.Host
	vms    []fleet.VM
	movers []fleet.VM // the first of vms, as the ledger has them now
}

type node struct {
	topology.Node
	role pki.Role
	cmd  *exec.Cmd
}

func nodes(role pki.Role, subnet byte, count int) (list []*node) {
	for i := range count {
		addr := netip.AddrFrom4([4]byte{10, 0, subnet, byte(1 + i)})
		list = append(list, &node{Node: topology.Node{Name: fmt.Sprint(role, i), Addr: addr}, role: role})
	}
	return list
}

func addrs(nodes []*node) (list []netip.Addr) {
	for _, n := range nodes {
		list = append(list, n.Addr)
	}
	return list
}

func (r *rig) recordDir() string    { return filepath.Join(sandbox.RunDir, "record") }
func (r *rig) authorityDir() string { return filepath.Join(sandbox.RunDir, "authority") }
func (r *rig) certs(n *node) string { return filepath.Join(sandbox.RunDir, "certs", n.Name) }

// build makes the network, and a ledger that holds every host and VM.
func (r *rig) build(ctx context.Context) (err error) {
	r.stores, r.reflectors = nodes(pki.Store, 1, 3), nodes(pki.Reflector, 2, r.Reflectors)
	if err := r.buildNetwork(); err != nil {
		return err
	}
	operator, err := r.issueCertificates()
	if err != nil {
		return err
	}
	if err := r.start(r.stores...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	r.ledger = ledger.Open(operator, addrs(r.stores))
	incarnation, err := r.ledger.NextIncarnation(ctx, "")
	if err != nil {
		return fmt.Errorf("wait for the store: %w (its logs are in %s)", err, r.dir)
	}
	r.hosts = simhosts.Hosts(r.Endpoints)
	r.vms = simhosts.Fillers(r.hosts, r.Routes, incarnation)
	r.movers = r.vms[:min(movers, r.Routes)]
	for i := range r.movers {
		r.movers[i].MAC = fleet.MAC(binary.BigEndian.AppendUint32([]byte{2, 0}, uint32(i))) // not a filler's, so it is recorded
	}
	return errors.Join(r.ledger.RegisterHost(ctx, r.hosts...), r.ledger.Create(ctx, r.vms...))
}

func (r *rig) buildNetwork() (err error) {
	plan := topology.Plan{
		Switch: func(name string) *exec.Cmd { return sandbox.Self(topology.SwitchVerb, name) },
		Nodes: []topology.Node{
			{Name: "operator", Addr: netip.MustParseAddr("10.0.0.1"), Here: true},
			{Name: "simhosts", Addr: netip.MustParseAddr("10.0.0.2"), Block: simhosts.Block},
		},
	}
	for _, n := range slices.Concat(r.stores, r.reflectors) {
		plan.Nodes = append(plan.Nodes, n.Node)
	}
	if r.net, err = topology.Build(plan); err != nil {
		return err
	}
	return errors.Join(r.shape(r.Link), netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
}

// shape sets the rate of the reflectors' links. Zero is unshaped.
func (r *rig) shape(rate fleet.Rate) (err error) {
	for _, n := range r.reflectors {
		err = errors.Join(err, r.net.Slow(n.Name, rate))
	}
	return err
}

func (r *rig) issueCertificates() (operator *pki.Identity, err error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	for _, n := range slices.Concat(r.stores, r.reflectors) {
		if err := authority.Issue(r.certs(n), n.role, n.Name, n.Addr); err != nil {
			return nil, err
		}
	}
	if err := authority.Save(r.authorityDir()); err != nil {
		return nil, err
	}
	return authority.Identity(pki.Operator, "bench")
}

// startFabric returns when every endpoint has every route.
func (r *rig) startFabric(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	config := simhosts.Config{Hosts: r.hosts, VMs: r.vms, Reflectors: addrs(r.reflectors), Record: r.recordDir()}
	if !r.FRR {
		config.Authority = r.authorityDir()
	}
	ns, err := r.net.Namespace("simhosts")
	if err == nil {
		err = r.start(r.reflectors...)
	}
	if err == nil {
		r.simHosts, err = simhosts.Start(ctx, config, func() *exec.Cmd { return sandbox.Self(simhosts.Verb) }, ns.Start)
	}
	if err == nil {
		_, err = r.simHosts.Await(ctx, r.Routes)
	}
	return err
}

func (r *rig) start(nodes ...*node) error {
	for _, n := range nodes {
		if err := r.startOne(n); err != nil {
			return fmt.Errorf("start %s: %w", n.Name, err)
		}
	}
	return nil
}

func (r *rig) startOne(n *node) (err error) {
	n.cmd = sandbox.Self(string(n.role), "--addr", n.Addr.String(), "--certs", r.certs(n),
		"--data", filepath.Join(sandbox.RunDir, "data", n.Name), "--store", daemon.Addrs(addrs(r.stores)).String())
	if n.role == pki.Reflector && r.Reflectors > 2 {
		n.cmd.Args = append(n.cmd.Args, "--mesh", daemon.Addrs(addrs(r.reflectors)).String())
	}
	if n.role == pki.Reflector && r.FRR {
		if n.cmd, err = frrReflector(n); err != nil {
			return err
		}
	}
	log, err := os.Create(filepath.Join(r.dir, n.Name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	n.cmd.Stdout, n.cmd.Stderr = log, log
	ns, err := r.net.Namespace(n.Name)
	if err != nil {
		return err
	}
	return ns.Start(n.cmd)
}

// frrConfig puts every endpoint in one update group, with no advertisement delay
// and the largest batches that bgpd allows.
const frrConfig = `log stdout critical
router bgp %[1]d
 bgp router-id %[2]s
 no bgp default ipv4-unicast
 write-quanta 64
 read-quanta 10
 neighbor hosts peer-group
 neighbor hosts remote-as %[1]d
 neighbor hosts advertisement-interval 0
 bgp listen limit 65535
 bgp listen range %[3]s peer-group hosts
 address-family l2vpn evpn
  neighbor hosts activate
  neighbor hosts route-reflector-client
`

func frrReflector(n *node) (*exec.Cmd, error) {
	if _, err := os.Stat(bgpd); err != nil {
		return nil, fmt.Errorf("%w (install Debian's frr)", err)
	}
	dir := filepath.Join(sandbox.RunDir, "frr", n.Name)
	config := filepath.Join(dir, "bgpd.conf")
	err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(config, fmt.Appendf(nil, frrConfig, evpn.AS, n.Addr, simhosts.Block), 0o644))
	return exec.Command(bgpd, "--no_zebra", "--skip_runas", "--vty_port", "0", "--vty_socket", dir,
		"--pid_file", filepath.Join(dir, "pid"), "--config_file", config), err
}

func (r *rig) reflectorPids() (pids []int) {
	for _, n := range r.reflectors {
		pids = append(pids, n.cmd.Process.Pid)
	}
	return pids
}

func kill(nodes ...*node) {
	for _, n := range nodes {
		n.cmd.Process.Kill()
		_ = n.cmd.Wait() // it was killed
	}
}
