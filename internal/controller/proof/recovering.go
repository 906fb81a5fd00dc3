package proof

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file follows up a new incarnation of the store. Either the store is shown to be intact, or
// it recovers once every host has reported or is fenced. See package recovery.

// KeepRecovering keeps trying to prove the store intact, or else to complete its recovery, until
// the term ends. It does not wait for a command to need the result, because a host that died in the
// meantime would then block that command.
func (p *Prover) KeepRecovering(ctx context.Context, restoreAddresses func(context.Context) error) {
	for rest := leader.ReportsInterval; ; rest = min(2*rest, recoveryInterval) {
		if err := p.proveIntact(ctx); err != nil {
			slog.Debug("cannot tell yet whether the store has lost anything", "error", err)
		}
		if !wait.For(ctx, rest) {
			return
		}
		current, err := p.AdvanceRecovery(ctx)
		if err == nil {
			err = p.Checkpoints.RetryLists(ctx, current)
		}
		if len(current.Missing) > 0 {
			err = restoreAddresses(ctx)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot compare the ledger with the list of hosts", "error", err)
		}
	}
}

// AdvanceRecovery merges the hosts' reports into the State, completes the recovery if every host
// has reported, and returns the State.
func (p *Prover) AdvanceRecovery(ctx context.Context) (recovery.State, error) {
	current, err := p.Checkpoints.ReadLists(ctx)
	if err != nil || !current.Recovering() {
		return current, err
	}
	return p.Backup.Complete(ctx, func() bool { return len(p.Fleet.History.Unvouched()) == 0 })
}

// proveIntact tells the inventory if the store has lost nothing: a controller's backup agrees with
// the ledger, no host that answers has a later checkpoint, and the records explain every route
// that leads to a host which has not reported.
func (p *Prover) proveIntact(ctx context.Context) error {
	if !p.Fleet.History.Recovery().Heard {
		if err := p.Checkpoints.HearHeralds(ctx); err != nil {
			return err
		}
	}
	switch current := p.Fleet.History.Recovery(); {
	case p.Fleet.Vouching.IsIntact() && len(p.Checkpoints.UnreadLists(current)) > 0:
		_, err := p.Checkpoints.ReadLists(ctx) // which takes the proof back, if a late host knows better
		return err
	case p.Fleet.Vouching.IsIntact() || !current.SeemsIntact():
		return nil
	}
	p.Fleet.Poller.AskUnasked(ctx)
	addr, searched, errRoutes := p.Fleet.History.FindForgottenVM(ctx)
	current, err := p.Checkpoints.ReadLists(ctx)
	if err = cmp.Or(err, errRoutes); err == nil && searched && addr == "" && len(p.Checkpoints.UnreadLists(current)) == 0 {
		p.Fleet.Vouching.NoteIntact(current.Incarnation)
		_, err = p.SaveVouched(ctx)
	}
	return err
}
