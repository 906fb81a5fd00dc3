package controller

import (
	"context"

	"github.com/tallowmere/ferry/internal/fleet"
)

// MaySignSettings reports whether every agent can read signed settings. A standby can say so too.
func (c *Controller) MaySignSettings(ctx context.Context) bool {
	return c.fleet.Sync(ctx) == nil && c.fleet.MaySignSettings(ctx)
}

// signSettings returns the spec with its policy and virtual IPs signed as the VM's latest, unless
// some agents are too old for that. One that was declared down may have come back so, with the VM.
func (c *Controller) signSettings(ctx context.Context, vm fleet.VM) fleet.Spec {
	if vm.Signed.Serial == 0 && (!c.fleet.MaySignSettings(ctx) || c.fleet.MayBeTooOld(ctx, vm.Host)) {
		return vm.Spec
	}
	return c.authority.SignSettings(vm.Spec)
}

// signNewSettings is signSettings for a new VM. No host can keep those unsigned by posing as an old one.
func (c *Controller) signNewSettings(ctx context.Context, spec fleet.Spec) fleet.Spec {
	if !c.fleet.MaySignSettings(ctx) {
		return spec
	}
	return c.authority.SignSettings(spec)
}

// checkSettingsAreLatest must pass before settings are changed. A change to a restored record would
// sign the rest of the backup's settings as the latest, although the VM's host may have later ones.
func (c *Controller) checkSettingsAreLatest(ctx context.Context, vms []fleet.VM) error {
	for _, vm := range vms {
		if vm.Incarnation == c.fleet.Incarnation() {
			continue
		}
		if current, err := c.advanceRecovery(ctx); err != nil || !current.Recovering() {
			return err
		}
		if err := c.checkLedgerIsWhole(ctx, "later settings than the record of "+vm.Name); err != nil {
			return err
		}
		return c.fleet.Sync(ctx)
	}
	return nil
}
