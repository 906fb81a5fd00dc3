package disk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A block device has other names and numbers on each host, and its locks go no further than
// one kernel. So it is known by its worldwide identifier, and locked through a file of that
// name in the first of the guests' directories.

// localFileSystems can never be shared between hosts.
var localFileSystems = []int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC,
	unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic}

const zfsMagic = 0x2fc12fc1

// findDeviceLock returns the path of a device's lock file, which need not exist yet.
func findDeviceLock(dirs guestfile.Dirs, device *image) (string, error) {
	id, local, err := identifyDevice(device)
	if err != nil {
		return "", err
	}
	for _, dir := range dirs {
		var fileSystem unix.Statfs_t
		if unix.Statfs(dir+"/.", &fileSystem) != nil { // an entry may be the device itself
			continue
		}
		if local || !slices.Contains(localFileSystems, int64(fileSystem.Type)) {
			return filepath.Join(dir, fmt.Sprintf(".device-%x.lock", sha256.Sum256([]byte(id)))), nil
		}
		break
	}
	return "", fmt.Errorf("the disk %s is a block device, whose locks other hosts cannot see, so nothing would keep a second VM from ruining it; %w", device.file.Name(), errNoSharedDir)
}

var errNoSharedDir = errors.New("make the first directory in guest-dirs one that every host shares, such as an NFS mount, and Ferry will lock the device there")

func openDeviceLock(dirs guestfile.Dirs, device *image) (*os.File, error) {
	path, err := findDeviceLock(dirs, device)
	if err != nil {
		return nil, err
	}
	if err := unix.Mknod(path, unix.S_IFREG|0o600, 0); err != nil && err != unix.EEXIST {
		return nil, fmt.Errorf("make %s, to lock the disk %s: %w", path, device.file.Name(), err)
	}
	return dirs.Open(path, unix.O_RDWR)
}

// identifyDevice returns what every host calls a device, and whether only this host can have it.
func identifyDevice(device *image) (id string, local bool, err error) {
	dir, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", device.status.Rdev_major, device.status.Rdev_minor))
	if err != nil {
		return "", false, fmt.Errorf("identify the disk %s: %w", device.file.Name(), err)
	}
	if id = worldwideID(dir); id != "" {
		return id, false, nil
	}
	if attribute(dir, "loop/backing_file") != "" {
		return attribute("/proc/sys/kernel/random", "boot_id") + " " + attribute(dir, "diskseq"), true, nil
	}
	return "", false, fmt.Errorf("the disk %s is a block device with no WWID or serial number, so no other host could tell whether it has the same one; give the device one, or use an image file", device.file.Name())
}

// worldwideID takes a device's directory in sysfs. It returns "" if the device has no such name.
func worldwideID(dir string) string {
	if start := attribute(dir, "start"); start != "" {
		return qualify(worldwideID(filepath.Dir(dir)), "from sector "+start)
	}
	if uuid := attribute(dir, "dm/uuid"); uuid != "" {
		return mappedID(dir, uuid)
	}
	if number, isRBD := strings.CutPrefix(filepath.Base(dir), "rbd"); isRBD {
		rbd := "/sys/bus/rbd/devices/" + number
		return qualify(attribute(rbd, "cluster_fsid"), attribute(rbd, "pool_id")+" "+attribute(rbd, "image_id"))
	}
	for _, name := range []string{"wwid", "device/wwid", "serial"} { // NVMe, SCSI, virtio
		if id := attribute(dir, name); id != "" {
			return id
		}
	}
	return ""
}

// mappedID includes the devices underneath, because hosts that were cloned from one template
// have volumes with the same UUID. A multipath device is the same as each of its paths.
func mappedID(dir, uuid string) string {
	links, _ := filepath.Glob(dir + "/slaves/*") // the pattern is well formed
	var ids []string
	for _, link := range links {
		under, err := filepath.EvalSymlinks(link)
		if err != nil || worldwideID(under) == "" {
			return ""
		}
		ids = append(ids, worldwideID(under))
	}
	slices.Sort(ids)
	id := strings.Join(slices.Compact(ids), " ")
	if strings.HasPrefix(uuid, "mpath-") {
		return id
	}
	return qualify(id, uuid)
}

func qualify(id, detail string) string {
	if id == "" {
		return ""
	}
	return id + " " + detail
}

func attribute(dir, name string) string {
	text, _ := os.ReadFile(filepath.Join(dir, name)) // most devices lack most attributes
	return strings.TrimSpace(string(text))
}
