package disk

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// These are the locks that QEMU itself takes, so qemu-img and other QEMUs respect them.
// Each is a read lock on one byte, which any number of files can hold at once. It
// excludes others only because they look for it before they begin.
const (
	writesByte        = 101 // "I write to this image"
	forbidsWritesByte = 201 // "nobody else may write to it"
)

var lockBytes = []int64{writesByte, forbidsWritesByte}

// lockShared takes the locks, whoever else has them. The gate keeps two copies of one VM
// from both writing. A lock that they handed over would stop the source from resuming
// whenever the destination froze or was cut off while holding it.
func (i *image) lockShared() error { return i.setLocks(unix.F_RDLCK) }

// lockAlone takes the locks, and fails if anybody else has one.
func (i *image) lockAlone() error {
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(lockInterval) {
		if err := i.lockShared(); err != nil {
			return err
		}
		if shared, err := i.lockedByOthers(); err != nil || !shared {
			return err
		}
		if err := i.setLocks(unix.F_UNLCK); err != nil {
			return err
		}
	}
	return fmt.Errorf("the disk %s is in use by another VM or program; stop that, or give this VM its own image "+
		"(the lock of a host that has lost power lasts until the storage gives it up, about 90 s on NFS)", i.file.Name())
}

func (i *image) setLocks(kind int16) error {
	for _, at := range lockBytes {
		if err := unix.FcntlFlock(i.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1}); err != nil {
			return fmt.Errorf("lock the disk %s: %w (another program may have it locked, or its storage may not support locks)", i.file.Name(), err)
		}
	}
	return nil
}

func (i *image) lockedByOthers() (bool, error) {
	for _, at := range lockBytes {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
		if err := unix.FcntlFlock(i.file.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
			return false, fmt.Errorf("test the locks on the disk %s: %w", i.file.Name(), err)
		}
		if lock.Type != unix.F_UNLCK {
			return true, nil
		}
	}
	return false, nil
}
