package disk

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file is what the keeper does for a QEMU that uses the image's descriptor itself.

// Settle runs work, which may wait for the storage, and then tests that the storage
// answers. It returns a Busy error until both are done.
func (d *Disk) Settle(work func()) error {
	return d.poll(&d.settling, func() error {
		d.awaitStrays() // or a switch would stop QEMU until they had ended
		work()
		d.mu.Lock()
		c := d.chain
		d.mu.Unlock()
		_ = d.unwritten.remove(c.lockFile) // so that no hold need wait for that; a hold reports its failure
		began := time.Now()
		_, err := c.top().readCopy(0, sectorSize)
		d.readTime.Store(int64(time.Since(began)))
		return err
	})
}

// ReadTime is how long the storage took to answer the latest Settle.
func (d *Disk) ReadTime() time.Duration { return time.Duration(d.readTime.Load()) }

// ChecksUsers reports whether the storage judges fallocate by the user who calls it, and not
// by the one who opened the file. It would then refuse QEMU's discards and its writes of zeros.
func (d *Disk) ChecksUsers() bool {
	return slices.Contains([]int64{unknownFileSystem, unix.NFS_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC}, d.fileSystem)
}

// NeedsWholeBlocks reports whether QEMU reads a block of this storage in order to write part of it.
func (d *Disk) NeedsWholeBlocks() bool { return d.fileSystem != unix.NFS_SUPER_MAGIC }

// LongestBlockRead is the most that QEMU reads for that. Where it cannot find the size
// of a block, it takes that of a page.
func (d *Disk) LongestBlockRead() int64 {
	return mostBlocksRead * max(fleet.PageSize, d.layers[0].alignment)
}

// IsWritableImage reports whether another process's descriptor is the image, and this copy may write.
func (d *Disk) IsWritableImage(pid, fd int) bool {
	d.mu.Lock()
	c, writable := d.chain, d.writable
	d.mu.Unlock()
	if !writable {
		return false
	}
	theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, fd))
	ours, err := os.Readlink(fmt.Sprint("/proc/self/fd/", c.top().fd()))
	return err == nil && theirs == ours
}

// LargestSize is how long the image may become under this copy.
func (d *Disk) LargestSize() int64 { return d.layers[0].size }

// Allocate calls fallocate on an image that is writable, within its largest size.
func (d *Disk) Allocate(mode uint32, offset, size int64) error {
	// QEMU's filter refuses these too, but QEMU holds the page through which its calls come.
	if mode&^(unix.FALLOC_FL_ZERO_RANGE|unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return unix.EOPNOTSUPP
	}
	if mode&unix.FALLOC_FL_PUNCH_HOLE == 0 && (offset < 0 || size > d.LargestSize()-offset) {
		return unix.EFBIG
	}
	d.awaitStrays() // QEMU writes nothing in this range until it has the answer
	d.unfinished.allocations.Add(1)
	defer d.unfinished.allocations.Add(-1)
	defer d.EndLog() // which has missed this change, if there is one
	return unix.Fallocate(int(d.File(0).Fd()), mode, offset, size)
}

// ReadBlocks calls pread on an image that is writable, until the storage does not fail it. It
// uses a buffer that is aligned as the given one is, and gives up on a call that is not aligned
// well enough, because that is how QEMU finds what the storage needs.
func (d *Disk) ReadBlocks(offset, size int64, like uintptr) ([]byte, error) {
	pages, err := alignedBuffer(int(size) + fleet.PageSize)
	if err != nil {
		return nil, err
	}
	defer unix.Munmap(pages)
	buffer := pages[like%fleet.PageSize:][:size]
	for {
		switch n, err := unix.Pread(int(d.File(0).Fd()), buffer, offset); err {
		case nil:
			return slices.Clone(buffer[:n]), nil
		case unix.EINVAL:
			return nil, err
		case unix.EINTR:
		default:
			d.failure.Store(&Failure{"read", err, time.Now()})
			time.Sleep(readRetryInterval)
		}
	}
}

// A Failure is an error of the storage's.
type Failure struct {
	Operation string
	Err       error
	At        time.Time
}

// TakeFailure returns the latest error that the keeper has kept from QEMU, once, or nil.
func (d *Disk) TakeFailure() *Failure { return d.failure.Swap(nil) }
