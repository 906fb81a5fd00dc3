// Package testbed is a lab's fleet as it runs, on however many machines.
//
// It boots the fleet, and then lets the rest of the lab reach any node, link or
// tenant's network by name, without knowing which machine has it. It takes nothing
// down: the sandbox does. Steps, faults and evidence are left to other packages.
package testbed

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/multimachine"
	"github.com/tallowmere/ferry/internal/lab/progress"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Testbed is a fleet, seen from the machine that leads the run.
type Testbed struct {
	*layout.Layout
	Local    *machine.Local
	Progress *progress.Printer
	Fail     func(error) // ends the lab, which cannot go on

	// These are set by Boot. The lab is an operator of its own fleet.
	Machines []machine.Machine // by part; the first is Local
	API      *client.Client
	Ledger   *ledger.Client
	VMs      []fleet.VM   // the scenario's and the control, as they began
	SimHosts []fleet.Host // the endpoints beyond the racks

	followers   []*multimachine.Remote // parts 1 and up
	nodes       map[string]*Node
	portsOpened atomic.Uint32

	choosingAddress sync.Mutex
}

// Boot starts everything in the order in which it is needed. It returns once the
// VMs run and every endpoint has their routes. Linux may still be booting in them.
func (b *Testbed) Boot(ctx context.Context) error {
	f := b.Scenario.Fleet
	b.Progress.Printf("%s: starting %s in %s (seed %d)", cmp.Or(b.Scenario.Name, "lab"),
		show.Count(f.Racks*f.HostsPerRack, "host"), show.Count(f.Racks, "rack"), b.Scenario.Seed)
	if err := b.buildMachines(ctx); err != nil {
		return err
	}
	if err := b.StartDaemons(ctx, b.Stores); err != nil {
		return err
	}
	if err := b.connect(); err != nil {
		return err
	}
	if err := b.registerSimHosts(ctx); err != nil {
		return err
	}
	if f.Modelled {
		return b.bootModelled(ctx)
	}
	if err := b.StartDaemons(ctx, slices.Concat(b.Reflectors, b.Controllers, b.Hosts)); err != nil {
		return err
	}
	both, starting := errgroup.WithContext(ctx)
	both.Go(func() error {
		return wait.Each(b.Machines, func(m machine.Machine) error { return m.StartSimHosts(starting) })
	})
	both.Go(func() error { return b.createVMs(starting) })
	if err := both.Wait(); err != nil {
		return err
	}
	routed := slices.DeleteFunc(slices.Clone(b.VMs), func(vm fleet.VM) bool { return vm.Tenant == scenario.Bridges })
	return wait.Each(b.Machines, func(m machine.Machine) error { return m.AwaitRoutes(ctx, routed) })
}

// buildMachines has this machine, and any others, build their share of the fleet.
func (b *Testbed) buildMachines(ctx context.Context) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	if err := cmp.Or(authority.Save(b.AuthorityDir()), b.Local.Build(authority)); err != nil {
		return err
	}
	if others := len(b.Peers) - 1; others > 0 {
		b.Progress.Printf("waiting for %s", show.Count(others, "other part"))
	}
	if b.followers, err = multimachine.Invite(ctx, b.Layout, b.Local.Parts(), b.Fail); err != nil {
		return err
	}
	b.Machines = []machine.Machine{b.Local}
	for _, f := range b.followers {
		b.Machines = append(b.Machines, f)
	}
	b.nodes = map[string]*Node{}
	for _, n := range b.Daemons() {
		b.nodes[n.Name] = &Node{Node: b.Machines[n.Part].Node(n.Name), Name: n.Name, addr: n.Addr, fail: b.Fail}
	}
	return nil
}

// StartDaemons powers the nodes on, if they are off, and waits until they are healthy.
func (b *Testbed) StartDaemons(ctx context.Context, nodes []layout.Node) error {
	ctx, cancel := context.WithTimeout(ctx, machine.BootTimeout)
	defer cancel()
	if err := wait.Each(b.Nodes(layout.Names(nodes)...), func(n *Node) error { return n.SetPower(true) }); err != nil {
		return err
	}
	// One node of each machine is asked at a time. Polling thousands at once would be
	// a greater load than their start.
	byPart := make([][]*Node, len(b.Machines))
	for _, n := range nodes {
		byPart[n.Part] = append(byPart[n.Part], b.Node(n.Name))
	}
	return wait.Each(byPart, func(nodes []*Node) error {
		for _, n := range nodes {
			if err := n.AwaitHealth(ctx); err != nil {
				return fmt.Errorf("%s did not become ready: %w%s", n.Name, err, n.LogTail())
			}
		}
		return nil
	})
}

// CollectRecords copies the other machines' records into this machine's. They must
// have ended their recording.
func (b *Testbed) CollectRecords() error {
	if len(b.followers) > 0 {
		b.Progress.Printf("collecting the records of %s", show.Count(len(b.followers), "other part"))
	}
	var copies errgroup.Group
	copies.SetLimit(recordsCopiedAtOnce)
	for i, f := range b.followers {
		copies.Go(func() error { return f.CopyRecord(record.PartDir(b.Record, i+1)) })
	}
	if err := copies.Wait(); err != nil {
		return fmt.Errorf("collect the records: %w\n  try: copy the other parts' records to this machine, and run ferry lab judge on them all", err)
	}
	return nil
}

func (b *Testbed) connect() error {
	id, err := pki.Load(b.CertsDir(b.Operator))
	if err != nil {
		return err
	}
	b.Ledger = ledger.Open(id, layout.Addrs(b.Stores))
	b.API, err = client.New(b.OperatorConfig())
	return err
}

// registerSimHosts writes the simulated hosts and their VMs into the ledger.
// Reflectors that start afterwards read them all at once.
func (b *Testbed) registerSimHosts(ctx context.Context) error {
	if b.SimHostCount() == 0 {
		return nil
	}
	b.Progress.Printf("registering %d endpoints and %d routes", b.Scenario.Fleet.Endpoints, b.Scenario.Fleet.Routes)
	registering, cancel := context.WithTimeout(ctx, machine.BootTimeout)
	defer cancel()
	incarnation, err := b.Ledger.Incarnation(registering)
	if err != nil {
		return err
	}
	var fillers []fleet.VM
	b.SimHosts, fillers = b.SimHostRecords(incarnation)
	if err := b.sign(fillers); err != nil {
		return err
	}
	if err := b.Ledger.RegisterHost(registering, b.SimHosts...); err != nil {
		return fmt.Errorf("register the simulated hosts: %w", err)
	}
	if err := b.Ledger.Create(registering, fillers...); err != nil {
		return fmt.Errorf("register the simulated hosts' routes: %w", err)
	}
	go b.keepSimHostsRegistered(ctx, incarnation)
	return nil
}

// sign signs each VM's permit and any policy, as a controller does for a VM that it creates.
func (b *Testbed) sign(vms []fleet.VM) error {
	authority, err := pki.LoadAuthority(b.AuthorityDir())
	if err != nil {
		return err
	}
	wait.Do(slices.Collect(slices.Chunk(vms, permitsPerGoroutine)), func(some []fleet.VM) {
		for i := range some {
			if some[i].Policy != (fleet.Policy{}) {
				some[i].Spec = authority.SignSettings(some[i].Spec)
			}
			some[i].Permit = authority.PermitToRun(some[i])
		}
	})
	return nil
}

// keepSimHostsRegistered does for the simulated hosts what an agent does for its
// host when the store may have forgotten it.
func (b *Testbed) keepSimHostsRegistered(ctx context.Context, known string) {
	for ctx.Err() == nil {
		next, err := b.Ledger.NextIncarnation(ctx, known)
		if err == nil && b.Ledger.RegisterHost(ctx, b.SimHosts...) == nil {
			known = next
		}
	}
}
