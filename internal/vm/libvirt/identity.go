package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/uptime"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file tells one disk from another.

// A User is the one that QEMU runs as.
type User struct {
	UID int `json:"uid"`
	GID int `json:"gid"`
}

var userInCapabilities = regexp.MustCompile(`<baselabel type='\w+'>\+(\d+):\+(\d+)<`)

// QEMUUser asks as whom the daemon runs QEMU.
func (c *Conn) QEMUUser() (User, error) { return qemuUser.get(c.daemon, "", c.askQEMUUser) }

var qemuUser memo[User]

func (c *Conn) askQEMUUser() (user User, err error) {
	text, err := c.ConnectGetCapabilities()
	if err != nil {
		return user, err
	}
	match := userInCapabilities.FindStringSubmatch(text)
	if match == nil {
		return user, errors.New("libvirt does not say as which user it runs QEMU")
	}
	user.UID, _ = strconv.Atoi(match[1]) // digits
	user.GID, _ = strconv.Atoi(match[2])
	return user, nil
}

// look calls do, and again as the user if it is refused: a server may squash root.
func (u User) look(do func() error) error {
	if err := do(); !errors.Is(err, os.ErrPermission) {
		return err
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		if err := errors.Join(unix.Setfsgid(u.GID), unix.Setfsuid(u.UID)); err != nil {
			done <- err
			return
		}
		done <- do()
	}()
	if err := <-done; err != nil {
		return fmt.Errorf("%w, both as root and as QEMU's user", err)
	}
	return nil
}

func (u User) stat(path string) (stat unix.Stat_t, err error) {
	err = u.look(func() error {
		if err := unix.Stat(path, &stat); err != nil {
			return &os.PathError{Op: "find the disk", Path: path, Err: err}
		}
		return nil
	})
	return stat, err
}

func (u User) open(path string) (file *os.File, err error) {
	err = u.look(func() error {
		file, err = os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
		return err
	})
	return file, err
}

func (u User) identify(path string, readOnly bool) (File, error) {
	stat, err := u.stat(path)
	if err != nil {
		return File{}, err
	}
	file := File{Path: path, ReadOnly: readOnly}
	switch kind := stat.Mode & unix.S_IFMT; {
	case kind == unix.S_IFREG && readOnly:
		file.Inode, file.Size, file.Modified = stat.Ino, stat.Size, stat.Mtim.Nano()
	case kind == unix.S_IFREG:
		file.Inode = stat.Ino
		file.Locked, err = u.isLocked(path)
	case kind == unix.S_IFBLK:
		file.Device = nameOfDevice(stat)
		if file.Device == "" {
			err = fmt.Errorf("the block device %s has no WWID, device-mapper UUID or RBD image, so Ferry cannot tell that two hosts share it; move the domain with virsh", path)
		}
	}
	return file, err
}

// driveOf returns a File's Drive.
func driveOf(file File) string {
	var stat unix.Stat_t
	if file.Inode == 0 || !disk.IsLocal(file.Path) || unix.Stat(file.Path, &stat) != nil {
		return ""
	}
	return fmt.Sprint(uptime.Boot(), " ", stat.Dev)
}

// lastWrite returns a File's Size and Modified. It asks the server, since another host may just have written the image.
func (u User) lastWrite(path string) (size, modified int64, err error) {
	var stat unix.Statx_t
	err = u.look(func() error {
		return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE|unix.STATX_MTIME, &stat)
	})
	if err != nil {
		return 0, 0, &os.PathError{Op: "find the disk", Path: path, Err: err}
	}
	return int64(stat.Size), time.Unix(stat.Mtime.Sec, int64(stat.Mtime.Nsec)).UnixNano(), nil
}

func (u User) isSameFile(a, b string) bool {
	first, errFirst := u.stat(a)
	second, errSecond := u.stat(b)
	return errFirst == nil && errSecond == nil && first.Dev == second.Dev && first.Ino == second.Ino
}

// isLocked looks at the bytes that QEMU locks.
func (u User) isLocked(path string) (bool, error) { return u.hasLock(path, 100, 200) }

func (u User) hasLock(path string, start, length int64) (bool, error) {
	file, err := u.open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: length}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return false, &os.PathError{Op: "test the locks of", Path: path, Err: err}
	}
	return lock.Type != unix.F_UNLCK, nil
}

// sharedFileSystems are those that several hosts can mount: NFS, SMB, CephFS, FUSE (as for Gluster), GFS2, OCFS2, GPFS and Lustre.
var sharedFileSystems = []uint32{
	unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC,
	gfs2Magic, unix.OCFS2_SUPER_MAGIC, gpfsMagic, lustreMagic,
}

const gfs2Magic, gpfsMagic, lustreMagic = 0x01161970, 0x47504653, 0x0bd00bd0

func (u User) isShared(path string) (bool, error) {
	var system unix.Statfs_t
	if err := u.look(func() error { return unix.Statfs(path, &system) }); err != nil {
		return false, &os.PathError{Op: "find the file system of", Path: path, Err: err}
	}
	return slices.Contains(sharedFileSystems, uint32(system.Type)), nil
}

func nameOfDevice(stat unix.Stat_t) string {
	return deviceName(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Rdev), unix.Minor(stat.Rdev)))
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
