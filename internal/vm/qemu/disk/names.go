package disk

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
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

// Reveal gives a hidden copy its real name as well.
func Reveal(path string) error {
	if HasBothNames(path) {
		return nil
	}
	return os.Link(HiddenPath(path), path)
}

// Conceal leaves a file that has both names only its hidden one. It does nothing to any other file.
func Conceal(path string) error { return dropName(path, path) }

// KeepRealName is the opposite of Conceal.
func KeepRealName(path string) error { return dropName(path, HiddenPath(path)) }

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
