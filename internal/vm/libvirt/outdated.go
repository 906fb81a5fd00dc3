package libvirt

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// This file finds, in the images themselves, that a dead host had changed a domain's disks since it last showed the definition.

// leftoverAge is by how much an overlay must be older than its backing image to count as a finished backup's
// leftover. It is a guess at the longest flush of that image, between the making of an overlay and its first use.
const leftoverAge = time.Minute

// checkImagesAreLatest fails if the guest's last writes may be in another image than these.
func (h thisHost) checkImagesAreLatest(files []File) error {
	const cure = "define and adopt the domain by hand, or boot it from its saved definition with `ferry vm start --lose-state`"
	for _, f := range files {
		stat, err := h.user.stat(f.Path)
		if err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Ino != f.Inode || f.Digest != "" {
			continue // CheckFiles judges it
		}
		if f.ReadOnly && stat.Mtim.Nano() != f.Modified {
			return fmt.Errorf("%s has been written since the domain's definition was saved, as by a block commit; define and adopt the domain by hand", f.Path)
		} else if f.ReadOnly {
			continue
		}
		if overlay, err := h.findOverlay(f.Path, stat); err != nil {
			return fmt.Errorf("cannot look for a snapshot of %s: %w; %s", f.Path, err, cure)
		} else if overlay != "" {
			return fmt.Errorf("%s is a snapshot of the domain's disk, which its saved definition lacks, and may hold its last writes; %s", overlay, cure)
		}
	}
	return nil
}

// findOverlay looks only beside the image, which is where libvirt puts an overlay unless it is given a path.
func (h thisHost) findOverlay(image string, base unix.Stat_t) (string, error) {
	var entries []os.DirEntry
	err := h.user.look(func() (err error) {
		entries, err = os.ReadDir(filepath.Dir(image))
		return err
	})
	for _, entry := range entries {
		path := filepath.Join(filepath.Dir(image), entry.Name())
		if stat, err := h.user.stat(path); err != nil || !entry.Type().IsRegular() || time.Duration(base.Mtim.Nano()-stat.Mtim.Nano()) > leftoverAge {
			continue
		}
		backing, _ := h.BackingFile(path) // most files are no overlays
		if under, err := h.user.stat(backing.Path); err == nil && under.Dev == base.Dev && under.Ino == base.Ino {
			return path, nil
		}
	}
	return "", err
}
