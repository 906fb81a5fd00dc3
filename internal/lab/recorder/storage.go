package recorder

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
)

// timeTenantReads plays a tenant who reads the shared storage from the control VM's host, until ctx ends.
func (r *Recorder) timeTenantReads(ctx context.Context) error {
	const name = "lab-tenant"
	bed := r.bed
	if !bed.HasStorageNode() {
		return nil
	}
	var disk *os.File
	err := os.WriteFile(filepath.Join(bed.SharedDisksSource(), name), make([]byte, fleet.PageSize), 0o600)
	if err == nil {
		err = bed.Local.Namespace(bed.ControlAt, "").Do(func() (err error) {
			disk, err = os.Open(filepath.Join(bed.DomainDisksDir(), name))
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("give the lab's own tenant a disk: %w", err)
	}
	go func() {
		var reads errgroup.Group
		reads.SetLimit(mostTenantReads)
		for ticks := time.Tick(tenantReadInterval); ctx.Err() == nil; <-ticks {
			reads.Go(func() error {
				began := time.Now()
				_, _ = disk.ReadAt(make([]byte, fleet.PageSize), 0) // one that fails has taken a minute
				r.Add(record.Entry{TenantRead: &record.TenantRead{At: began.UnixNano(), Took: time.Since(began)}})
				return nil
			})
		}
	}()
	return nil
}
