package lab

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/multimachine"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
)

// bootPatience is how long each stage of starting may take. It is there to name
// what is stuck, so it is generous even for a busy machine.
const bootPatience = 3 * time.Minute

// A lab is a fleet that is running.
type lab struct {
	Config
	layout
	progress *progress
	fail     context.CancelCauseFunc // ends the lab, which cannot go on
	recorder *recorder               // nil in a lab that only stays up

	// governed ends when faults have left no controller that could ever lead.
	governed context.Context
	ungovern context.CancelFunc

	// These are nil on one machine.
	outside *topology.Namespace  // the machine's own
	peers   []*multimachine.Peer // of part 0, all the others; of another, part 0

	// These are set by boot.
	net       *topology.Network
	authority *pki.Authority
	machines  map[string]*machine
	api       *client.Client
	ledger    *ledger.Client
	image     linux.Image
	extras    extras
	ports     ports
}

func newLab(c Config, fail context.CancelCauseFunc) (*lab, error) {
	l := &lab{Config: c, layout: layOut(c), progress: newProgress(c.Quiet), fail: fail}
	l.governed, l.ungovern = context.WithCancel(context.Background())
	return l, os.MkdirAll(LogDir(c.Dir), 0o755)
}

// boot starts everything in the order in which it is needed, and returns the
// VMs once they run.
func (l *lab) boot(ctx context.Context) ([]fleet.VM, error) {
	f := l.Scenario.Fleet
	l.progress.say("%s: starting %s in %s (seed %d)", cmp.Or(l.Scenario.Name, "lab"),
		show.Count(f.Racks*f.HostsPerRack, "host"), show.Count(f.Racks, "rack"), l.Scenario.Seed)
	if err := cmp.Or(l.wire(), l.buildGuest()); err != nil {
		return nil, err
	}
	if err := l.certify(); err != nil {
		return nil, err
	}
	if err := l.gather(ctx); err != nil {
		return nil, err
	}
	if err := l.startServices(ctx, l.stores); err != nil {
		return nil, err
	}
	if err := l.connect(); err != nil {
		return nil, err
	}
	if err := l.registerCrowd(ctx); err != nil {
		return nil, err
	}
	if err := l.startServices(ctx, slices.Concat(l.reflectors, l.controllers, l.hosts)); err != nil {
		return nil, err
	}
	var vms []fleet.VM
	both, starting := errgroup.WithContext(ctx)
	both.Go(func() error {
		return l.everywhere(func() error { return l.startCrowd(starting) }, "StartCrowd", Nothing{})
	})
	both.Go(func() (err error) {
		vms, err = l.createVMs(starting)
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	if err := l.everywhere(func() error { return l.awaitRoutes(ctx, vms) }, "AwaitRoutes", vms); err != nil || l.Record != "" {
		return vms, err // a run's clients wait for the guests themselves
	}
	return vms, l.unlessAGuestDies(ctx, func() error { return l.awaitGuests(ctx, vms) })
}

func (l *lab) wire() (err error) {
	plan := topology.Plan{
		Nodes:    []topology.Node{l.operator.Node},
		Parts:    l.parts(),
		OneQueue: !l.Scenario.Fleet.Priorities,
		Switch:   func(name string) *exec.Cmd { return sandbox.Self(topology.SwitchVerb, name) },
	}
	for _, rack := range l.Scenario.Fleet.RackNames() {
		plan.Racks = append(plan.Racks, topology.Rack{Name: rack, Uplink: l.Scenario.Fleet.RackUplink})
	}
	for _, n := range l.crowds {
		plan.Nodes = append(plan.Nodes, n.Node)
	}
	l.machines = map[string]*machine{}
	for _, n := range l.daemons() {
		plan.Nodes = append(plan.Nodes, n.Node)
		l.machines[n.Name] = &machine{node: n, lab: l, args: l.commandLine(n), harms: map[scenario.FaultKind]int{}}
	}
	if l.net, err = topology.Build(plan); err != nil {
		return err
	}
	return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
}

func (l *lab) certify() (err error) {
	if l.authority, err = pki.NewAuthority(); err != nil {
		return err
	}
	return cmp.Or(l.authority.Save(l.authorityDir()), l.issueCertificates())
}

func (l *lab) authorityDir() string { return filepath.Join(l.Dir, nodesDir, "authority") }

func (l *lab) issueCertificates() error {
	if err := os.WriteFile(peerKeys, fmt.Appendf(nil, "%s: lab\n", l.operator.Addr), 0o600); err != nil {
		return err
	}
	return each(l.here(append(l.daemons(), l.operator)), func(n node) error {
		return l.authority.Issue(n.certs(l.Dir), n.role, n.Name, n.Addr)
	})
}

// commandLine is how an operator would start the node's daemon, and then the
// hooks by which a run watches it and makes it lag.
func (l *lab) commandLine(n node) []string {
	list := func(nodes []node) string { return daemon.Addrs(addrs(nodes)).String() }
	bits := func(r fleet.Rate) string { return fmt.Sprintf("%fMbit", r/fleet.Mbit) }
	args := []string{string(n.role), "--name", n.Name, "--addr", n.Addr.String(),
		"--data", n.disk(l.Dir), "--certs", n.certs(l.Dir), "--store", list(l.stores)}
	switch n.role {
	case pki.Reflector:
		args = append(args, "--lag-socket", n.lagSocket(), "--peer-keys", peerKeys)
	case pki.Controller:
		args = append(args, "--reflectors", list(l.reflectors))
	case pki.Host:
		args[0] = "agent"
		args = append(args, "--rack", cmp.Or(n.Rack, record.OwnRack), "--memory", fmt.Sprintf("%dKiB", n.memory/fleet.KiB),
			"--link", bits(cmp.Or(n.Link, l.Scenario.Fleet.HostLink)), "--reflectors", list(l.reflectors), "--run", n.run())
		if n.Rack != "" {
			args = append(args, "--uplink", bits(l.Scenario.Fleet.RackUplink))
		}
		if l.Record != "" {
			args = append(args, "--witness", n.witness(), "--observer", observerSocket)
			if held := heldPhases(l.Scenario); len(held) > 0 {
				args = append(args, "--hold", strings.Join(held, ","))
			}
		}
	}
	return args
}

// peerKeys lets another EVPN speaker be tried in the lab's own namespace.
const peerKeys = sandbox.RunDir + "/peer-keys.yaml"

// run is where a node keeps what a power cut would lose.
func (n node) run() string       { return filepath.Join(sandbox.RunDir, "run", n.Name) }
func (n node) lagSocket() string { return filepath.Join(n.run(), "lag") }

// witness is the lab's evidence and not the host's, so it outlasts a power cut.
func (n node) witness() string { return filepath.Join(sandbox.RunDir, "witness", n.Name) }

func (l *lab) startServices(ctx context.Context, nodes []node) error {
	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	return each(nodes, func(n node) error {
		m := l.machines[n.Name]
		if err := m.flipSwitch(true); err != nil {
			return err
		}
		if err := m.awaitHealth(ctx); err != nil {
			return fmt.Errorf("%s did not become ready: %w%s", n.Name, err, l.logTail(n.Name))
		}
		return nil
	})
}

// connect makes the lab an operator of its own fleet.
func (l *lab) connect() error {
	id, err := pki.Load(l.operator.certs(l.Dir))
	if err != nil {
		return err
	}
	l.ledger = ledger.Open(id, addrs(l.stores))
	l.api, err = client.New(l.operatorConfig(l.Dir))
	return err
}

// pick lists the machines of those names.
func (l *lab) pick(names ...string) []*machine {
	machines := make([]*machine, len(names))
	for i, name := range names {
		machines[i] = l.machines[name]
	}
	return machines
}
