package agent

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A registration is the host's own record in the ledger.
type registration struct {
	under  atomic.Value
	denial atomic.Pointer[error] // why the store will not take the host's settings
	rack   string                // of those settings
}

// incarnation is the store's, once the host is registered under it.
func (r *registration) incarnation() string {
	incarnation, _ := r.under.Load().(string)
	return incarnation
}

// refusedRack is empty unless the host's record may have another rack than its settings.
func (r *registration) refusedRack() string {
	const longestRack = 64 // that the store takes
	if r.denial.Load() == nil || len(r.rack) > longestRack {
		return ""
	}
	return r.rack
}

// keep registers the host under each incarnation of the store, and then calls
// registered, until ctx ends.
func (r *registration) keep(ctx context.Context, store *ledger.Client, self fleet.Host, log *slog.Logger, registered func(incarnation string)) {
	ctx = ledger.Routine(ctx)
	for recorded := ""; ; {
		next, err := store.NextIncarnation(ctx, recorded)
		if err != nil {
			return
		}
		err = store.RegisterHost(ctx, self)
		if err != nil && !ledger.Denied(err) {
			log.Warn("cannot register this host", "error", err)
			wait.For(ctx, wait.Jitter(registrationRetry))
			continue
		}
		// If the store denies new settings, the host carries on under its old record.
		if err == nil {
			r.denial.Store(nil)
		} else if r.denial.Swap(&err) == nil {
			log.Error("the store does not accept this host's settings", "error", err)
		}
		if next != r.incarnation() {
			r.under.Store(next)
			registered(next)
		}
		if err == nil {
			recorded = next
			continue
		}
		wait.For(ctx, wait.Jitter(registrationRetry))
	}
}
