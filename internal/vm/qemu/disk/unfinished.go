package disk

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// When a keeper dies, QEMU repeats what it had asked of it. That is safe only if the first try cannot
// land after the second, and so on top of what the guest has written next. On most storage the kernel lets
// no process end before its calls have. NFS lets a killed process go, and leaves its call with the server.

// unfinished is what a keeper has under way. It is in memory that the next keeper inherits.
type unfinished struct {
	allocations atomic.Int32 // calls of fallocate
}

// mapUnfinished maps a file that newUnfinished has made.
func mapUnfinished(file *os.File) (*unfinished, error) {
	mapped, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*unfinished)(unsafe.Pointer(&mapped[0])), nil
}

func newUnfinished() (*os.File, error) {
	fd, err := unix.MemfdCreate("unfinished", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "unfinished")
	return file, file.Truncate(int64(os.Getpagesize()))
}

// callsEndFirst reports whether a process that is killed lasts until its calls to this storage have ended.
func (d *Disk) callsEndFirst() bool {
	return d.layers[0].Device || d.fileSystem == unix.FUSE_SUPER_MAGIC || slices.Contains(localFileSystems, d.fileSystem)
}

var errStrayCall = errors.New("its last keeper died in a call to the disk's storage, which could still land on top of a later write")

// TakeOver must come before an inherited disk answers QEMU. After an error the guest must write no more.
func (d *Disk) TakeOver() error {
	u := d.unfinished
	if u.allocations.Load() > 0 && !d.callsEndFirst() {
		return errStrayCall
	}
	u.allocations.Store(0)
	return nil
}
