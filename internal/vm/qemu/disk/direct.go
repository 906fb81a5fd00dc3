package disk

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// This file is what the keeper does for a QEMU that uses the image's descriptor itself.

// Settle runs work, which may wait for the storage, and then tests that the storage
// answers. It returns a Busy error until both are done.
func (d *Disk) Settle(work func()) error {
	return d.poll(&d.settling, func() error {
		work()
		d.mu.Lock()
		top := d.chain.top()
		d.mu.Unlock()
		_, err := top.readCopy(0, sectorSize)
		return err
	})
}

// ChecksUsers reports whether the storage judges fallocate by the user who calls it, and not
// by the one who opened the file. It would then refuse QEMU's discards and its writes of zeros.
func (d *Disk) ChecksUsers() bool { return d.checksUsers }

func (i *image) checksUsers() bool {
	return slices.Contains([]int64{unknownFileSystem, unix.NFS_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC}, i.fileSystem())
}

// Allocate calls fallocate for another process, if the descriptor that the process named is
// the image and this copy may write. Otherwise it reports false.
func (d *Disk) Allocate(pid, fd int, mode uint32, offset, size int64) (done bool, err error) {
	d.mu.Lock()
	c, writable := d.chain, d.writable
	d.mu.Unlock()
	if !writable {
		return false, nil
	}
	theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, fd))
	ours, err := os.Readlink(fmt.Sprint("/proc/self/fd/", c.top().fd()))
	if err != nil || theirs != ours {
		return false, nil
	}
	return true, unix.Fallocate(c.top().fd(), mode, offset, size)
}
