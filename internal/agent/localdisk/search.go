package localdisk

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Search returns what Known does, and also the labels of which the host has no note, as after its
// system was reinstalled. It looks in and under the directories for guests and the places,
// and in the directories in more. For a label without a note, the Set has only its ID.
func (h *Host) Search(more []string, places ...string) []Labelled {
	dirs := guestfile.Dirs(slices.Concat(h.config.GuestDirs, places))
	all, known := h.Known(), map[string]bool{}
	for _, l := range all {
		known[l.ID+l.labelPath()] = true
	}
	for _, root := range slices.Concat(dirs, more) {
		descends := root != "/" && slices.Contains(dirs, root)
		if !dirs.Holds(root) {
			continue
		}
		_ = filepath.WalkDir(root+"/", func(path string, entry fs.DirEntry, err error) error { // which never fails
			switch {
			case err != nil:
			case entry.IsDir() && (path != root+"/" && !descends || !disk.IsLocal(path)):
				return fs.SkipDir
			case entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), guestfile.OwnPrefix+"label."):
				if found, _ := readSector(path); found.ID != "" && !known[found.ID+path] { // a damaged one names no VM
					known[found.ID+path], all = true, append(all, Labelled{Set{ID: found.ID}, found.DiskLabel})
				}
			}
			return nil
		})
	}
	return all
}
