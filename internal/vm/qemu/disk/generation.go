package disk

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// Storage that is rolled back to a snapshot leaves an image its ID. So an image also has a generation, in an
// extended attribute, which rises each time that its VM shuts down. The VM's record has the last.

const generationAttribute = "user.ferry.generation"

// NextGeneration raises the generation of a disk whose VM has just shut down, and had recorded the
// generation last. It returns last if the disk cannot be marked, or if it fails.
func NextGeneration(dirs guestfile.Dirs, path string, id fleet.DiskID, last uint32) (uint32, error) {
	if _, mark := id.Parts(); mark == "" {
		return last, nil
	}
	var next uint32
	err := withGeneration(dirs, path, id, last, func(top *image, found uint32) error {
		next = found + 1
		if err := unix.Fsetxattr(top.fd(), generationAttribute, fmt.Append(nil, next), 0); err != nil {
			return fmt.Errorf("mark the disk %s with an extended attribute: %w", path, err)
		}
		return top.file.Sync()
	})
	if err != nil {
		return last, err
	}
	return max(last, next), nil
}

// CheckGeneration fails if a disk is older than it was when its VM shut down, and recorded the generation last.
func CheckGeneration(dirs guestfile.Dirs, path string, id fleet.DiskID, last uint32) error {
	if last == 0 {
		return nil
	}
	return withGeneration(dirs, path, id, last, func(*image, uint32) error { return nil })
}

// withGeneration calls do unless the disk is another, or has been rolled back.
func withGeneration(dirs guestfile.Dirs, path string, id fleet.DiskID, last uint32, do func(top *image, found uint32) error) error {
	return runErrand(path, func() error {
		c, err := openChain(dirs, path, id)
		if err != nil {
			return err
		}
		defer c.close()
		value := make([]byte, 32)
		n, err := unix.Fgetxattr(c.top().fd(), generationAttribute, value)
		if err != nil && err != unix.ENODATA {
			return fmt.Errorf("read the extended attributes of the disk %s: %w", path, err)
		}
		found, _ := strconv.ParseUint(string(value[:max(n, 0)]), 10, 32) // zero if there is none
		if uint32(found) < last {
			return c.wrongDisk("it has been rolled back to before the VM last shut down")
		}
		return do(c.top().image, uint32(found))
	})
}
