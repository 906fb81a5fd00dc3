package localvm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// ShutDown asks a running copy to shut down, cuts its power after grace, and returns once it
// has ended and closed its disk. It refuses a copy that is newer than the given sequence, so
// that a request which is late cannot stop a VM that has been started again.
func (c *Copy) ShutDown(ctx context.Context, sequence uint32, grace time.Duration) error {
	if c.Keeper() == nil && c.Domain() == nil {
		return fmt.Errorf("%s is not run by Ferry, which therefore cannot shut it down", c.spec.Name)
	}
	err := c.Do(ctx, func() error {
		if c.State().Label.Sequence > sequence {
			return fmt.Errorf("%s has been started or moved since it was asked to stop", c.spec.Name)
		}
		if c.Domain() != nil {
			return c.shutDownDomain(ctx, grace)
		}
		return c.Keeper().ShutDown(grace)
	})
	if err != nil && !errors.Is(err, keeper.ErrGone) {
		return err
	}
	for _, ended := range []<-chan struct{}{c.holder.Gone(), c.removed} {
		select {
		case <-ended:
		case <-ctx.Done():
			return fmt.Errorf("%s is still shutting down: %w", c.spec.Name, context.Cause(ctx))
		}
	}
	return nil
}

// WasShutDown reports whether a copy whose keeper has ended was shut down, and did not die.
func (c *Copy) WasShutDown() bool {
	_, noted := c.host.Keepers.Stops().Read(c.spec.Name)
	return noted
}

// keepRoomForStopNotes lets every VM's shutdown be noted, even if the host's disk fills. A keeper may note it twice.
func (h *Host) keepRoomForStopNotes() {
	notes := h.config.Keepers.StopNotes
	if err := disk.AwaitStorage(string(notes), func() error { return notes.KeepBlanks(2 * h.room.count()) }); err != nil {
		h.config.Log.Warn("cannot set aside room on the host's disk to note that VMs have shut down", "error", err)
	}
}

// logEnd says why the keeper of a running copy has ended.
func (c *Copy) logEnd() {
	if c.WasShutDown() {
		c.log.Info("the VM has shut down")
	} else {
		c.log.Error("the VM has died", "cause", c.holder.CauseOfDeath())
	}
}

// ConfirmAbsent fails unless the host neither holds a copy of a VM nor is launching one. If the
// VM's record said "stopped" before the call, the host cannot boot the VM afterwards either.
func (h *Host) ConfirmAbsent(ctx context.Context, vm string) error {
	if c, _ := h.Find(vm); c != nil && c.State().Gate == fleet.Running {
		c.Recheck() // which puts the record right
		return fmt.Errorf("%s runs on %s", vm, h.config.Self.Name)
	}
	h.doubtKept(vm) // the VM may be about to go to another host
	return h.whileAbsent(ctx, vm, func() error { h.room.dropSpareOf(vm); return nil })
}

// whileAbsent calls do once the host has no copy of a VM, and lets none be launched meanwhile.
func (h *Host) whileAbsent(ctx context.Context, vm string, do func() error) error {
	ctx, cancel := context.WithTimeout(ctx, roomTimeout)
	defer cancel()
	name := fleet.Spec{Name: vm}
	if _, err := h.room.reserve(ctx, name, ""); err != nil {
		return err
	}
	defer func() { h.room.vacate(name)() }()
	return do()
}

// keepRecordingStops tells the ledger of each VM that has shut down, until the agent stops.
func (h *Host) keepRecordingStops() {
	backoff := wait.Backoff{First: StoreRetryInterval, Last: lastClaimRetry}
	for {
		var retry <-chan time.Time
		if err := h.RecordStops(h.ctx); err != nil {
			h.config.Log.Debug("the ledger does not yet show that a VM has shut down", "error", err)
			retry = time.After(backoff.Next())
		} else {
			backoff.Reset()
		}
		select {
		case <-h.keeperEnded:
		case <-h.stopsChanged:
		case <-retry:
		case <-h.ctx.Done():
			return
		}
	}
}

// RecordStops tells the ledger of the VMs whose keepers have left a note that they shut down.
// Without that they would be taken for lost. It also puts back the stopped VMs that the store has lost.
func (h *Host) RecordStops(ctx context.Context) error {
	h.recordingStops.Lock()
	defer h.recordingStops.Unlock()
	doubted, incarnation := h.stopped.takeDoubted()
	err := h.checkDoubtedStops(ctx, doubted)
	for _, vm := range h.config.Keepers.Stops().VMs() {
		err = errors.Join(err, h.RecordStop(ctx, vm))
	}
	if !errors.Is(err, ErrStoreUnavailable) {
		h.stopped.noteChecked(incarnation)
	}
	return err
}

// RecordStop is RecordStops for one VM. It does nothing if that VM has left no note.
func (h *Host) RecordStop(ctx context.Context, vm string) error {
	if !slices.Contains(h.config.Keepers.Stops().VMs(), vm) {
		return nil
	}
	return h.whileAbsent(ctx, vm, func() error { return h.recordStop(ctx, vm) })
}

// recordStop must be called with the VM's room reserved, as in whileAbsent. A launch removes the note, so the note never speaks
// for a later copy.
func (h *Host) recordStop(ctx context.Context, vm string) error {
	notes := h.config.Keepers.Stops()
	var label Label
	note, found := notes.Read(vm)
	if !found || json.Unmarshal(note.Label, &label) != nil {
		return notes.Remove(vm)
	}
	record, err := h.config.Records.Read(ctx, vm)
	if err == nil {
		record, err = offerSignatures(ctx, h.config.Records, h.config.Self.Name, record, label.applyTo(note.Spec), label.Label)
	}
	for err == nil {
		next, needed := handover.Stop(record, label.applyTo(note.Spec), label.Label, h.config.Self.Name)
		if !needed {
			kept, _ := h.stopped.get(vm)
			h.followKept(vm, kept, record)
			return notes.Remove(vm)
		}
		if next.Stopped {
			next.DiskGeneration = h.nextDiskGeneration(next)
		}
		record, err = h.config.Records.Swap(ctx, record, next)
		if record.VM == next {
			label.Label = label.Agree(record)
		}
	}
	if ledger.Denied(err) {
		h.config.Log.Warn("the store does not accept that a VM has shut down; it is listed as lost", "vm", vm, "error", err)
		return notes.Remove(vm)
	}
	return err
}

// nextDiskGeneration marks the disk of a VM that has shut down.
func (h *Host) nextDiskGeneration(vm fleet.VM) uint32 {
	generation, err := disk.NextGeneration(h.config.Keepers.GuestDirs, vm.Guest.Disk, vm.Guest.DiskID, vm.DiskGeneration)
	if err != nil {
		h.config.Log.Warn("cannot mark the disk of a VM that has shut down, so a rollback to its last run would not be noticed", "vm", vm.Name, "error", err)
	}
	return generation
}
