package disk

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A local disk that has moved is another file, and keeps its ID. An extended attribute ties that ID to the
// new file's fingerprint. A copy made with `cp -a` has the attribute too, but another fingerprint.

const movedAttribute = "user.ferry.moved"

// IsLocal reports whether a path is on a kind of file system that hosts cannot share.
func IsLocal(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && slices.Contains(localFileSystems, int64(status.Type))
}

// Paths returns those of a disk's image and then of each backing file, if the disk has that ID.
func Paths(dirs guestfile.Dirs, path string, id fleet.DiskID) ([]string, error) {
	var paths []string
	err := runErrand(path, func() error {
		c, err := openChain(dirs, path, id)
		if err != nil {
			return err
		}
		defer c.close()
		for _, l := range c.layers {
			paths = append(paths, l.file.Name())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return paths, nil
}

// Adopt gives a verified copy of a disk that disk's ID and generation. The caller must sync the file.
func Adopt(dirs guestfile.Dirs, path string, id fleet.DiskID, generation uint32) error {
	c, err := openChain(dirs, path, "")
	if err != nil {
		return err
	}
	defer c.close()
	fingerprint, err := c.fingerprint()
	if err := cmp.Or(err, c.checkBaseImages(dirs)); err != nil {
		return err
	}
	_, mark := id.Parts()
	for name, value := range map[string]string{movedAttribute: fingerprint + " " + string(id), marksAttribute: mark, generationAttribute: fmt.Sprint(generation)} {
		if err := unix.Fsetxattr(c.top().fd(), name, []byte(value), 0); err != nil {
			return fmt.Errorf("mark the disk %s with an extended attribute: %w", path, err)
		}
	}
	return nil
}

// adoptedID returns the ID that Adopt gave to the chain with that fingerprint, or "".
func (i *image) adoptedID(fingerprint string) fleet.DiskID {
	value := make([]byte, 256)
	n, _ := unix.Fgetxattr(i.fd(), movedAttribute, value) // most disks have never moved
	if id, found := strings.CutPrefix(string(value[:max(n, 0)]), fingerprint+" "); found {
		return fleet.DiskID(id)
	}
	return ""
}

// LockAlone keeps any VM from booting from an image until the file is closed. It fails if one has.
func LockAlone(file *os.File) error {
	c := &chain{layers: []layer{{image: &image{file: file}}}, lockFile: file}
	if err := c.setLocks(unix.F_RDLCK); err != nil {
		return err
	}
	return c.checkAlone()
}
