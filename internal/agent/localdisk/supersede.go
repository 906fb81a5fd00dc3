package localdisk

import (
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A domain's disks keep their ID whatever an operator does to them. So a label that calls this host's
// copy old would outlive a move back by hand, and lead the next boot to a disk that is older still.

// IsOutOfDate reports whether the label is one under which no VM runs, and that no peer can change that.
func (l Labelled) IsOutOfDate() bool { return l.Label.State != "" && !l.Label.MayBeTrue() }

// Supersede makes the files of a domain the true copy of its disks, at that epoch or above. If the set
// has no disk, the host forgets an old label instead. The ledger must give the domain to this host, where
// it must run and be in no move until the call returns.
func (h *Host) Supersede(running Set, epoch uint64) error {
	h.beginning.Lock()
	defer h.beginning.Unlock()
	if known, found := h.Find(running.ID); found {
		label, err := readLabel(known.Set)
		switch {
		case err != nil, label.State == handover.DiskDamaged: // which leads no boot elsewhere
			return err
		case label.AwaitsPeer():
			return fmt.Errorf("the copy of the disks of %s on this host is %v", running.VM, label)
		case !label.MayBoot():
			known.Set = known.sparing(running)
		}
		if epoch = max(epoch, label.Epoch+1); !label.Drop().MayDelete() {
			err = h.setAside(known.Set, label)
		}
		if err == nil && label.MayBoot() {
			_, err = h.Outrank(known.Set, epoch)
			return err
		}
		if err == nil {
			err = h.evict(known.Set)
		}
		if err != nil {
			return err
		}
	}
	if !running.HasDisk() {
		return nil
	}
	running, err := h.claim(running)
	if err == nil {
		_, err = h.Outrank(running, epoch)
	}
	return err
}

// sparing marks as read-only, and so as not Ferry's to rename or delete, each file whose hidden copy
// a domain reaches by some other name than the real one.
func (s Set) sparing(running Set) Set {
	s.Files = slices.Clone(s.Files)
	for i, f := range s.Files {
		if slices.ContainsFunc(running.Files, func(used File) bool { return used.Path != f.Path && disk.LeadsToCopy(used.Path, f.Path) }) {
			s.Files[i].ReadOnly = true
		}
	}
	return s
}

// setAside renames the hidden copies that only an operator may delete, and that no label will cover.
func (h *Host) setAside(set Set, label handover.DiskLabel) error {
	for _, f := range set.hidden() {
		if label.MayBoot() && !mayExist(f.Path) {
			continue // it is about to get its real name
		}
		if err := disk.KeepRealName(f.Path); err != nil {
			return err
		} else if !mayExist(f.hiddenPath()) {
			continue
		}
		aside := beside(f.Path, fmt.Sprint("abandoned-", label.Epoch))
		if err := rename(f.hiddenPath(), aside); err != nil {
			return err
		}
		h.config.Log.Warn("the domain runs on another file, so an earlier copy of its disk has been set aside; delete it when it is of no more use", "vm", set.VM, "copy", aside)
	}
	return nil
}
