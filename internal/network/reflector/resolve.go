package reflector

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// resolve asks the store about routes that stay parked, until ctx ends. After a
// cut the mirror can take seconds to hear of the moves that were made during it.
func (r *Reflector) resolve(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.routesParked:
		}
		wait.For(ctx, mirrorGrace)
		r.mu.Lock()
		names := r.registry.doubted(maxLookups)
		r.mu.Unlock()
		if len(names) > 0 {
			r.lookUp(ctx, names)
		}
	}
}

// lookUp keeps nothing that it reads, since the mirror may be newer by then.
func (r *Reflector) lookUp(ctx context.Context, names []string) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	store := r.config.Ledger.Afresh()
	defer store.Close()

	var reads errgroup.Group
	reads.SetLimit(parallelLookups)
	for _, name := range names {
		reads.Go(func() error {
			entry, err := store.VM(ctx, name)
			if err == nil && entry.Exists {
				r.mu.Lock()
				defer r.mu.Unlock()
				for _, nic := range entry.VM.NICs() {
					r.publish(r.registry.unpark(location.KeyOf(nic), recordOf(entry.VM, nic, entry.Incarnation)))
				}
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		r.config.Log.Debug("the store did not answer for parked routes, and will be asked again", "error", err)
		wait.For(ctx, retryInterval)
		wait.Wake(r.routesParked)
	}
}
