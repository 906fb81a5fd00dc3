package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"
)

// This file makes sure that a guest goes on with the disks that it has been writing. The destination's
// QEMU opens each by its path. libvirt only checks that an image's path is on a shared file system, and
// checks nothing of a block device or a shareable image.

// A File is an image or a block device that a running domain writes, as its host sees that.
type File struct {
	Path   string `json:"path"`
	Inode  uint64 `json:"inode"`           // of an image
	Locked bool   `json:"locked,omitzero"` // by QEMU
	Device string `json:"device,omitzero"` // the name that a block device has on every host
}

// identifyFiles fails if a disk's path no longer leads to what the domain has open.
func (c *Conn) identifyFiles(d *Definition) (files []File, err error) {
	for _, disk := range d.xml.Devices.Disks {
		path, err := c.writablePath(disk)
		if err != nil {
			return nil, err
		}
		if path == "" {
			continue
		}
		file, err := identify(path)
		if errors.Is(err, os.ErrPermission) {
			continue // the server does not let root look
		}
		if err != nil {
			return nil, err
		}
		pid, err := c.daemon.Pid(d.Name())
		if err != nil {
			return nil, err
		}
		if err := checkOpen(pid, path); err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// writablePath is empty for a disk that is read-only, or that QEMU reaches over the network by itself.
func (c *Conn) writablePath(disk libvirtxml.DomainDisk) (string, error) {
	switch source := disk.Source; {
	case disk.ReadOnly != nil || source == nil:
	case source.File != nil:
		return source.File.File, nil
	case source.Block != nil:
		return source.Block.Dev, nil
	case source.Volume != nil && source.Volume.Mode != "direct":
		path, err := c.volumePath(source.Volume)
		if err != nil || !filepath.IsAbs(path) {
			return "", err
		}
		return path, nil
	}
	return "", nil
}

func (c *Conn) volumePath(source *libvirtxml.DomainDiskSourceVolume) (string, error) {
	pool, err := c.StoragePoolLookupByName(source.Pool)
	if err != nil {
		return "", fmt.Errorf("find the storage pool %s: %w", source.Pool, err)
	}
	volume, err := c.StorageVolLookupByName(pool, source.Volume)
	if err != nil {
		return "", fmt.Errorf("find the volume %s in the storage pool %s: %w", source.Volume, source.Pool, err)
	}
	return c.StorageVolGetPath(volume)
}

func identify(path string) (File, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return File{}, &os.PathError{Op: "find the disk", Path: path, Err: err}
	}
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		return File{Path: path, Inode: stat.Ino, Locked: isLocked(path)}, nil
	case unix.S_IFBLK:
		name := deviceName(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Rdev), unix.Minor(stat.Rdev)))
		if name == "" {
			return File{}, fmt.Errorf("the block device %s has no WWID, device-mapper UUID or RBD image, so Ferry cannot tell that two hosts share it; move the domain with virsh", path)
		}
		return File{Path: path, Device: name}, nil
	}
	return File{Path: path}, nil
}

func isLocked(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false // the server may not let root read it
	}
	defer unix.Close(fd)
	qemusBytes := unix.Flock_t{Type: unix.F_WRLCK, Start: 100, Len: 200}
	return unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &qemusBytes) == nil && qemusBytes.Type != unix.F_UNLCK
}

// deviceName reads a block device's directory in sysfs. It is empty if nothing there tells the device from all others.
func deviceName(dir string) string {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return ""
	}
	read := func(attribute string) string {
		text, _ := os.ReadFile(filepath.Join(dir, attribute)) // each kind of device has its own
		return strings.TrimSpace(string(text))
	}
	if partition := read("partition"); partition != "" {
		if whole := deviceName(filepath.Dir(dir)); whole != "" {
			return whole + " partition " + partition
		}
		return ""
	}
	if image := read("device/image_id"); image != "" {
		return strings.Join([]string{"rbd", read("device/cluster_fsid"), read("device/pool_id"), image}, " ")
	}
	for _, attribute := range []string{"dm/uuid", "wwid", "device/wwid"} { // LVM and multipath, NVMe, SCSI
		if name := read(attribute); name != "" {
			return name
		}
	}
	return ""
}

// checkOpen fails unless a process has open the file that a path now leads to.
func checkOpen(pid int, path string) error {
	named, err := os.Stat(path)
	if err != nil || !named.Mode().IsRegular() {
		return err // libvirt gives QEMU a node of its own for a device
	}
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	isNamed := func(descriptor string) bool {
		open, err := os.Stat(descriptor)
		return err == nil && os.SameFile(open, named)
	}
	if !slices.ContainsFunc(descriptors, isNamed) {
		return fmt.Errorf("%s has been replaced since the domain opened it; put the file that the domain is writing back at that path", path)
	}
	return nil
}

// CheckFiles fails unless this host has the very files that a domain is writing on another.
func CheckFiles(files []File) error {
	for _, theirs := range files {
		switch ours, err := identify(theirs.Path); {
		case err != nil:
			return fmt.Errorf("%w; mount the shared storage at the same path on every host", err)
		case ours.Device != theirs.Device:
			return fmt.Errorf("%s is another device here (%q) than the one that the domain is writing (%q); a local disk cannot move", theirs.Path, ours.Device, theirs.Device)
		case ours.Inode != theirs.Inode:
			return fmt.Errorf("%s is another file here than the one that the domain is writing; mount the same storage on every host", theirs.Path)
		case theirs.Locked && !ours.Locked:
			return fmt.Errorf("the domain's lock on %s is not seen here, so that is another file, or its storage does not share locks (as with NFS's nolock)", theirs.Path)
		}
	}
	return nil
}
