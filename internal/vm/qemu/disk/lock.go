package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// These are the locks that QEMU itself takes, so qemu-img and other QEMUs respect them.
// Each is a read lock on one byte, which any number of files can hold at once. It
// excludes others only because they look for it before they begin.
const (
	writesByte        = 101 // "I write to this image"
	forbidsWritesByte = 201 // "nobody else may write to it"
)

// A lock is the bytes that a copy locks in one file, and those that nobody else may have locked.
type lock struct {
	file             *os.File
	takes, conflicts []int64
}

// lockShared takes the locks, whoever else has them. The gate keeps two copies of one VM
// from both writing. A lock that they handed over would stop the source from resuming
// whenever the destination froze or was cut off while holding it.
func (c *chain) lockShared(dirs guestfile.Dirs) error {
	if err := c.openLockFile(dirs); err != nil {
		return err
	}
	if err := c.openBackingLocks(dirs); err != nil {
		return err
	}
	if err := c.setLocks(unix.F_RDLCK); err != nil {
		return err
	}
	return c.takeIdentity()
}

// openLockFile finds the file whose locks every host sees. A block device's own are known
// only to one host, so a file on shared storage has them too.
func (c *chain) openLockFile(dirs guestfile.Dirs) (err error) {
	c.lockFile = c.top().file
	if c.top().isDevice() {
		c.lockFile, err = openDeviceLock(dirs, c.top().image)
	}
	return err
}

// openBackingLocks does the same for each backing file that is a block device. It passes over one whose
// lock file has no place, since a guest that an earlier Ferry booted on that must still move.
func (c *chain) openBackingLocks(dirs guestfile.Dirs) error {
	for _, backing := range c.layers[1:] {
		if !backing.isDevice() {
			continue
		}
		switch file, err := openDeviceLock(dirs, backing.image); {
		case err == nil:
			c.backingLocks = append(c.backingLocks, file)
		case !errors.Is(err, errNoSharedDir):
			return err
		}
	}
	return nil
}

// checkLockable fails unless the locks would keep every other host from writing. It takes none.
func (c *chain) checkLockable(dirs guestfile.Dirs) error {
	for _, l := range c.layers[1:] {
		if !l.isDevice() {
			continue
		}
		if _, err := findDeviceLock(dirs, l.image); err != nil {
			return err
		}
	}
	if !c.top().isDevice() {
		return cmp.Or(CheckHardMount(c.top().file.Name()), checkFences(c.top().file))
	}
	path, err := findDeviceLock(dirs, c.top().image)
	if err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return checkFences(dir)
}

// lockAlone takes the locks, and fails if anybody else has one.
func (c *chain) lockAlone(dirs guestfile.Dirs) error {
	if err := c.checkLockable(dirs); err != nil {
		return err
	}
	if err := c.lockShared(dirs); err != nil {
		return err
	}
	for deadline := time.Now().Add(lockTimeout); ; {
		err := c.checkAlone()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		// Of two VMs that boot at once, one must get its way.
		if err := c.setLocks(unix.F_UNLCK); err != nil {
			return err
		}
		time.Sleep(lockInterval)
		if err := c.setLocks(unix.F_RDLCK); err != nil {
			return err
		}
	}
}

func (c *chain) locks() []lock {
	both := []int64{writesByte, forbidsWritesByte}
	locks := []lock{{c.top().file, both, both}}
	if c.lockFile != c.top().file {
		locks = append(locks, lock{c.lockFile, both, both})
	}
	backingFiles := slices.Clone(c.backingLocks)
	for _, backing := range c.layers[1:] {
		backingFiles = append(backingFiles, backing.file)
	}
	for _, file := range backingFiles {
		locks = append(locks, lock{file, []int64{forbidsWritesByte}, []int64{writesByte}})
	}
	return locks
}

func (c *chain) setLocks(kind int16) (err error) {
	for _, l := range c.locks() {
		for _, at := range l.takes {
			err = errors.Join(err, setLock(l.file, kind, at))
		}
	}
	return err
}

func (c *chain) checkAlone() error {
	for _, l := range c.locks() {
		for _, at := range l.conflicts {
			taken, err := lockedByOthers(l.file, at)
			if err != nil {
				return err
			}
			if taken {
				return fmt.Errorf("the disk %s is in use by another VM or program, which has locked %s; stop that, or give this VM its own image "+
					"(the lock of a host that has lost power lasts until the storage gives it up, about 90 s on NFS)", c.top().file.Name(), l.file.Name())
			}
		}
	}
	return nil
}

func setLock(file *os.File, kind int16, at int64) error {
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1}); err != nil {
		return fmt.Errorf("lock the disk %s: %w (another program may have it locked, or its storage may not support locks)", file.Name(), err)
	}
	return nil
}

func lockedByOthers(file *os.File, at int64) (bool, error) {
	holder, err := findLockIn(file, at, 1)
	return holder.Type != unix.F_UNLCK, err
}

// findLockIn returns somebody else's lock on any of some bytes. Its type is F_UNLCK if there is none.
func findLockIn(file *os.File, at, length int64) (unix.Flock_t, error) {
	found := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: length}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &found); err != nil {
		return found, fmt.Errorf("test the locks on the disk %s: %w", file.Name(), err)
	}
	return found, nil
}
