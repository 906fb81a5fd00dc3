package disk

import (
	"errors"
	"fmt"
	"os"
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
func (c *chain) lockShared(dirs guestfile.Dirs) (err error) {
	// A block device's locks are known only to one host, so a file on shared storage has them too.
	c.lockFile = c.top().file
	if c.top().isDevice() {
		if c.lockFile, err = openDeviceLock(dirs, c.top().image); err != nil {
			return err
		}
	}
	if err := c.setLocks(unix.F_RDLCK); err != nil {
		return err
	}
	return c.takeIdentity()
}

// lockAlone takes the locks, and fails if anybody else has one.
func (c *chain) lockAlone(dirs guestfile.Dirs) error {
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
	for _, backing := range c.layers[1:] {
		locks = append(locks, lock{backing.file, []int64{forbidsWritesByte}, []int64{writesByte}})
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
	holder, err := findLock(file, at)
	return holder.Type != unix.F_UNLCK, err
}

// findLock returns somebody else's lock on a byte. Its type is F_UNLCK if there is none.
func findLock(file *os.File, at int64) (unix.Flock_t, error) {
	found := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &found); err != nil {
		return found, fmt.Errorf("test the locks on the disk %s: %w", file.Name(), err)
	}
	return found, nil
}
