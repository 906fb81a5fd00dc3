// Package guestfile opens a guest's disk, kernel and initrd, but only inside the
// directories that the host's operator has set aside for guests.
//
// The agent runs as root, and a VM's record may name any path. Those directories
// are often shared storage, where another host can plant a symbolic link. So the
// check is made on the file that a path leads to, and that same file is opened.
package guestfile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Dirs lists the directories that may hold guests' files. An entry may also be a
// single file or block device. The empty list allows nothing.
type Dirs []string

var (
	// Default is what an agent allows unless it is told otherwise.
	Default = Dirs{"/var/lib/ferry/guests"}

	// Anywhere is for rehearsals, in which one user owns every host.
	Anywhere = Dirs{"/"}
)

// Open opens a regular file or a block device, with the flags of open(2). A
// failure of the system call is returned as an *os.PathError.
func (d Dirs) Open(path string, flags int) (*os.File, error) {
	if !filepath.IsAbs(path) {
		return nil, fmt.Errorf("%s must be an absolute path", path)
	}
	// O_PATH finds the file without opening it, which for some devices has an effect.
	// The links in /proc could lead into another mount namespace, whose paths mislead.
	found, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS})
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(found)
	handle := fmt.Sprint("/proc/self/fd/", found)
	target, err := os.Readlink(handle)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(d, func(dir string) bool { return holds(dir, target) }) {
		subject := path
		if target != path {
			subject = fmt.Sprintf("%s leads to %s, which", path, target)
		}
		return nil, fmt.Errorf("%s is outside this host's directories for guests (%s); move the file there, or add its directory to guest-dirs in the agent's configuration",
			subject, strings.Join(d, ", "))
	}

	var status unix.Stat_t
	if err := unix.Fstat(found, &status); err != nil {
		return nil, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	if kind := status.Mode & unix.S_IFMT; kind != unix.S_IFREG && kind != unix.S_IFBLK {
		return nil, fmt.Errorf("%s must be a regular file or a block device", path)
	}
	fd, err := unix.Open(handle, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// BaseImages is the name of the directory, in any of the guests' directories, whose files any
// image may have as its backing file.
const BaseImages = "base-images"

// HasBaseImage reports whether the operator has made a file a base image, by putting it in a
// directory BaseImages or by linking to it from there. The path must have no symbolic links.
func (d Dirs) HasBaseImage(path string) bool {
	file, err := os.Stat(path)
	if err != nil {
		return false
	}
	for _, dir := range d {
		dir = filepath.Join(dir, BaseImages)
		if holds(dir, path) {
			return true
		}
		entries, _ := os.ReadDir(dir) // there may be no such directory
		for _, entry := range entries {
			if base, err := os.Stat(filepath.Join(dir, entry.Name())); err == nil && os.SameFile(base, file) {
				return true
			}
		}
	}
	return false
}

// IsPlaceOfBaseImage is HasBaseImage for a file that has yet to be put at a clean path.
func (d Dirs) IsPlaceOfBaseImage(path string) bool {
	path = resolveExisting(path)
	for _, dir := range d {
		dir = resolveExisting(filepath.Join(dir, BaseImages))
		if strings.HasPrefix(path, dir+"/") {
			return true
		}
		entries, _ := os.ReadDir(dir) // there may be no such directory
		for _, entry := range entries {
			target, _ := os.Readlink(filepath.Join(dir, entry.Name())) // most are no links
			if !filepath.IsAbs(target) {
				target = filepath.Join(dir, target)
			}
			if resolveExisting(target) == path {
				return true
			}
		}
	}
	return false
}

// resolveExisting follows the links in as much of a path as exists.
func resolveExisting(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return target
	}
	return filepath.Join(resolveExisting(filepath.Dir(path)), filepath.Base(path))
}

// IsSame reports whether two paths lead to one file.
func IsSame(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

// OwnPrefix begins the names of the files that Ferry keeps beside a local disk.
const OwnPrefix = ".ferry-"

// Holds reports whether a path leads to something in one of the directories.
func (d Dirs) Holds(path string) bool {
	target, err := filepath.EvalSymlinks(path)
	return err == nil && slices.ContainsFunc(d, func(dir string) bool { return holds(dir, target) })
}

// AllowsAll reports whether the operator has confined guests to nothing.
func (d Dirs) AllowsAll() bool { return slices.Contains(d, Anywhere[0]) }

// holds reports whether target, which has no symbolic links, is dir or lies under it.
func holds(dir, target string) bool {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return false
	}
	relative, err := filepath.Rel(dir, target)
	return err == nil && filepath.IsLocal(relative)
}

// Check fails unless every entry is an absolute path. They need not exist yet.
func (d Dirs) Check() error {
	if i := slices.IndexFunc(d, func(dir string) bool { return !filepath.IsAbs(dir) }); i >= 0 {
		return fmt.Errorf("--guest-dirs takes absolute paths, and %q is not one", d[i])
	}
	return nil
}
