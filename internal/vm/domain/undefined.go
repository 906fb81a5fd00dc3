package domain

import (
	"context"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// WasUndefined reports whether somebody has deleted an adopted domain from libvirt. A transient domain
// that has ended was not deleted, nor was a domain whose host has been reinstalled.
func (c Config) WasUndefined(ctx context.Context, vm fleet.Spec) (undefined bool, err error) {
	adoption, adopted := c.Adoptions().Find(vm.Domain.UUID)
	_, moving := c.Markers.Read(vm.Domain.UUID)
	transient, err := c.Adoptions().Transient(vm.Domain.UUID)
	if err != nil || !adopted || adoption.Arriving || moving || transient != "" {
		return false, err
	}
	err = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		_, err := daemon.DomainIsActive(domain)
		return err
	})
	if virt.IsNotFound(err) {
		return true, nil
	}
	return false, err
}
