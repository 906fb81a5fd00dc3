package controller

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/tallowmere/ferry/internal/controller/checkpoint"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file takes a store that has begun again to one of two ends. Either it is shown to be intact,
// or it recovers once every host has reported or is fenced. See package recovery.

// keepRecovering does that without waiting for a command, so that the death of a host afterwards
// stops nothing. It returns when the term ends.
func (c *Controller) keepRecovering(ctx context.Context) {
	for rest := reportsInterval; ; rest = min(2*rest, recoveryInterval) {
		if err := c.proveIntact(ctx); err != nil {
			slog.Debug("cannot tell yet whether the store has lost anything", "error", err)
		}
		if !wait.For(ctx, rest) {
			return
		}
		current, err := c.advanceRecovery(ctx)
		if err == nil {
			err = c.checkpoints().RetryLists(ctx, current)
		}
		if len(current.Missing) > 0 {
			err = c.restoreAddresses(ctx)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot compare the ledger with the list of hosts", "error", err)
		}
	}
}

// advanceRecovery returns the State, once it has taken in all that the hosts have reported.
func (c *Controller) advanceRecovery(ctx context.Context) (recovery.State, error) {
	current, err := c.checkpoints().ReadLists(ctx)
	if err != nil || !current.Recovering() {
		return current, err
	}
	return c.backup.Complete(ctx, func() bool { return len(c.fleet.Unvouched()) == 0 })
}

// CheckpointRevocation returns once a host keeps a signed list with the holder's revocation. A
// standby waits for the leader to give the hosts that list.
func (c *Controller) CheckpointRevocation(ctx context.Context, holder pki.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointRevocationsTimeout)
	defer cancel()
	if _, err := c.leading(); err == nil {
		_ = c.checkpoints().Take(ctx, func(*recovery.State) {}) // or else the next leader does that
	}
	return checkpoint.AwaitRevocation(ctx, c.fleet, c.authority, holder, c.ledger.KnownRevocations())
}

// proveIntact tells the inventory if the store has lost nothing: a controller's backup agrees with
// the ledger, no host that answers has a later checkpoint, and the records explain every route
// that leads to a host which has not reported.
func (c *Controller) proveIntact(ctx context.Context) error {
	if !c.fleet.Recovery().Heard {
		if err := c.checkpoints().HearHeralds(ctx); err != nil {
			return err
		}
	}
	switch current := c.fleet.Recovery(); {
	case c.fleet.IsIntact() && len(c.checkpoints().UnreadLists(current)) > 0:
		_, err := c.checkpoints().ReadLists(ctx) // which takes the proof back, if a late host knows better
		return err
	case c.fleet.IsIntact() || !current.SeemsIntact():
		return nil
	}
	c.fleet.AskUnasked(ctx)
	addr, searched, errRoutes := c.fleet.FindForgottenVM(ctx)
	current, err := c.checkpoints().ReadLists(ctx)
	if err = cmp.Or(err, errRoutes); err == nil && searched && addr == "" && len(c.checkpoints().UnreadLists(current)) == 0 {
		c.fleet.NoteIntact(current.Incarnation)
		_, err = c.saveVouched(ctx)
	}
	return err
}
