package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A lock keeps a second writer out only if other hosts see it, and if a host that has lost it
// can write no more. Storage that does both *fences* a host.

// recoverLostLocks is a parameter of the kernel's NFS client.
var recoverLostLocks = "/sys/module/nfs/parameters/recover_lost_locks"

// listMounts is replaced by tests, which have no NFS.
var listMounts = procfs.GetMounts

// MountOf returns the mount that holds an open file.
func MountOf(file *os.File) (*procfs.MountInfo, error) {
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &status); err != nil {
		return nil, fmt.Errorf("find the mount of %s: %w", file.Name(), err)
	}
	mounts, err := listMounts()
	if err != nil {
		return nil, fmt.Errorf("list the mounts: %w", err)
	}
	i := slices.IndexFunc(mounts, func(m *procfs.MountInfo) bool { return uint64(m.MountID) == status.Mnt_id })
	if i < 0 {
		return nil, fmt.Errorf("the mount of %s is not in /proc/self/mountinfo", file.Name())
	}
	return mounts[i], nil
}

// CheckMount says why a guest may not boot from a mount, or returns nil.
func CheckMount(m *procfs.MountInfo) error { return cmp.Or(checkHard(m), checkMountFences(m)) }

// checkHard is for NFS and SMB. A soft mount fails a write that its server may still carry out, on top of a later one.
func checkHard(m *procfs.MountInfo) error {
	_, soft := m.SuperOptions["soft"]
	if _, softErrors := m.SuperOptions["softerr"]; soft || softErrors {
		return fmt.Errorf("%s is mounted soft, so a slow server can lose a guest's writes; mount it with the option hard", m.Source)
	}
	return nil
}

// CheckHardMount fails if a file is on a soft mount. It touches no storage unless the host has such a mount.
func CheckHardMount(path string) error {
	mounts, err := listMounts()
	if err != nil || !slices.ContainsFunc(mounts, func(m *procfs.MountInfo) bool { return checkHard(m) != nil }) {
		return err
	}
	file, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	mount, err := MountOf(file)
	if err == nil {
		err = checkHard(mount)
	}
	if err != nil {
		return fmt.Errorf("the storage of %s is not safe for a disk: %w", path, err)
	}
	return nil
}

func checkMountFences(m *procfs.MountInfo) error {
	has := func(option string) bool {
		_, ok := m.SuperOptions[option]
		return ok
	}
	switch localLocks := m.SuperOptions["local_lock"]; {
	case has("nolock") || has("nobrl") || localLocks == "all" || localLocks == "posix":
		return fmt.Errorf("%s is mounted with locks that other hosts cannot see, so two VMs could boot from one image; mount it without nolock, nobrl or local_lock", m.Source)
	case m.FSType != "nfs" && m.FSType != "nfs4":
		return nil
	case !strings.HasPrefix(m.SuperOptions["vers"], "4"):
		return fmt.Errorf("%s is mounted with NFS version %s, on which a host that has lost its locks can still write; mount it with vers=4.2", m.Source, m.SuperOptions["vers"])
	}
	return checkNFSClient()
}

func checkNFSClient() error {
	setting, err := os.ReadFile(recoverLostLocks)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if strings.TrimSpace(string(setting)) == "Y" {
		return fmt.Errorf("this host's NFS client takes lost locks again, and so can write an image that another VM has taken meanwhile; write N to %s, and remove that option from the module's configuration", recoverLostLocks)
	}
	return nil
}

// checkFences comes before a boot, and before an operator's resume.
func checkFences(lockFile *os.File) error {
	if !slices.Contains(networkFileSystems, fileSystemOf(lockFile)) {
		return nil
	}
	mount, err := MountOf(lockFile)
	if err == nil {
		err = checkMountFences(mount)
	}
	if err != nil {
		return fmt.Errorf("the storage of %s cannot keep a second writer out: %w", lockFile.Name(), err)
	}
	return nil
}

// networkFileSystems have options that weaken their locks.
var networkFileSystems = []int64{unknownFileSystem, unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}

// checkLostLocksStayLost is the part of checkFences that a move needs too. A guest that already runs
// on NFS 3 may move, since it could not otherwise leave its host. Verify finds local locks.
func checkLostLocksStayLost(file *os.File) error {
	if fileSystemOf(file) != unix.NFS_SUPER_MAGIC {
		return nil
	}
	return checkNFSClient()
}
