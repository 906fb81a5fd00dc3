package domain

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps a domain that libvirt boots off the bridges of those interfaces that are on a tenant's network.
// The hook takes them out before the guest runs, for as long as the domain has a libvirt.Joined.

// noteJoined comes before the domain has a definition of Ferry's on this host. Its keeper undoes it, if the copy is given up.
func (c Config) noteJoined(vm fleet.Spec) error {
	joined := libvirt.Joined{Name: vm.Name, UUID: vm.Domain.UUID}
	for _, nic := range vm.NICs() {
		joined.MACs = append(joined.MACs, nic.MAC)
	}
	return c.Markers.WriteJoined(joined)
}

// rejoining keeps rejoin and Unjoin apart. The agent goes by a domain's name, and that may have changed.
var rejoining sync.Mutex

// rejoin is noteJoined for a domain that runs. The hook may have taken out interfaces for an earlier adoption,
// and those that are not to join now get their bridges back.
func (c Config) rejoin(daemon *libvirt.Conn, vm fleet.Spec) error {
	rejoining.Lock()
	defer rejoining.Unlock()
	left, found := c.Markers.ReadJoined(vm.Domain.UUID)
	if !found {
		return nil
	}
	for _, nic := range vm.NICs() {
		left.MACs = slices.DeleteFunc(left.MACs, func(mac fleet.MAC) bool { return mac == nic.MAC })
	}
	if err := giveBackBridges(daemon, left); err != nil {
		return err
	}
	return c.noteJoined(vm)
}

// UnkeptJoined returns the domains that the hook keeps off their bridges, and that have no keeper.
func (c Config) UnkeptJoined() (all []libvirt.Joined) {
	for _, joined := range c.Markers.AllJoined() {
		if !c.Holds(joined.Name) {
			all = append(all, joined)
		}
	}
	return all
}

// Unjoin is for one of those that is no longer Ferry's on this host. If libvirt has booted it meanwhile, it gets its bridges back.
func (c Config) Unjoin(ctx context.Context, joined libvirt.Joined) error {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return err
	}
	rejoining.Lock()
	defer rejoining.Unlock()
	if now, _ := c.Markers.ReadJoined(joined.UUID); now.Name != joined.Name {
		return nil // it has been adopted under another name meanwhile
	}
	if err := c.Markers.RemoveJoined(joined.UUID); err != nil {
		return err
	}
	if err := giveBackBridges(daemon, joined); err != nil {
		return errors.Join(err, c.Markers.WriteJoined(joined)) // so that this is tried again
	}
	return nil
}

func giveBackBridges(daemon *libvirt.Conn, joined libvirt.Joined) error {
	domain := libvirt.Handle(joined.Name, joined.UUID)
	status, err := daemon.Status(domain)
	if err != nil || status == libvirt.Absent {
		return err
	}
	definition, err := daemon.Definition(domain)
	if err != nil {
		return err
	}
	for _, mac := range joined.MACs {
		if device, err := findTAP(definition, mac); err == nil { // else the interface has been changed or removed
			_ = device.GiveBack() // as in giveBackTAPs
		}
	}
	return nil
}
