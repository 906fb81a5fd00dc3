package localdisk

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file keeps a copy as private as its original, which may owe that to the directories above it.

// dirsAbove reads the directories by which a file is reached: by its name, and with no symbolic link.
func dirsAbove(path, target string, into map[string]Access) error {
	for _, dir := range slices.Concat(parentsOf(path), parentsOf(target)) {
		var status unix.Stat_t
		err := unix.Stat(dir, &status)
		if err == nil {
			into[dir], err = accessOf(dir, &status)
		}
		if err != nil {
			return fmt.Errorf("find who may enter %s: %w", dir, err)
		}
	}
	return nil
}

func parentsOf(path string) (dirs []string) {
	for dir := filepath.Dir(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		dirs = append(dirs, dir)
	}
	return dirs
}

// accessHere returns the access that the copy of a file is to have. It is the original's, unless this
// host's directories let in people whom the source's keep out.
func (s Set) accessHere(f File) (Access, error) {
	dir, err := filepath.EvalSymlinks(filepath.Dir(f.Path))
	found := map[string]Access{}
	if err == nil {
		err = dirsAbove("", filepath.Join(dir, filepath.Base(f.Path)), found)
	}
	// A link can be passed by, so only the directories of the file's own place guard it.
	var there, here []rights
	for _, dir := range parentsOf(cmp.Or(f.Target, f.Path)) {
		if access, known := s.Dirs[dir]; known {
			there = append(there, access.rights())
		}
	}
	for _, access := range found { // any order
		here = append(here, access.rights())
	}
	return f.Access.behind(there, here), err
}

// checkAccessUnchanged is for the source. It fails if the destination would give a disk outdated permissions.
func (s Set) checkAccessUnchanged() error {
	for _, f := range s.writable() {
		var now Set
		if !mayExist(f.Path) {
			continue // hidden since an earlier check
		}
		if err := now.Add(f.Path, false); err != nil {
			return err
		}
		changed := now.Files[0].Access != f.Access
		for dir, access := range now.Dirs { // any order
			was, known := s.Dirs[dir]
			changed = changed || known && was != access
		}
		if changed {
			return fmt.Errorf("the permissions of %s, or of a directory above it, have changed since its move began", f.Path)
		}
	}
	return nil
}

// makeDir creates a directory and its missing parents, with the owners, modes and ACLs that they have on
// the source, but never writable by everybody. It does not change a directory that exists.
func (s Set) makeDir(path string) error {
	if mayExist(path) {
		return nil
	}
	if err := s.makeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	made, err := os.OpenFile(path, unix.O_DIRECTORY|unix.O_NOFOLLOW, 0) // the parent's owner could have put a link there
	if err != nil {
		return err
	}
	defer made.Close()
	return cmp.Or(cmp.Or(s.Dirs[path], Access{Mode: 0o711}).apply(made, 0o775), durable.SyncDirOf(path))
}
