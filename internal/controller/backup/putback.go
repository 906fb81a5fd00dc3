package backup

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// After the store has lost writes, each host restores its own VMs' records. But a host may never
// return with its disk. So each controller restores, from its register, the records that are still
// missing. It does so only while both of these hold:
//
//   - Every host has reported or is fenced. So none of those VMs runs, and the hosts' lists have
//     shown when the last deletion was.
//   - The store is still recovering. So nothing that those VMs had has been given out again.

const (
	// importTimeout is how long the recovery waits for a controller that has gone. It is a guess.
	importTimeout = 30 * time.Second

	// A call waits importPatience for the other controllers, and looks every importInterval. Both are guesses.
	importPatience = 4 * updateInterval
	importInterval = 50 * time.Millisecond

	// putBackAtOnce bounds the writes that are under way. It is a guess.
	putBackAtOnce = 32
)

// mayImport reports whether it is this controller's turn to put VMs back.
func (b *Backup) mayImport(state recovery.State) bool {
	return b.register != nil && state.Importing && slices.Contains(state.Unimported, b.self)
}

// Complete ends the recovery if all hosts have reported, once the controllers have restored the
// records that the hosts could not. Only the leader calls it.
func (b *Backup) Complete(ctx context.Context, allReported func() bool) (recovery.State, error) {
	for {
		var waited time.Duration
		state, err := b.Update(ctx, func(next *recovery.State) {
			if !next.Recovering() {
				return
			}
			wasImporting := next.Importing
			if next.Importing = len(next.Missing) == 0 && allReported(); !next.Importing {
				return
			}
			if !wasImporting || b.importingUnder != next.Incarnation {
				b.importingUnder, b.importingSince = next.Incarnation, time.Now()
			}
			waited = time.Since(b.importingSince)
			overdue := waited > importTimeout && !b.mayImport(*next)
			if len(next.Unimported) == 0 || next.Searched || overdue {
				next.Recover()
			}
		})
		switch {
		case err != nil || !state.Importing:
			return state, err
		case b.mayImport(state):
			if err := b.putBackVMs(ctx); err != nil {
				return state, err
			}
		case waited > importPatience || !wait.For(ctx, importInterval):
			return state, ctx.Err()
		}
	}
}

// putBackVMs restores the VMs that this controller's register has and the ledger lacks. It then
// removes this controller from State.Unimported.
func (b *Backup) putBackVMs(ctx context.Context) error {
	select {
	case b.importing <- struct{}{}:
		defer func() { <-b.importing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx = ledger.Observe(ctx, nil) // this is no change by the command that is waiting for it
	state, err := b.Update(ctx, nil)
	if !b.mayImport(state) {
		return err
	}
	verdict, lastDeletion, err := b.reconcile(ctx, state)
	if err == nil {
		err = b.ledger.RegisterHost(ctx, verdict.Speakers...)
	}
	if err == nil {
		err = b.oweBoots(ctx, state.Incarnation, verdict.Interrupted)
	}
	if err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(putBackAtOnce)
	for _, swap := range slices.Concat(verdict.PutBack, verdict.LaterSettings) {
		writes.Go(func() error { return b.putBackVM(ctx, ledger.Entry(swap.Old), swap.New, lastDeletion) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	_, err = b.Update(ctx, func(next *recovery.State) {
		if next.Incarnation == state.Incarnation && next.Importing {
			next.NoteImport(b.self, lastDeletion)
		}
	})
	return err
}

// oweBoots has the evacuations of their hosts boot some VMs, although their records will say stopped.
func (b *Backup) oweBoots(ctx context.Context, incarnation string, vms []fleet.VM) error {
	byHost := map[string]map[string]lifecycle.OwedBoot{}
	for _, vm := range vms {
		if byHost[vm.Host] == nil {
			byHost[vm.Host] = map[string]lifecycle.OwedBoot{}
		}
		byHost[vm.Host][vm.Name] = lifecycle.OwedBoot{MAC: vm.MAC, Sequence: vm.Sequence}
	}
	for host, owed := range fleet.InOrder(byHost) {
		if err := b.ledger.UpdateDocumentUnder(ctx, incarnation, lifecycle.EvacuationPrefix+host, func(old []byte) ([]byte, error) {
			return lifecycle.EditEvacuation(old, func(e *lifecycle.Evacuation) { maps.Copy(e.VMs, owed) })
		}); err != nil {
			return err
		}
	}
	return nil
}

// reconcile returns the writes that the register calls for, and the last deletion that it reflects.
func (b *Backup) reconcile(ctx context.Context, state recovery.State) (_ recovery.Verdict, lastDeletion int64, err error) {
	kept, err := b.register.load()
	if err != nil {
		slog.Error("this controller cannot read its records of the VMs, and puts none back", "error", err)
	} else if len(kept.VMs) > 0 && state.HasMissedDeletion(kept.LastDeletion) {
		slog.Warn("this controller has missed the deletion of a VM, and so puts no VMs back")
	}
	if err := b.fleet.Sync(ctx); err != nil {
		return recovery.Verdict{}, 0, err
	}
	e := b.fleet.History.Evidence()
	e.State, e.Backup, e.Tombstones = state, kept, map[location.Key]string{}
	tombstones, err := b.ledger.Tombstones(ctx) // after the records, so that no deletion is missed
	if err != nil {
		return recovery.Verdict{}, 0, err
	}
	for _, t := range tombstones {
		e.Tombstones[location.KeyOf(t.NIC)] = t.Name
	}
	return recovery.Reconcile(e), kept.LastDeletion, nil
}

// YetToPutBack names a VM that this controller is going to put back on the host, or is empty.
func (b *Backup) YetToPutBack(ctx context.Context, state recovery.State, host string) (string, error) {
	if b.register == nil || !state.Recovering() || !slices.Contains(state.Unimported, b.self) {
		return "", nil
	}
	verdict, _, err := b.reconcile(ctx, state)
	for _, swap := range verdict.PutBack {
		if swap.New.Host == host {
			return swap.New.Name, nil
		}
	}
	return "", err
}

// BetterRegister names another controller that has yet to put VMs back, if its register may have some that
// this controller's lacks.
func (b *Backup) BetterRegister(state recovery.State) string {
	others := slices.DeleteFunc(slices.Clone(state.Unimported), func(name string) bool { return name == b.self })
	if !state.Recovering() || len(others) == 0 {
		return ""
	}
	if b.register != nil && slices.Contains(state.Unimported, b.self) && b.broughtCount.Load() >= state.LatestBackup {
		if kept, err := b.register.load(); err == nil && !state.HasMissedDeletion(kept.LastDeletion) {
			return ""
		}
	}
	return others[0]
}

// putBackVM restores one VM's record. The write succeeds only while the stored State allows it, so
// it is safe however long this controller has been held up.
func (b *Backup) putBackVM(ctx context.Context, old ledger.Entry, next fleet.VM, lastDeletion int64) error {
	for {
		document, err := b.ledger.Document(ctx, recovery.StateKey)
		if err != nil {
			return err
		}
		var state recovery.State
		if json.Unmarshal(document, &state) != nil || state.Incarnation != old.Incarnation || !b.mayImport(state) || state.MayHaveDeleted(next.Name, lastDeletion) {
			return nil
		}
		whileAllowed := ledger.WhileUnchanged(ctx, old.Incarnation, ledger.Document{Key: recovery.StateKey, Value: document})
		var swapped bool
		if isNamesake := old.Exists && next.Hypervisor == fleet.External && location.KeyOf(old.VM.NIC) != location.KeyOf(next.NIC); !isNamesake {
			_, swapped, err = b.ledger.Swap(whileAllowed, old, next)
		} else if gone, deleted, errDelete := b.ledger.Delete(whileAllowed, old); deleted { // only a deletion withdraws its route
			old = gone
			continue
		} else {
			err = errDelete
		}
		switch {
		case errors.Is(err, ledger.ErrDeposed): // the state has changed
			continue
		case ledger.Hopeless(err), connect.CodeOf(err) == connect.CodeFailedPrecondition:
			slog.Info("the store does not take back a VM, which may have been deleted", "vm", next.Name, "error", err)
			return nil
		case swapped && old.Exists && old.VM.Stopped == next.Stopped && old.VM.Permit == next.Permit:
			slog.Warn("the store had lost a change of a VM's settings, and this controller has put it back", "vm", next.Name, "host", next.Host)
		case swapped:
			slog.Warn("no host has put back a VM, so this controller has, as stopped", "vm", next.Name, "host", next.Host)
		}
		return err
	}
}
