package backup

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A host puts back its own VMs, but it may never return with its disk. So each controller is a further
// witness, and puts back from its register what is still missing, at one moment only:
//
//   - Every host has reported or is fenced. So none of those VMs runs, and the hosts' lists have
//     been heard on when the last deletion was.
//   - The ledger has yet to be taken for whole. So nothing that those VMs had has been given out again.

const (
	// importTimeout is how long the ledger is kept from being whole for a controller that has gone. It is a guess.
	importTimeout = 30 * time.Second

	// A call waits importPatience for the other controllers, and looks every importInterval. Both are guesses.
	importPatience = 4 * updateInterval
	importInterval = 50 * time.Millisecond

	// putBackAtOnce bounds the writes that are under way. It is a guess.
	putBackAtOnce = 32
)

// mayImport reports whether it is this controller's turn to put VMs back.
func (b *Backup) mayImport(state recovery.State) bool {
	return state.Importing && slices.Contains(state.Unimported, b.self)
}

// Complete is for the leader. It takes the ledger for whole if all hosts have reported, once the
// controllers have put back what the hosts could not.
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

// putBackVMs takes this controller's turn as a witness.
func (b *Backup) putBackVMs(ctx context.Context) error {
	select {
	case b.importing <- struct{}{}:
		defer func() { <-b.importing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	state, err := b.Update(ctx, nil)
	if !b.mayImport(state) {
		return err
	}
	kept, lastDeletion, err := b.register.load()
	if err != nil {
		slog.Error("this controller cannot read its records of the VMs, and puts none back", "error", err)
	} else if len(kept) > 0 && state.HasMissedDeletion(lastDeletion) {
		slog.Warn("this controller has missed the deletion of a VM, and so puts no VMs back")
		kept = nil
	}
	if err := b.fleet.Sync(ctx); err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(putBackAtOnce)
	for _, vm := range fleet.InOrder(kept) {
		if old, next, needed := b.toPutBack(state, vm); needed {
			writes.Go(func() error { return b.putBackVM(ctx, old, next, lastDeletion) })
		}
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	_, err = b.Update(ctx, func(next *recovery.State) {
		if next.Incarnation == state.Incarnation && next.Importing {
			next.Unimported = slices.DeleteFunc(next.Unimported, func(name string) bool { return name == b.self })
		}
	})
	return err
}

// toPutBack returns the write that a record in the register calls for, if any.
func (b *Backup) toPutBack(state recovery.State, vm fleet.VM) (old ledger.Entry, next fleet.VM, needed bool) {
	found, exists := b.fleet.VM(vm.Name)
	if exists && b.hostDeniesStop(found, vm) {
		vm.Stopped = false
	}
	old = ledger.Entry{VM: found, Exists: exists, Incarnation: state.Incarnation}
	next, needed = handover.PutBack(handover.Record(old), handover.Record{VM: vm, Exists: true}, vm.Host)
	claimed := found.Incarnation == state.Incarnation // by a host that runs it
	return old, next, needed && !claimed && !b.mayHaveCopy(vm) && !b.mayHaveCopy(found)
}

// YetToPutBack names a VM that this controller is going to put back on the host, or is empty.
func (b *Backup) YetToPutBack(ctx context.Context, state recovery.State, host string) (string, error) {
	if b.register == nil || !state.Recovering() || !slices.Contains(state.Unimported, b.self) {
		return "", nil
	}
	kept, lastDeletion, _ := b.register.load() // one that cannot be read puts nothing back
	for _, vm := range fleet.InOrder(kept) {
		if vm.Host != host || state.MayHaveDeleted(vm.Name, lastDeletion) {
			continue
		}
		if old, next, needed := b.toPutBack(state, vm); needed && next.Host == host {
			if deleted, err := b.hasTombstone(ctx, old, next); err != nil || !deleted {
				return vm.Name, err
			}
		}
	}
	return "", nil
}

// hasTombstone is needed since the store would take a VM back over the tombstone of a backup's record, which has a lower sequence.
func (b *Backup) hasTombstone(ctx context.Context, old ledger.Entry, next fleet.VM) (bool, error) {
	tombstone, err := b.ledger.Tombstone(ctx, next.NIC)
	return err == nil && old.VM.NIC != next.NIC && tombstone.Name == next.Name, err
}

// hostDeniesStop reports whether the VM's host has reported, and has left its record as that of a running VM. A host puts
// back a stop that still holds, so the register has missed a start. A later disk is news that the host lacked.
func (b *Backup) hostDeniesStop(found, registered fleet.VM) bool {
	h, known := b.fleet.Host(registered.Host)
	leftRunning := found.Host == registered.Host && !found.Stopped && !found.Move.UnderWay()
	return known && !h.Down && leftRunning && found.DiskGeneration >= registered.DiskGeneration
}

// mayHaveCopy reports whether one of the VM's own hosts holds a copy. No other host has a say. A standby has
// no reports, and a host that has vouched may still hold a paused copy.
func (b *Backup) mayHaveCopy(vm fleet.VM) bool {
	return slices.ContainsFunc([]string{vm.Host, vm.Move.From, vm.Move.To}, func(name string) bool {
		h, known := b.fleet.Host(name)
		if h.Report.Answered() {
			return h.Report.CopyOf(vm.Name) != nil
		}
		return known && !h.Down && vm.Move.UnderWay()
	})
}

// putBackVM writes only while the state allows it, however long this controller has been held up.
func (b *Backup) putBackVM(ctx context.Context, old ledger.Entry, next fleet.VM, lastDeletion int64) error {
	ctx = ledger.Observe(ctx, nil) // this is no change by the command that is waiting for it

	if deleted, err := b.hasTombstone(ctx, old, next); err != nil || deleted {
		return err
	}
	for {
		document, err := b.ledger.Document(ctx, recovery.StateKey)
		if err != nil {
			return err
		}
		var state recovery.State
		if json.Unmarshal(document, &state) != nil || state.Incarnation != old.Incarnation || !b.mayImport(state) || state.MayHaveDeleted(next.Name, lastDeletion) {
			return nil
		}
		_, swapped, err := b.ledger.Swap(ledger.WhileUnchanged(ctx, old.Incarnation, ledger.Document{Key: recovery.StateKey, Value: document}), old, next)
		switch {
		case errors.Is(err, ledger.ErrDeposed): // the state has changed
			continue
		case ledger.Hopeless(err), connect.CodeOf(err) == connect.CodeFailedPrecondition:
			slog.Info("the store does not take back a VM, which may have been deleted", "vm", next.Name, "error", err)
			return nil
		case swapped:
			slog.Warn("no host has put back a VM, so this controller has, as stopped", "vm", next.Name, "host", next.Host)
		}
		return err
	}
}
