package domain

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is the dry run of a move. The keepers ask the same again when the move begins.

// NeedsOf fails if a domain that runs here can move nowhere.
func (c Config) NeedsOf(ctx context.Context, vm fleet.Spec) (needs libvirt.Needs, err error) {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return needs, err
	}
	if err := c.checkSource(daemon, vm); err != nil {
		return needs, err
	}
	return daemon.NeedsOf(libvirt.Handle(vm.Name, vm.Domain.UUID), c.Addr)
}

func (c Config) checkSource(daemon *libvirt.Conn, vm fleet.Spec) error {
	definition, err := daemon.Definition(libvirt.Handle(vm.Name, vm.Domain.UUID))
	if err != nil {
		return err
	}
	if err := c.checkNotEmulated(definition); err != nil {
		return err
	}
	pid, err := c.Daemon.Pid(vm.Name)
	if err != nil {
		return err
	}
	if _, err := freezableCgroup(pid); err != nil {
		return err
	}
	return daemon.CheckHook(c.Markers)
}

// checkNotEmulated refuses a guest whose writes QEMU's migration can miss. Ferry may find that only after the commit.
func (c Config) checkNotEmulated(d *libvirt.Definition) error {
	if d.IsEmulated() && !c.MoveEmulated {
		return fmt.Errorf("the domain %s is emulated, and QEMU's migration can corrupt the memory of such a guest; "+
			"shut it down, and start it on another host or with <domain type='kvm'>", d.Name())
	}
	return nil
}

// NewReception begins the checks of one dry run, or of one move.
func (c Config) NewReception() *libvirt.Reception {
	return &libvirt.Reception{Rules: c.Arrivals, Agent: c.Addr, Pins: c.Pins}
}

// Admit says why this host could not take a domain, beside those that the reception has admitted.
func (c Config) Admit(ctx context.Context, reception *libvirt.Reception, vm fleet.Spec, needs libvirt.Needs) error {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return err
	}
	if err := daemon.CheckName(libvirt.Handle(vm.Name, vm.Domain.UUID)); err != nil {
		return err
	}
	if err := daemon.CheckHook(c.Markers); err != nil {
		return err
	}
	return reception.Admit(daemon, needs)
}
