package localdisk

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A base image has its real name on the destination, where anybody may replace it, and is compared
// only once. This file keeps that comparison true until the VM arrives, and through a power cut.

// ReadOnlyHere lists the paths of the set's read-only files that this host has.
func (s Set) ReadOnlyHere() (paths []string) {
	for _, f := range slices.DeleteFunc(slices.Clone(s.Files), File.isLacking) {
		paths = append(paths, f.Path)
	}
	return paths
}

func digestEnds(path string, size fleet.Bytes) (string, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest, n := sha256.New(), int64(min(size, sampledEnd))
	_, err = io.Copy(digest, io.MultiReader(io.NewSectionReader(file, 0, n), io.NewSectionReader(file, int64(size)-n, n)))
	return fmt.Sprintf("%.16x", digest.Sum(nil)), err
}

// looksTheSameHere is a quick test of a read-only file. Only the copy compares all of it.
func (f File) looksTheSameHere() bool {
	here, err := describe(f.Path, true)
	return err == nil && here.Size == f.Size && here.Ends == f.Ends
}

// pin notes a read-only file's state, before it is compared or once it has been filled.
func (a *arrival) pin(f openFile) error {
	status, err := f.Stat()
	if err == nil {
		a.pinned.Store(f.Path, status)
	}
	return err
}

// checkPinned fails unless each pinned file is still at its path, and unwritten.
func (a *arrival) checkPinned() error {
	for path, before := range a.pinned.Range {
		if now, err := os.Stat(path.(string)); err != nil || !IsUnchanged(before.(os.FileInfo), now) {
			return fmt.Errorf("%s has been replaced or written on the destination during the move", path)
		}
	}
	return nil
}

// IsUnchanged ignores the time of a change of status, since libvirt changes the owners of base images.
func IsUnchanged(before, now os.FileInfo) bool {
	return os.SameFile(before, now) && now.Size() == before.Size() && now.ModTime().Equal(before.ModTime())
}

// syncReadOnly makes the read-only files durable, with their names. One that an operator has just
// copied here may be only in the page cache.
func (s Set) syncReadOnly(dirs guestfile.Dirs) error {
	for _, path := range slices.DeleteFunc(s.ReadOnlyHere(), func(path string) bool { return !dirs.Holds(path) || !disk.IsLocal(path) }) {
		file, err := dirs.Open(path, os.O_RDONLY)
		if err != nil {
			return err
		}
		target, err := filepath.EvalSymlinks(path)
		if err := cmp.Or(err, file.Sync(), file.Close(), durable.SyncDirOf(path), durable.SyncDirOf(target)); err != nil {
			return fmt.Errorf("flush %s on the destination: %w", path, err)
		}
	}
	return nil
}
