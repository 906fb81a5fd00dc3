package localdisk

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A base image gets its real name before its VM arrives, and stays for the next attempt if the move
// aborts. This file keeps such a copy from barring its VM once a block commit has changed the original.

// A Stamp tells a file from any that is put in its place, and from itself after a write.
type Stamp struct {
	Inode    uint64 `json:"inode"`
	Modified int64  `json:"modified"`
}

// leftBases returns the bases that were brought for a set which has not arrived since.
func (h *Host) leftBases(id string) map[string]Stamp {
	left := map[string]Stamp{}
	if text, err := os.ReadFile(h.broughtPath(id)); err == nil { // most VMs have no such list
		_ = json.Unmarshal(text, &left) // a damaged list allows no deletion
	}
	if known, _ := h.Find(id); known.Label.Drop().MayDelete() {
		maps.Copy(left, known.Brought)
	}
	return left
}

// broughtPath is where the host keeps Set.Brought for a move that has only read-only files, and so no note.
func (h *Host) broughtPath(id string) string {
	return filepath.Join(h.config.NotesDir, fmt.Sprintf("%.16x.brought", sha256.Sum256([]byte(id))))
}

func (h *Host) saveBrought(set Set) error {
	text, _ := json.Marshal(set.Brought) // of plain fields, so it cannot fail
	return cmp.Or(durable.MkdirAll(h.config.NotesDir, 0o700), durable.WriteFile(h.broughtPath(set.ID), text))
}

// forgetBrought makes the files that a move has brought ordinary images of this host. It runs in the
// background, because the VM is paused. A list that outlasts a crash still deletes no file that is in use.
func (h *Host) forgetBrought(id string) {
	go func() { _ = durable.Remove(h.broughtPath(id)) }() // most VMs have no such list
}

// OutdatedBases lists the paths at which a move of the set would replace what an aborted one has left.
// Those are files that have changed on the source, and that nobody has changed or is using here.
func (h *Host) OutdatedBases(set Set) (paths []string) {
	left := h.leftBases(set.ID)
	for _, f := range set.Files {
		brought, isLeft := left[f.Path]
		if !isLeft || f.ReadOnly && f.Modified == brought.Modified {
			continue
		}
		isNeeded := slices.ContainsFunc(h.Known(), func(other Labelled) bool {
			return other.ID != set.ID && !other.Label.MayDelete() && slices.Contains(other.ReadOnlyHere(), f.Path)
		})
		status := statOf(f.Path)
		if brought == (Stamp{status.Ino, status.Mtim.Nano()}) && !isNeeded && disk.CheckUnlocked(f.Path) == nil && h.config.CheckUnused(set, f.Path) == nil {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

// noteBrought is for a read-only file that the move is about to fill.
func (a *arrival) noteBrought(f File, status *unix.Stat_t) {
	if a.set.Brought != nil && f.Modified != 0 { // the last release gives no time
		a.set.Brought[f.Path] = Stamp{status.Ino, f.Modified}
	}
}

// takeSourcesTime is for a read-only file that has been filled.
func (f openFile) takeSourcesTime() error {
	if f.Modified == 0 {
		return nil
	}
	return os.Chtimes(fmt.Sprint("/proc/self/fd/", f.fd()), time.Time{}, time.Unix(0, f.Modified))
}
