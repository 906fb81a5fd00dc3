package agent

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// ownRecordInterval is how often a host compares its record with its settings. It is a guess.
const ownRecordInterval = time.Minute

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
		next, err := awaitNeedToRegister(ctx, store, self, recorded)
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

// awaitNeedToRegister returns the store's incarnation once that is a new one, or once the host's record
// offers more than the host has. After a restore, a controller may put back what the host used to have.
func awaitNeedToRegister(ctx context.Context, store *ledger.Client, self fleet.Host, recorded string) (string, error) {
	for {
		awhile, cancel := context.WithTimeout(ctx, wait.Jitter(ownRecordInterval))
		next, err := store.NextIncarnation(awhile, recorded)
		if cancel(); err == nil || ctx.Err() != nil {
			return next, err
		}
		if record, err := store.Host(ctx, self.Name); err == nil && recorded != "" && record.Addr == self.Addr && misdescribes(record, self) {
			return recorded, nil
		}
	}
}

// misdescribes reports whether a host's record offers more than the host has, or sends moves to another address.
func misdescribes(record, self fleet.Host) bool {
	return record.Memory > self.Memory || record.Link > self.Link || record.MoveNetwork != self.MoveNetwork
}
