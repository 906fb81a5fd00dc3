package domain

import (
	"context"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// WasUndefined reports whether somebody has deleted an adopted domain from libvirt. A transient domain
// that has ended was deleted only if it had just been undefined, and Ferry has not ended it. A domain whose
// host has been reinstalled was not.
func (c Config) WasUndefined(ctx context.Context, vm fleet.Spec) (undefined bool, err error) {
	adoption, adopted := c.Adoptions().Find(vm.Domain.UUID)
	_, moving := c.Markers.Read(vm.Domain.UUID)
	transient, err := c.Adoptions().Transient(vm.Domain.UUID)
	isDeleted := transient == "" || c.Adoptions().WasLastUndefined(vm.Domain.UUID) && c.Adoptions().RanHere(vm.Domain.UUID)
	if err != nil || !adopted || adoption.Arriving || moving || !isDeleted {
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
