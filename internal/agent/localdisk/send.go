package localdisk

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Offer begins a move on its source. The caller has found that the files are the VM's own. If they
// have no label yet, their epochs begin at firstEpoch, which must be above any that they had before.
func (h *Host) Offer(set Set, move, to string, firstEpoch uint64) (handover.DiskLabel, error) {
	h.beginning.Lock()
	defer h.beginning.Unlock()
	set, err := h.claim(set)
	if err != nil {
		return handover.DiskLabel{}, err
	}
	return h.relabel(set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		found := label
		if label == (handover.DiskLabel{}) {
			label = handover.DiskLabel{State: handover.DiskLive, Epoch: firstEpoch}
		}
		offer, err := label.Offer(move, to)
		if err != nil {
			return label, err
		}
		return offer, h.replaceFiles(set, found)
	})
}

// An Order says where to send a set that the destination has accepted.
type Order struct {
	Move string
	To   fleet.Host
	Rate fleet.Rate
}

// Send copies a stopped VM's set, has both hosts verify it from their drives, and marks it as
// leaving. It returns that label, and how many bytes differed from what the destination had.
func (h *Host) Send(ctx context.Context, set Set, order Order) (_ handover.DiskLabel, sent fleet.Bytes, err error) {
	files, err := h.openToSend(set)
	defer closeAll(files)
	var before []os.FileInfo
	if err == nil {
		before, err = statAll(files)
	}
	if err == nil {
		sent, err = h.copyFiles(ctx, set.VM, files, order)
	}
	if err != nil {
		return handover.DiskLabel{}, sent, err
	}
	label, err := h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		leaving, err := label.Leave(order.Move)
		if err == nil {
			c.mayBeHeld.Store(set.Described != "")
			err = cmp.Or(h.config.Hold(set), set.checkAccessUnchanged())
		}
		// The files are hidden first, so that no power cut can leave one bootable under this label.
		for i, f := range files {
			if err == nil && !f.ReadOnly {
				err = f.hideUnchanged(before[i])
			}
		}
		return leaving, err
	})
	return label, sent, err
}

// AmendOnLive changes the work that is owed to a set, if that has arrived in the move and is not yet live.
func (h *Host) AmendOnLive(set Set, move string, amend func(json.RawMessage) (json.RawMessage, error)) error {
	_, err := h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (_ handover.DiskLabel, err error) {
		set := c.latest(set)
		if label.State != handover.DiskArrived || label.Move != move || set.OnLive == nil {
			return label, nil
		}
		if set.OnLive, err = amend(set.OnLive); err != nil {
			return label, err
		}
		return label, h.note(set, label)
	})
	return err
}

// endHold undoes Config.Hold, unless the set may yet leave, or its domain has yet to be taken away.
func (h *Host) endHold(c *diskCopy, l Labelled) {
	if !c.mayBeHeld.Load() || l.Label.State == handover.DiskLeaving || l.Label.MayDelete() && l.OnSpare != nil {
		return
	}
	if err := h.config.EndHold(l.Set); err != nil {
		h.config.Log.Warn("cannot allow edits of a domain again, and will try again", "vm", l.VM, "error", err)
		return
	}
	c.mayBeHeld.Store(false)
}

// openToSend locks the files as QEMU does, so that no VM boots from them meanwhile.
func (h *Host) openToSend(set Set) (files []openFile, err error) {
	for _, f := range set.Files {
		opened, err := h.dirsFor(set, f).Open(f.Path, os.O_RDONLY)
		if err != nil {
			return files, err
		}
		if files = append(files, openFile{File: f, handle: opened}); !f.ReadOnly {
			if err := disk.LockAlone(opened); err != nil {
				return files, err
			}
		}
	}
	return files, nil
}

// statAll fails if a file no longer has the size with which it was offered.
func statAll(files []openFile) ([]os.FileInfo, error) {
	all, err := statEach(files)
	for i, status := range all {
		if status.Size() != int64(files[i].Size) {
			return nil, files[i].changed()
		}
	}
	return all, err
}

func (f File) changed() error { return fmt.Errorf("%s has changed since its move began", f.Path) }

// hideUnchanged hides the file, and fails if another program has changed it or has it open. That
// catches a program that takes no locks: nobody can open the file by its real name any more, and
// the kernel grants a lease only if nobody else has it open.
func (f openFile) hideUnchanged(before os.FileInfo) error {
	if err := rename(f.Path, f.hiddenPath()); err != nil {
		return err
	}
	if err := f.checkNobodyElseHasOpen(); err != nil {
		return err
	}
	now, err := os.Lstat(f.hiddenPath())
	if err == nil && !IsUnchanged(before, now) {
		return f.changed()
	}
	return err
}

// copyFiles returns once the destination has flushed the files, and both hosts' drives hold the same.
func (h *Host) copyFiles(ctx context.Context, vm string, files []openFile, order Order) (fleet.Bytes, error) {
	c := h.newCopier(ctx, vm, files, order)
	defer c.close()
	err := c.inTurn(c.dialFor(stream.DiskOffer), c.openChannels, c.compareReadOnly, c.sendAll, c.verify, c.complete)
	return c.sent(), err
}
