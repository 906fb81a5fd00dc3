// Package leader holds what the controller's services share during one term as the leader, and a
// few operations on records and agents that several services need.
//
// Each service is created anew for each term, so nothing that a service remembers outlasts the
// term.
package leader

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/checkpoint"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Term is one controller's period as the leader.
type Term struct {
	Ctx    context.Context // ends with the term, and fences writes to the ledger
	Resign func()

	Ledger      *ledger.Client
	Fleet       *inventory.Inventory
	Authority   *pki.Authority // signs permits
	Backup      *backup.Backup
	Checkpoints *checkpoint.Taker
	Events      *events.Log
	Jobs        *jobs.Runner
}

// Detach returns a context for work that must go on if the caller gives up. It ends with the term.
func (t *Term) Detach(call context.Context) context.Context {
	return outcome.ChangesOf(call).Track(t.Ctx)
}

// GiveOut calls write, which gives out a name, an address or a device, and then takes a checkpoint.
// The caller holds the lock that keeps other calls from finding the same thing free.
//
// An abandoned write could still take effect after that lock is released. So the caller cannot
// cancel the write, and if the write's outcome stays unknown, GiveOut ends the term, which fences
// the write.
func (t *Term) GiveOut(call context.Context, write func(context.Context) error) error {
	if err := cmp.Or(call.Err(), t.Ctx.Err()); err != nil {
		return err
	}
	ctx := t.Detach(call)
	errWrite := write(ctx)
	errCount := t.Fleet.Sync(ctx) // so that the checkpoint counts as covering the write
	if errCount == nil {
		errCount = t.Checkpoints.Take(ctx, (*recovery.State).Raise)
	}
	if errors.Is(errWrite, ledger.ErrUnavailable) || errCount != nil {
		t.Resign()
	}
	return cmp.Or(errWrite, errCount)
}

// ForEach calls do for each item, several at a time, and returns the first error.
func ForEach[T any](items []T, do func(i int, item T) error) error {
	var calls errgroup.Group
	calls.SetLimit(MaxParallelVMs)
	for i, item := range items {
		calls.Go(func() error { return do(i, item) })
	}
	return calls.Wait()
}
