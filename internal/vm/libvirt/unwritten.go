package libvirt

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"
)

// A source whose destination has vanished may run again only on the disks that it paused with. QEMU
// writes those itself, so Ferry goes by what the storage says of each image: its size, and when it was last written.

// Stamps are a domain's disks as they were once its source had written its last.
type Stamps struct {
	Images []Stamp `json:"images,omitzero"`

	// Blind means that some disk has no such record, as a block device or a network disk has none.
	Blind bool `json:"blind,omitzero"`
}

// A Stamp changes whenever its image is written.
type Stamp struct {
	Path     string `json:"path"`
	Inode    uint64 `json:"inode"`
	Size     uint64 `json:"size"`
	Modified int64  `json:"modified"` // in nanoseconds
}

// writesElsewhere reports whether a domain writes to a disk that has no path.
func (c *Conn) writesElsewhere(d *Definition) bool {
	return slices.ContainsFunc(d.xml.Devices.Disks, func(disk libvirtxml.DomainDisk) bool {
		path, _ := c.pathOf(disk.Source) // a path that cannot be found is none
		return disk.ReadOnly == nil && disk.Source != nil && path == ""
	})
}

// Stamp is for a source that is paused, and whose QEMU has flushed its disks. A stamp that is out of date only
// makes CheckUnwritten refuse, so this takes what the host has cached.
func (d Disks) Stamp() *Stamps {
	stamps := &Stamps{Blind: d.Elsewhere}
	for _, file := range d.Files {
		if file.ReadOnly {
			continue // no copy writes it, and it may well be a device, or have its time from an archive
		}
		if file.Local {
			continue // the destination writes its own copy, and the labels say which is true
		}
		stamp, err := d.User.stamp(file.Path, unix.AT_STATX_SYNC_AS_STAT)
		inWholeSeconds := stamp.Modified%1e9 == 0 // such a clock could miss a write
		stamps.Blind = stamps.Blind || err != nil || file.Inode == 0 || inWholeSeconds
		stamps.Images = append(stamps.Images, stamp)
	}
	return stamps
}

func (u User) stamp(path string, flags int) (Stamp, error) {
	var status unix.Statx_t
	if err := u.look(func() error { return unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_BASIC_STATS, &status) }); err != nil {
		return Stamp{}, &os.PathError{Op: "find the disk", Path: path, Err: err}
	}
	return Stamp{path, status.Ino, status.Size, status.Mtime.Sec*1e9 + int64(status.Mtime.Nsec)}, nil
}

// CheckUnwritten fails unless no QEMU has an image open for writing, and each is as it was stamped.
func (d Disks) CheckUnwritten(stamps *Stamps) error {
	const cure = "once the destination is powered off, discard the paused memory with ferry vm delete; then define and start the domain with virsh, and adopt it again"
	if stamps == nil || stamps.Blind {
		return errors.New("the domain's storage cannot show whether its disks have been written since it was paused, and the paused memory could corrupt them; " + cure)
	}
	for _, then := range stamps.Images {
		// In this order, since a copy that has no lock can write no more.
		if err := d.User.checkNoWriter(then.Path); err != nil {
			return err
		}
		now, err := d.User.stamp(then.Path, unix.AT_STATX_FORCE_SYNC)
		if err != nil {
			return err
		}
		if now != then {
			return fmt.Errorf("the disk %s has been written since the domain was paused, and the paused memory would corrupt it; %s", then.Path, cure)
		}
	}
	return nil
}

// checkNoWriter looks for the lock that says "I write to this image". A paused source has given its own up.
func (u User) checkNoWriter(path string) error {
	file, err := u.open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	writes := unix.Flock_t{Type: unix.F_WRLCK, Start: 101, Len: 1}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &writes); err != nil {
		return &os.PathError{Op: "test the locks of", Path: path, Err: err}
	}
	if writes.Type != unix.F_UNLCK {
		return fmt.Errorf("another copy of the domain still has the disk %s locked, and may be running; power its host off, wait until the storage gives the lock up "+
			"(about 90 s on NFS), and repeat this command", path)
	}
	return nil
}
