package localdisk

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file ensures that on each host an ID has at most one label, and a file belongs to at most
// one set. That matters because a label decides whether its set's files are hidden, shown or
// deleted. The check comes at the start of each move, because a domain's files can change, and a
// deleted VM's paths can be used again.

// claim chooses where the set's label goes, and evicts any other set that has the same label or
// files. The caller holds h.beginning.
func (h *Host) claim(set Set) (Set, error) {
	if set.LabelAt = ""; set.Linked || set.OnLive != nil || set.OnSpare != nil {
		set.LabelAt = beside(filepath.Join(filepath.Dir(set.Files[0].Path), set.ID), "label")
	}
	if own, found := h.Find(set.ID); found && mayExist(own.labelPath()) {
		set.LabelAt, set.CameFrom = own.labelPath(), cmp.Or(set.CameFrom, own.CameFrom)
	}
	for _, other := range h.Known() {
		sameLabel := other.labelPath() == set.labelPath()
		if other.ID == set.ID && !sameLabel || other.ID != set.ID && (sameLabel || slices.ContainsFunc(other.writable(), set.writes)) {
			// Domains on two hosts may have one path, and both be on their way here.
			if a := h.copyOf(other.Set).arrival.Load(); other.ID != set.ID && other.Label.State == handover.DiskIncoming && (h.config.GateOf(other.VM) != "" || a != nil && (a.ctx.Err() == nil || a.whole.Load())) {
				return set, fmt.Errorf("%s is moving here too, with a disk at the same path as one of %s", other.VM, set.VM)
			}
			if err := h.evict(other.Set); err != nil {
				return set, err
			}
		}
	}
	return set, nil
}

func (s Set) writes(f File) bool {
	return slices.ContainsFunc(s.writable(), func(ours File) bool { return ours.Path == f.Path })
}

// evict forgets a set, and deletes its files if they are a spare. It fails if any other hidden copy is left.
func (h *Host) evict(set Set) error {
	c := h.copyOf(set)
	c.Lock()
	defer c.Unlock()
	label, err := readLabel(set)
	if err == nil && label.Drop().MayDelete() {
		c.endArrival()
		err = h.removeHidden(set)
	}
	if hidden := set.hidden(); err == nil && len(hidden) > 0 {
		err = hidden[0].inTheWay()
	}
	if err != nil {
		return err
	}
	c.known.Store(nil)
	if label.State != "" {
		err = durable.Remove(set.labelPath())
	}
	return errors.Join(err, durable.Remove(h.notePath(set)))
}

func (f File) inTheWay() error {
	return fmt.Errorf("%s may be the only copy of an earlier disk, and is in the way; move it elsewhere", f.hiddenPath())
}

// replaceFiles notes the set as the files that the label covers. It deletes the spares of files
// that the VM no longer has. It fails if a hidden copy that the label does not cover is in the way.
func (h *Host) replaceFiles(set Set, label handover.DiskLabel) error {
	var covered Set
	if label.State != "" {
		covered = h.copyOf(set).latest(set)
	}
	for _, f := range set.hidden() {
		if !covered.writes(f) {
			return f.inTheWay()
		}
	}
	if covered.Files = slices.DeleteFunc(covered.hidden(), set.writes); len(covered.Files) > 0 && !label.Drop().MayDelete() {
		return covered.Files[0].inTheWay()
	}
	if err := h.removeHidden(covered); err != nil {
		return err
	}
	return h.note(set, label)
}
