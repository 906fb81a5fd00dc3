package lab

import (
	"context"
	"fmt"
	"os/exec"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/location"
)

// extras are the endpoints beyond the racks, and the VMs that they pretend to have.
type extras struct {
	hosts   []fleet.Host
	fillers []fleet.VM
	running *simhosts.Group // nil if there are none
}

func extraEndpoints(f scenario.Fleet) int { return f.Endpoints - f.Racks*f.HostsPerRack }

// registerCrowd writes the extras into the ledger. Reflectors that start
// afterwards take them in at one gulp.
func (l *lab) registerCrowd(ctx context.Context) error {
	f := l.Scenario.Fleet
	if extraEndpoints(f) == 0 {
		return nil
	}
	l.progress.say("registering %d endpoints and %d routes", f.Endpoints, f.Routes)
	whileUp := ctx
	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	incarnation, err := l.ledger.Incarnation(ctx)
	if err != nil {
		return err
	}
	l.planCrowd(incarnation)
	if err := l.ledger.RegisterHost(ctx, l.extras.hosts...); err != nil {
		return fmt.Errorf("register the extra endpoints: %w", err)
	}
	if err := l.ledger.Create(ctx, l.extras.fillers...); err != nil {
		return fmt.Errorf("register the extra routes: %w", err)
	}
	go l.keepCrowdRegistered(whileUp, incarnation)
	return nil
}

// keepCrowdRegistered does for the extras what an agent does for its host when
// the store may have forgotten it.
func (l *lab) keepCrowdRegistered(ctx context.Context, known string) {
	for ctx.Err() == nil {
		next, err := l.ledger.NextIncarnation(ctx, known)
		if err == nil && l.ledger.RegisterHost(ctx, l.extras.hosts...) == nil {
			known = next
		}
	}
}

func (l *lab) planCrowd(incarnation string) {
	if f := l.Scenario.Fleet; extraEndpoints(f) > 0 {
		l.extras.hosts = simhosts.Hosts(extraEndpoints(f))
		l.extras.fillers = simhosts.Fillers(l.extras.hosts, f.Routes-len(l.Scenario.VMs()), incarnation)
	}
}

// startCrowd starts the extras of this machine, which has one crowd at most.
func (l *lab) startCrowd(ctx context.Context) error {
	here := l.here(l.crowds)
	if len(here) == 0 || len(l.extras.hosts) == 0 {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(l.extras.hosts), func(h fleet.Host) bool { return !here[0].Block.Contains(h.Addr) })
	ns, err := l.net.Namespace(here[0].Name)
	if err != nil {
		return err
	}
	config := simhosts.Config{
		Hosts: members, VMs: l.extras.fillers, Reflectors: addrs(l.reflectors),
		Authority: l.authorityDir(), Record: l.Record,
	}
	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	l.extras.running, err = simhosts.Start(ctx, config, func() *exec.Cmd { return sandbox.Self(simhosts.Verb) }, ns.Start)
	return err
}

// awaitRoutes returns once every endpoint on this machine has the routes of vms,
// and of the fillers.
func (l *lab) awaitRoutes(ctx context.Context, vms []fleet.VM) error {
	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	if l.extras.running != nil {
		if _, err := l.extras.running.Await(ctx, len(vms)+len(l.extras.fillers)); err != nil {
			return err
		}
	}
	return l.awaitHosts(ctx, vms)
}

func (l *lab) awaitHosts(ctx context.Context, vms []fleet.VM) error {
	return each(l.pick(names(l.here(l.hosts))...), func(host *machine) error {
		return await(ctx, func() error { return host.knows(vms) })
	})
}

// knows says which of the VMs has no route in the host's kernel.
func (m *machine) knows(vms []fleet.VM) error {
	table, err := m.openTable()
	if err != nil {
		return err
	}
	defer table.Close()
	for _, vm := range vms {
		if _, ok, err := table.Lookup(location.KeyOf(vm.NIC)); err != nil {
			return err
		} else if !ok {
			return fmt.Errorf("%s has not learnt where %s is%s", m.Name, vm.Name, m.lab.logTail(m.Name))
		}
	}
	return nil
}

func (m *machine) openTable() (table *forwarder.Table, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ns == nil {
		return nil, fmt.Errorf("%s is powered off", m.Name)
	}
	err = m.ns.Do(func() (err error) {
		table, err = forwarder.OpenTable()
		return err
	})
	return table, err
}
