package localvm

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/vm/diskreader"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// OpenDisk opens one disk of a staged copy for reading, by its place in the VM's list. A domain
// must have been received. Any other VM's disk is the one that its signed record names.
func (c *Copy) OpenDisk(ctx context.Context, place int) (fill.Disk, error) {
	dirs := c.host.Keepers.GuestDirs
	switch {
	case c.Domain() != nil:
		return c.Domain().OpenDisk(ctx, place)
	case place == 0 && c.spec.Guest.Disk != "":
		return disk.OpenView(ctx, dirs, c.spec.Guest.Disk, c.spec.Guest.DiskID)
	case place == 0 && c.spec.Workload.Disk != "":
		file, err := dirs.Open(c.spec.Workload.Disk, unix.O_PATH)
		if err != nil {
			return nil, err
		}
		return disk.ReadDirect(ctx, file, diskreader.Owner{})
	}
	return nil, errors.New("the VM has no such disk")
}
