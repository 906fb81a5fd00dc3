package localdisk

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file says where the files of a set may be.

// Places are directories or single files. Unlike a directory for guests, one need not exist, if its parent does.
type Places struct{ Disks, ReadOnly guestfile.Dirs }

func (p Places) of(f File) guestfile.Dirs {
	if f.ReadOnly {
		return slices.Concat(p.Disks, p.ReadOnly)
	}
	return p.Disks
}

func (h *Host) dirsFor(set Set, f File) guestfile.Dirs {
	return slices.Concat(h.config.GuestDirs, set.Places.of(f))
}

// An OutsideError refuses a file that is in none of the places for it.
type OutsideError struct {
	File
	dirs guestfile.Dirs
}

func (e OutsideError) Error() string {
	return fmt.Sprintf("%s is outside this host's directories for guests (%.600s), or its directory is missing", e.Path, strings.Join(e.dirs, ", "))
}

// nearestDir is the last directory on a path that exists.
func nearestDir(path string) string {
	dir := filepath.Dir(path)
	for !mayExist(dir) {
		dir = filepath.Dir(dir)
	}
	return dir
}

// checkPlace fails unless another host may put a file at its path.
func (h *Host) checkPlace(set Set, f File) error {
	if !filepath.IsAbs(f.Path) || f.Path != filepath.Clean(f.Path) || strings.Contains(f.Path, "/"+guestfile.OwnPrefix) {
		return fmt.Errorf("%q cannot be the path of a guest's file", f.Path)
	}
	dir, dirs := nearestDir(f.Path), h.dirsFor(set, f)
	willHold := func(place string) bool { return filepath.Dir(place) == dir && strings.HasPrefix(f.Path+"/", place+"/") }
	switch {
	case !dirs.Holds(dir) && !slices.ContainsFunc(set.Places.of(f), willHold):
		return OutsideError{f, dirs}
	case !disk.IsLocal(dir):
		return fmt.Errorf("%s would be on shared storage here, and is on its host's own drive", f.Path)
	}
	return nil
}
