package machine

import (
	"context"
	"fmt"
	"os/exec"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// StartSimHosts has at most one of the layout's SimNodes to start.
func (m *Local) StartSimHosts(ctx context.Context) error {
	l := m.layout
	here := l.Here(l.SimNodes)
	if len(here) == 0 || l.SimHostCount() == 0 {
		return nil
	}
	ns, err := m.net.Namespace(here[0].Name)
	if err != nil {
		return err
	}
	hosts, fillers := l.SimHostRecords("") // a route does not name the store's incarnation
	config := simhosts.Config{
		Hosts:      slices.DeleteFunc(hosts, func(h fleet.Host) bool { return !here[0].Block.Contains(h.Addr) }),
		VMs:        fillers,
		Reflectors: layout.Addrs(l.Reflectors),
		Authority:  l.AuthorityDir(),
		Record:     l.Record,
	}
	// One machine has no room for three more connections from each of thousands of hosts.
	if len(l.Peers) > 1 {
		config.Store = layout.Addrs(l.Stores)
	}
	ctx, cancel := context.WithTimeout(ctx, BootTimeout)
	defer cancel()
	m.fillers = len(fillers)
	m.simHosts, err = simhosts.Start(ctx, config, func() *exec.Cmd { return sandbox.Self(simhosts.Verb) }, ns.Start)
	return err
}

// AwaitRoutes is part of Machine.
func (m *Local) AwaitRoutes(ctx context.Context, vms []fleet.VM) error {
	ctx, cancel := context.WithTimeout(ctx, BootTimeout)
	defer cancel()
	if m.simHosts != nil {
		if _, err := m.simHosts.Await(ctx, len(vms)+m.fillers); err != nil {
			return err
		}
	}
	for _, rack := range m.racks {
		if err := wait.Until(ctx, func() error { return rack.CheckRoutes(len(vms) + m.fillers) }); err != nil {
			return err
		}
	}
	return m.AwaitKernelRoutes(ctx, vms)
}

// AwaitKernelRoutes is AwaitRoutes without the simulated hosts.
func (m *Local) AwaitKernelRoutes(ctx context.Context, vms []fleet.VM) error {
	return wait.Each(m.hosts(), func(host *node) error {
		return wait.Until(ctx, func() error { return host.checkRoutes(vms) })
	})
}

// checkRoutes says which of the VMs has no route in the host's kernel.
func (n *node) checkRoutes(vms []fleet.VM) error {
	table, err := n.openTable()
	if err != nil {
		return err
	}
	defer table.Close()
	for _, vm := range vms {
		if _, ok, err := table.Lookup(location.KeyOf(vm.NIC)); err != nil {
			return err
		} else if !ok {
			return fmt.Errorf("%s has not learnt where %s is%s", n.Name, vm.Name, n.LogTail())
		}
	}
	return nil
}
