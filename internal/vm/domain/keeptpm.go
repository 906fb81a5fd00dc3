package domain

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// DiscardKeepingTPM is for a paused copy in doubt, which an operator gives up in order to boot the domain
// here again. discard ends it as if it had moved, so libvirt deletes what may be the only state of its TPM.
func (c Config) DiscardKeepingTPM(ctx context.Context, vm fleet.Spec, discard func() error) error {
	var kept libvirt.KeptTPM
	// A libvirt that does not answer deletes nothing, and must not hold the discard up. Config.Departed gets a copy too.
	_ = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		text, err := daemon.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
		if err == nil {
			kept, err = daemon.KeepTPM(text)
		}
		return err
	})
	if err := discard(); err != nil || kept.IsEmpty() {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), libvirt.CallTimeout)
	defer cancel()
	err := wait.Until(ctx, func() error {
		return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
			if _, err := daemon.DomainLookupByUUID(domain.UUID); !virt.IsNotFound(err) {
				return cmp.Or(err, errors.New("libvirt still has the domain"))
			}
			return daemon.PutBackTPM(kept)
		})
	})
	if err != nil {
		return fmt.Errorf("the paused copy of %s is discarded, but its TPM is not back in %s; copy it there from %s: %w", vm.Name, libvirt.TPMState(vm.Domain.UUID), c.Departed, err)
	}
	return nil
}
