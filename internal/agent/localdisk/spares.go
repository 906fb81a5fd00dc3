package localdisk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// removeHidden is the only place where a disk is deleted. The caller holds a label that allows it.
// A copy to which an operator has linked the real name stays, under that name.
func (h *Host) removeHidden(set Set) error {
	for _, f := range set.hidden() {
		if err := disk.KeepRealName(f.Path); err != nil {
			return err
		}
	}
	err := h.checkNotInUse(set)
	if err != nil {
		return err
	}
	for _, f := range set.hidden() {
		err = errors.Join(err, os.Remove(f.hiddenPath()))
	}
	return err
}

// checkNotInUse fails if a VM has one of the set's SoleCopies open, or would once it boots.
func (h *Host) checkNotInUse(set Set) error {
	for _, path := range set.SoleCopies() {
		if err := disk.CheckUnlocked(path); err != nil {
			return err
		}
	}
	return h.config.CheckSpare(set)
}

// SoleCopies returns the paths of the set's hidden copies that have no other name.
func (s Set) SoleCopies() (paths []string) {
	for _, f := range s.hidden() {
		if statOf(f.hiddenPath()).Nlink <= 1 {
			paths = append(paths, f.hiddenPath())
		}
	}
	return paths
}

// DeleteSpare deletes a set's files if they are a spare, and keeps their label.
func (h *Host) DeleteSpare(set Set, why string) error {
	_, err := h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		set := c.latest(set)
		if !label.MayDelete() || len(set.hidden()) == 0 {
			return label, nil
		}
		h.config.Log.Info("deleting the spare of a local disk", "vm", set.VM, "because", why)
		return label, h.removeHidden(set)
	})
	return err
}

// A Use says whether a spare is worth keeping, according to the ledger.
type Use int

const (
	Usual   Use = iota // it is kept for spareLifetime
	Awaited            // the host is in maintenance, or the ledger cannot be read, so the VM may come back
	Useless            // the VM has been deleted, or has a new disk
)

// Tend finishes what a power cut or a failed move has left, and deletes spares, until ctx ends.
func (h *Host) Tend(ctx context.Context, useOf func(context.Context, Set) Use) {
	for ok := true; ok; ok = wait.For(ctx, tendInterval) {
		for _, known := range h.Known() {
			if !known.IsUnsettled() && len(known.hidden()) == 0 && !h.copyOf(known.Set).mayBeHeld.Load() {
				continue
			}
			if err := h.tend(ctx, known.Set, useOf, time.Now()); err != nil {
				h.config.Log.Warn("cannot tidy a local disk", "vm", known.VM, "error", err)
			}
		}
	}
}

func (h *Host) tend(ctx context.Context, set Set, useOf func(context.Context, Set) Use, now time.Time) error {
	label, err := h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		// A whole copy waits to hear whether its source has left.
		if a := c.arrival.Load(); label.State != handover.DiskIncoming || h.config.GateOf(set.VM) != "" || a != nil && (a.ctx.Err() == nil || a.whole.Load() && now.Sub(lastChange(set)) < spareLifetime) {
			return label, nil
		}
		c.endArrival()
		return label.Drop(), nil
	})
	if err != nil || !label.MayDelete() || len(set.hidden()) == 0 {
		return err
	}
	switch use := useOf(ctx, set); {
	case use == Useless:
		return h.DeleteSpare(set, "the VM no longer has that disk")
	case use == Usual && now.Sub(lastChange(set)) > spareLifetime:
		return h.DeleteSpare(set, "the VM has not come back")
	}
	return nil
}

// lastChange is when a hidden copy was last written, or got its name.
func lastChange(set Set) time.Time {
	status := statOf(set.Files[0].hiddenPath()) // a copy that lacks its first file counts as old
	return time.Unix(status.Ctim.Unix())
}

// sparesInTheWay chooses other VMs' spares, oldest first, until the files would fit.
func (h *Host) sparesInTheWay(set Set, files []File) (chosen []Labelled, err error) {
	spares := slices.DeleteFunc(h.Known(), func(other Labelled) bool { return !other.Label.MayDelete() || other.ID == set.ID })
	slices.SortFunc(spares, func(a, b Labelled) int { return lastChange(a.Set).Compare(lastChange(b.Set)) })
	for _, f := range files {
		drive := driveOf(f)
		needed := h.promisedOn(drive, set)
		for _, other := range files {
			if driveOf(other) == drive {
				needed += max(0, other.Allocated-allocated(other.hiddenPath()))
			}
		}
		free, err := freeBeside(f)
		if err != nil {
			return nil, err
		}
		for _, spare := range spares {
			if needed > 0 && free < needed && spare.allocatedOn(drive) > 0 && h.checkNotInUse(spare.Set) == nil {
				free, chosen = free+spare.allocatedOn(drive), append(chosen, spare)
			}
		}
		if needed > 0 && free < needed {
			return nil, fmt.Errorf("the drive of %s has %v to spare, and the disks that are moving there need %v", filepath.Dir(f.Path), max(free, 0), needed)
		}
	}
	return chosen, nil
}

// promisedOn is what the copies under way, other than of that set, have yet to write to a drive.
func (h *Host) promisedOn(drive uint64, but Set) (promised fleet.Bytes) {
	for _, c := range h.allCopies() {
		if a := c.arrival.Load(); a != nil && a.ctx.Err() == nil && a.set.ID != but.ID {
			for _, f := range a.files {
				if a.fills(f.File) && driveOf(f.File) == drive {
					promised += max(0, f.Allocated-allocated(f.hiddenPath()))
				}
			}
		}
	}
	return promised
}

func (s Set) allocatedOn(drive uint64) (total fleet.Bytes) {
	for _, f := range s.writable() {
		if driveOf(f) == drive && statOf(f.hiddenPath()).Nlink == 1 { // or else its removal would free nothing
			total += allocated(f.hiddenPath())
		}
	}
	return total
}

func allocated(path string) fleet.Bytes { return fleet.Bytes(statOf(path).Blocks) * 512 }

func statOf(path string) (status unix.Stat_t) {
	_ = unix.Lstat(path, &status) // that of a missing file is zero
	return status
}

func driveOf(f File) uint64 {
	var status unix.Stat_t
	_ = unix.Stat(nearestDir(f.Path), &status) // freeBeside reports a failure
	return status.Dev
}

// freeBeside returns the free space on the file's drive, less the headroom.
func freeBeside(f File) (fleet.Bytes, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(nearestDir(f.Path), &status); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: filepath.Dir(f.Path), Err: err}
	}
	return freeBeyondHeadroom(&status), nil
}

func freeBeyondHeadroom(drive *unix.Statfs_t) fleet.Bytes {
	return fleet.Bytes((float64(drive.Bavail) - headroom*float64(drive.Blocks)) * float64(drive.Bsize))
}

// checkHeadroom follows each write to a copy, since its guest and the host's own may fill the drive after
// the move was accepted. A copy that only overwrites its spare takes nothing from them.
func (f openFile) checkHeadroom(blocksAtFirst int64) error {
	var drive unix.Statfs_t
	var status unix.Stat_t
	if err := unix.Fstatfs(f.fd(), &drive); err != nil || freeBeyondHeadroom(&drive) >= 0 {
		return os.NewSyscallError("fstatfs", err)
	}
	if err := unix.Fstat(f.fd(), &status); err != nil || fleet.Bytes(status.Blocks-blocksAtFirst)*512 <= spareSlack {
		return os.NewSyscallError("fstat", err)
	}
	return fmt.Errorf("no space left on the destination's drive, but for the last %v%%, which no copy may take", 100*headroom)
}
