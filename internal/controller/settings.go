package controller

import (
	"context"

	"github.com/tallowmere/ferry/internal/fleet"
)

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
