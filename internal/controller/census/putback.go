package census

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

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
	// witnessTimeout is how long the ledger is kept from being whole for a controller that has gone. It is a guess.
	witnessTimeout = 30 * time.Second

	// A call waits witnessPatience for the other controllers, and looks every witnessInterval. Both are guesses.
	witnessPatience = 4 * updateInterval
	witnessInterval = 50 * time.Millisecond

	// putBackAtOnce bounds the writes that are under way. It is a guess.
	putBackAtOnce = 32
)

func (c Census) awaitsWitness(controller string) bool {
	return c.PuttingBack && slices.Contains(c.Witnesses, controller)
}

// Complete is for the leader. It takes the ledger for whole if all hosts have reported, once the
// controllers have put back what the hosts could not.
func (t *Taker) Complete(ctx context.Context, allReported func() bool) (Census, error) {
	for {
		var waited time.Duration
		census, err := t.Update(ctx, func(next *Census) {
			if next.IsWhole() {
				return
			}
			wasPuttingBack := next.PuttingBack
			if next.PuttingBack = len(next.Missing) == 0 && allReported(); !next.PuttingBack {
				return
			}
			if !wasPuttingBack || t.puttingBackUnder != next.Incarnation {
				t.puttingBackUnder, t.puttingBackSince = next.Incarnation, time.Now()
			}
			waited = time.Since(t.puttingBackSince)
			overdue := waited > witnessTimeout && !next.awaitsWitness(t.self)
			if len(next.Witnesses) == 0 || next.Searched || overdue {
				next.NoteAllReported()
			}
		})
		switch {
		case err != nil || !census.PuttingBack:
			return census, err
		case census.awaitsWitness(t.self):
			if err := t.putBackVMs(ctx); err != nil {
				return census, err
			}
		case waited > witnessPatience || !wait.For(ctx, witnessInterval):
			return census, ctx.Err()
		}
	}
}

// putBackVMs takes this controller's turn as a witness.
func (t *Taker) putBackVMs(ctx context.Context) error {
	select {
	case t.witnessing <- struct{}{}:
		defer func() { <-t.witnessing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	census, err := t.Update(ctx, nil)
	if !census.awaitsWitness(t.self) {
		return err
	}
	kept, lastDeletion, err := t.register.load()
	if err != nil {
		slog.Error("this controller cannot read its records of the VMs, and puts none back", "error", err)
	} else if len(kept) > 0 && census.hasMissedDeletion(lastDeletion) {
		slog.Warn("this controller has missed the deletion of a VM, and so puts no VMs back")
		kept = nil
	}
	if err := t.fleet.Sync(ctx); err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(putBackAtOnce)
	for _, vm := range fleet.InOrder(kept) {
		if old, next, needed := t.toPutBack(census, vm); needed {
			writes.Go(func() error { return t.putBackVM(ctx, old, next, lastDeletion) })
		}
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	_, err = t.Update(ctx, func(next *Census) {
		if next.Incarnation == census.Incarnation && next.PuttingBack {
			next.Witnesses = slices.DeleteFunc(next.Witnesses, func(name string) bool { return name == t.self })
		}
	})
	return err
}

// toPutBack returns the write that a record in the register calls for, if any.
func (t *Taker) toPutBack(census Census, vm fleet.VM) (old ledger.Entry, next fleet.VM, needed bool) {
	found, exists := t.fleet.VM(vm.Name)
	if exists && t.hostDeniesStop(found, vm) {
		vm.Stopped = false
	}
	old = ledger.Entry{VM: found, Exists: exists, Incarnation: census.Incarnation}
	next, needed = handover.PutBack(handover.Record(old), handover.Record{VM: vm, Exists: true}, vm.Host)
	claimed := found.Incarnation == census.Incarnation // by a host that runs it
	return old, next, needed && !claimed && !t.mayHaveCopy(vm) && !t.mayHaveCopy(found)
}

// YetToPutBack names a VM that this controller is going to put back on the host, or is empty.
func (t *Taker) YetToPutBack(ctx context.Context, census Census, host string) (string, error) {
	if t.register == nil || census.IsWhole() || !slices.Contains(census.Witnesses, t.self) {
		return "", nil
	}
	kept, lastDeletion, _ := t.register.load() // one that cannot be read puts nothing back
	for _, vm := range fleet.InOrder(kept) {
		if vm.Host != host || census.mayHaveDeleted(vm.Name, lastDeletion) {
			continue
		}
		if old, next, needed := t.toPutBack(census, vm); needed && next.Host == host {
			if deleted, err := t.hasTombstone(ctx, old, next); err != nil || !deleted {
				return vm.Name, err
			}
		}
	}
	return "", nil
}

// hasTombstone is needed since the store would take a VM back over the tombstone of a backup's record, which has a lower sequence.
func (t *Taker) hasTombstone(ctx context.Context, old ledger.Entry, next fleet.VM) (bool, error) {
	tombstone, err := t.ledger.Tombstone(ctx, next.NIC)
	return err == nil && old.VM.NIC != next.NIC && tombstone.Name == next.Name, err
}

// hostDeniesStop reports whether the VM's host has reported, and has left its record as that of a running VM. A host puts
// back a stop that still holds, so the register has missed a start. A later disk is news that the host lacked.
func (t *Taker) hostDeniesStop(found, registered fleet.VM) bool {
	h, known := t.fleet.Host(registered.Host)
	leftRunning := found.Host == registered.Host && !found.Stopped && !found.Move.UnderWay()
	return known && !h.Down && leftRunning && found.DiskGeneration >= registered.DiskGeneration
}

// mayHaveCopy reports whether one of the VM's own hosts holds a copy. No other host has a say. A standby has
// no reports, and a host that has vouched may still hold a paused copy.
func (t *Taker) mayHaveCopy(vm fleet.VM) bool {
	return slices.ContainsFunc([]string{vm.Host, vm.Move.From, vm.Move.To}, func(name string) bool {
		h, known := t.fleet.Host(name)
		if h.Report.Answered() {
			return h.Report.CopyOf(vm.Name) != nil
		}
		return known && !h.Down && vm.Move.UnderWay()
	})
}

// putBackVM writes only while the census allows it, however long this controller has been held up.
func (t *Taker) putBackVM(ctx context.Context, old ledger.Entry, next fleet.VM, lastDeletion int64) error {
	ctx = ledger.Observe(ctx, nil) // this is no change by the command that is waiting for it

	if deleted, err := t.hasTombstone(ctx, old, next); err != nil || deleted {
		return err
	}
	for {
		document, err := t.ledger.Document(ctx, documentKey)
		if err != nil {
			return err
		}
		var census Census
		if json.Unmarshal(document, &census) != nil || census.Incarnation != old.Incarnation || !census.awaitsWitness(t.self) || census.mayHaveDeleted(next.Name, lastDeletion) {
			return nil
		}
		_, swapped, err := t.ledger.Swap(ledger.WhileUnchanged(ctx, old.Incarnation, ledger.Document{Key: documentKey, Value: document}), old, next)
		switch {
		case errors.Is(err, ledger.ErrDeposed): // the census has changed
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
