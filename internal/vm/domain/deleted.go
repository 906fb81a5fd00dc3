package domain

import (
	"context"
	"slices"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Deleted returns the adopted domains that libvirt says it does not have, and that no move or boot
// of Ferry's has to do with. A transient domain counts only if it has ended since the host's
// boot, and not on Ferry's order: otherwise the ledger has its only definition.
func (c Config) Deleted(ctx context.Context) ([]libvirt.Marker, error) {
	adoptions := c.Adoptions()
	isInUse := func(m libvirt.Marker) bool {
		_, moving := c.Markers.Read(m.UUID)
		return moving || c.Holds(m.Name) || !adoptions.IsConfirmed(m.UUID)
	}
	idle := slices.DeleteFunc(adoptions.All(), isInUse)
	if len(idle) == 0 {
		return nil, nil
	}
	var known []virt.Domain
	err := c.withDaemon(ctx, fleet.Spec{}, func(daemon *libvirt.Conn, _ virt.Domain) (err error) {
		known, _, err = daemon.ConnectListAllDomains(1, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	active := c.Daemon.Active()
	return slices.DeleteFunc(idle, func(m libvirt.Marker) bool {
		if slices.ContainsFunc(known, func(d virt.Domain) bool { return d.UUID == m.Domain().UUID }) || isInUse(m) {
			return true
		}
		// A daemon that fails to load a domain leaves its QEMU and its file alone.
		hasNamesake := slices.ContainsFunc(known, func(d virt.Domain) bool { return d.Name == m.Name })
		if slices.ContainsFunc(active, func(a libvirt.Active) bool { return a.UUID == m.UUID }) || !hasNamesake && libvirt.EditionOf(m.Name) != "" {
			return true
		}
		transient, err := adoptions.Transient(m.UUID)
		return err != nil || (transient != "" || m.Arriving) && !adoptions.RanHere(m.UUID)
	}), nil
}
