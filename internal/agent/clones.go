package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file remembers the bases of the host's linked clones. Only a clone's header names its base,
// and that cannot be read while its share is stalled.

// New and edited VMs are looked for every cloneInterval, and all are read again every
// allClonesInterval, since `qemu-img rebase` tells nobody. These are guesses.
const cloneInterval, allClonesInterval = time.Second, 5 * time.Minute

// A clone has a VM's images, as they were when they could last be read. It may have no bases.
type clone struct {
	Disks []string `json:"disks"`
	Bases []string `json:"bases"`
}

func (c clone) stalls(shares disk.Shares) bool {
	return slices.ContainsFunc(slices.Concat(c.Disks, c.Bases), shares.Stalls)
}

// A cloneList outlasts its agent. It has one writer.
type cloneList struct {
	path string
	byVM atomic.Pointer[map[string]clone]
}

func openCloneList(dir string) *cloneList {
	l, byVM := &cloneList{path: filepath.Join(dir, "clones")}, map[string]clone{}
	text, _ := os.ReadFile(l.path) // most hosts have none, and the first look makes it anew
	_ = json.Unmarshal(text, &byVM)
	l.byVM.Store(&byVM)
	return l
}

// findStalled names a clone of a base, other than one VM, whose chain cannot be read now.
func (l *cloneList) findStalled(shares disk.Shares, base, but string) string {
	for vm, c := range fleet.InOrder(*l.byVM.Load()) {
		if vm != but && c.stalls(shares) && shares.Includes(c.Bases, base) {
			return vm
		}
	}
	return ""
}

// checkHasRead fails if a VM's image, whose share has stalled, has never shown which bases it has.
func (l *cloneList) checkHasRead(vm, image string) error {
	if c := (*l.byVM.Load())[vm]; slices.Contains(c.Disks, image) || slices.Contains(c.Bases, image) {
		return nil
	}
	return fmt.Errorf("%s may be a linked clone of it, and the share of %s has not answered since Ferry learned of that image; repair the share, or remove %[1]s from this host", vm, image)
}

// update takes an entry for each VM of the host. It is empty for a VM that has not been read.
func (l *cloneList) update(read map[string]clone, shares disk.Shares) error {
	old, next := *l.byVM.Load(), map[string]clone{}
	for vm, c := range fleet.InOrder(read) {
		if c.Disks == nil || old[vm].stalls(shares) {
			c = old[vm]
		}
		if c.Disks != nil || c.Bases != nil {
			next[vm] = c
		}
	}
	if reflect.DeepEqual(old, next) {
		return nil
	}
	l.byVM.Store(&next)
	text, _ := json.Marshal(next) // of plain fields, so it cannot fail
	return cmp.Or(durable.MkdirAll(filepath.Dir(l.path), 0o700), durable.WriteFile(l.path, text))
}

// keepListingClones returns when ctx ends. It may wait for shared storage.
func (w *diskWriters) keepListingClones(ctx context.Context, log *slog.Logger) {
	var seen cloneLook
	for ok := true; ok; ok = wait.For(ctx, cloneInterval) {
		now := cloneLook{readAll: seen.readAll, defined: libvirt.LastDefined(), guests: map[string]string{}}
		for _, vm := range w.kept() {
			if disk.IsQcow2(vm.Guest.Disk) {
				now.guests[vm.Name] = vm.Guest.Disk
			}
		}
		if time.Since(seen.readAll) > allClonesInterval {
			seen, now.readAll = cloneLook{}, time.Now()
		}
		if reflect.DeepEqual(now, seen) {
			continue
		}
		if err := w.listClones(ctx, seen, now); err != nil {
			log.Debug("cannot yet list the host's linked clones", "error", err)
			continue
		}
		seen = now
	}
}

// A cloneLook is what shows, at little cost, that a VM is new or has been edited.
type cloneLook struct {
	readAll, defined time.Time
	guests           map[string]string // their disks
}

func (w *diskWriters) listClones(ctx context.Context, seen, now cloneLook) error {
	shares, errShares := disk.ListShares()
	images, errImages := w.domains.ImagesSince(ctx, seen.defined, shares)
	if err := cmp.Or(errShares, errImages); err != nil {
		return err
	}
	read := map[string]clone{}
	for name, files := range fleet.InOrder(images) {
		var c clone
		for _, f := range files {
			if f.ReadOnly {
				c.Bases = append(c.Bases, f.Path)
			} else {
				c.Disks = append(c.Disks, f.Path)
			}
		}
		read[name] = c
	}
	for name, image := range fleet.InOrder(now.guests) {
		if read[name] = (clone{}); seen.guests[name] != image && !shares.Stalls(image) {
			read[name] = clone{[]string{image}, shares.BasesOf(w.dirs, image)}
		}
	}
	return w.clones.update(read, shares)
}
