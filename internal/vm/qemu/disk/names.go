package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// libvirt's QEMU opens a disk by its real name, on both hosts of a move and again in the pause. So
// the hidden copy of a moving domain's disk has its real name too, as a hard link. That link may stand
// only while libvirt's hook refuses to boot the domain.

// HasBothNames reports whether the hidden copy of the disk at a path is that very file.
func HasBothNames(path string) bool {
	real, errReal := os.Lstat(path)
	hidden, errHidden := os.Lstat(HiddenPath(path))
	return errReal == nil && errHidden == nil && os.SameFile(real, hidden)
}

// CheckUnlocked fails if a QEMU or a keeper has an image open, even if only as a backing file.
func CheckUnlocked(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	const first, count = 100, 200 // the bytes that QEMU may lock
	found, err := findLockIn(file, first, count)
	if err == nil && found.Type != unix.F_UNLCK {
		return fmt.Errorf("a VM or another program is using %s, so Ferry neither deletes nor overwrites it; give that file a name of its own", path)
	}
	return err
}

// Reveal gives a hidden copy its real name as well.
func Reveal(path string) error {
	if HasBothNames(path) {
		return nil
	}
	return os.Link(HiddenPath(path), path)
}

// Conceal leaves a file that has both names only its hidden one. It does nothing to any other file.
func Conceal(path string) error { return dropName(path, path) }

// KeepRealName is the opposite of Conceal. If the real name is an operator's symbolic link to the hidden
// copy, the copy takes the link's place.
func KeepRealName(path string) error {
	if !LeadsToCopy(path, path) {
		return dropName(path, HiddenPath(path))
	}
	if err := os.Rename(HiddenPath(path), path); err != nil {
		return err
	}
	return durable.SyncDirOf(path)
}

// LeadsToCopy reports whether a name depends on the hidden name of the disk at a path. A hard link does not.
func LeadsToCopy(name, path string) bool {
	target, errTarget := filepath.EvalSymlinks(name)
	dir, errDir := filepath.EvalSymlinks(filepath.Dir(path))
	return errTarget == nil && errDir == nil && target == HiddenPath(filepath.Join(dir, filepath.Base(path)))
}

// dropName locks the directory, so that an agent and a keeper cannot each remove one of the names.
func dropName(path, name string) error {
	if !HasBothNames(path) {
		return nil
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil || !HasBothNames(path) {
		return os.NewSyscallError("flock", err)
	}
	if err := os.Remove(name); err != nil {
		return err
	}
	return dir.Sync()
}
