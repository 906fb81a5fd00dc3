package testbed

import (
	"context"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// UseStorage is for a fleet whose VMs have filled their caches. From now on reads of shared disks
// cross the storage's link, and the controller knows what that can spare unless the scenario withholds it.
func (b *Testbed) UseStorage(ctx context.Context) error {
	f := b.Scenario.Fleet
	if f.StorageLink > 0 && !f.StorageAuto {
		if _, err := b.API.SetStorage(ctx, &ferryv1.SetStorageRequest{Spare: new(float64(spareStorage * f.StorageLink))}); err != nil {
			return err
		}
	}
	return b.Local.UseStorageLink()
}
