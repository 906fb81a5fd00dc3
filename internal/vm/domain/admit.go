package domain

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file holds the checks of a live migration. A dry run and a move both call checkSource and
// checkDestination, so a check that is added to either is made by both.

// checkSource names every reason why a domain that runs here can move nowhere.
func (c Config) checkSource(daemon *libvirt.Conn, vm fleet.Spec) error {
	domain := libvirt.Handle(vm.Name, vm.Domain.UUID)
	definition, err := daemon.Definition(domain)
	if err != nil {
		return err
	}
	return libvirt.Obstacles(
		definition.Is(vm),
		c.checkNotEmulated(vm, definition.IsEmulated()),
		c.checkFreezable(vm),
		daemon.CheckHook(c.Markers),
		daemon.CheckMovable(domain, definition),
	)
}

// checkDestination names every reason why this host cannot take a domain. received is the verdict
// of a libvirt.Reception, which compares the domain's definitions with this host.
func (c Config) checkDestination(daemon *libvirt.Conn, reception *libvirt.Reception, vm fleet.Spec, emulated bool, received error) error {
	return libvirt.Obstacles(
		daemon.CheckName(libvirt.Handle(vm.Name, vm.Domain.UUID)),
		c.checkNotEmulated(vm, emulated),
		daemon.CheckHook(c.Markers),
		reception.CheckNameLookup(daemon, vm.Policy),
		received,
	)
}

// checkNotEmulated refuses a guest whose writes QEMU's migration can miss. Ferry may find that only after the commit.
func (c Config) checkNotEmulated(vm fleet.Spec, emulated bool) error {
	if emulated && !c.MoveEmulated {
		return fmt.Errorf("the domain %s is emulated, and QEMU's migration can corrupt the memory of such a guest; "+
			"shut it down, and start it on another host or with <domain type='kvm'>", vm.Name)
	}
	return nil
}

func (c Config) checkFreezable(vm fleet.Spec) error {
	pid, err := c.Daemon.Pid(vm.Name)
	if err == nil {
		_, err = freezableCgroup(pid)
	}
	return err
}

// NeedsOf is the source's part of a dry run. It fails if a domain that runs here can move nowhere, and
// even then returns the needs, unless it cannot find them.
func (c Config) NeedsOf(ctx context.Context, vm fleet.Spec) (needs libvirt.Needs, err error) {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return needs, err
	}
	refusal := c.checkSource(daemon, vm)
	if needs, err = daemon.NeedsOf(libvirt.Handle(vm.Name, vm.Domain.UUID), c.Addr); err == nil {
		return needs, refusal
	}
	if refusal == nil || libvirt.IsOnlyBlockJob(refusal) {
		refusal = err
	}
	return libvirt.Needs{}, refusal
}

// NewReception begins the checks of one dry run, or of one move.
func (c Config) NewReception() *libvirt.Reception {
	return &libvirt.Reception{Rules: c.Arrivals, Agent: c.Addr, Pins: c.Pins}
}

// Admit is the destination's part of a dry run. It says why this host could not take a domain,
// beside those that the reception has admitted.
func (c Config) Admit(ctx context.Context, reception *libvirt.Reception, vm fleet.Spec, needs libvirt.Needs) error {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return err
	}
	return c.checkDestination(daemon, reception, vm, needs.IsEmulated(), reception.Admit(daemon, needs))
}
