package agent

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// A registration is the host's own record in the ledger.
type registration struct{ under atomic.Value }

// incarnation is the store's, once the host is registered under it.
func (r *registration) incarnation() string {
	incarnation, _ := r.under.Load().(string)
	return incarnation
}

// keep registers the host under each incarnation of the store, and then calls
// registered, until ctx ends.
func (r *registration) keep(ctx context.Context, store *ledger.Client, self fleet.Host, log *slog.Logger, registered func(incarnation string)) {
	for {
		next, err := store.NextIncarnation(ctx, r.incarnation())
		if err != nil {
			return
		}
		if err := store.RegisterHost(ctx, self); err != nil {
			log.Warn("cannot register this host", "error", err)
			time.Sleep(localvm.StoreRetryInterval)
			continue
		}
		r.under.Store(next)
		registered(next)
	}
}
