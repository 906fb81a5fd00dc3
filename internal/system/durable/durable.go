// Package durable writes small files that must survive a power loss whole.
package durable

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// WriteFile replaces a file whole or not at all, and returns once that is on
// the disk. Only the file's owner can read it.
func WriteFile(path string, data []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return SyncDirOf(path)
}

// WriteNamedFile is WriteFile for a path that a person has chosen. It replaces the file that a link leads
// to, and never the link, a device or a pipe.
func WriteNamedFile(path string, data []byte) error {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		return WriteFile(path, data)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return fmt.Errorf("follow the link %s: %w", path, err)
	}
	if info, err := os.Stat(target); err != nil || !info.Mode().IsRegular() {
		return cmp.Or(err, fmt.Errorf("%s is not a regular file", path))
	}
	return WriteFile(target, data)
}

// Remove returns once the disk has no such file, whether or not it had one.
func Remove(path string) error {
	if err := os.Remove(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncDirOf(path)
}

// MkdirAll makes a directory and any missing parents, and returns once they are on the disk.
func MkdirAll(path string, mode os.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := MkdirAll(filepath.Dir(path), mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return SyncDirOf(path)
}

// SyncDirOf returns once the names in a file's directory are on the disk.
func SyncDirOf(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
