// Package memory reads, writes and watches a VM's memory from outside the VM.
//
// The memory is a memfd that the hypervisor has mapped shared. The kernel finds
// the written pages (asynchronous userfaultfd write-protection and PAGEMAP_SCAN,
// Linux 6.7), so the guest neither helps nor can lie. What to copy, and when,
// is left to others.
package memory

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Region is one VM's memory, and where its hypervisor has mapped it.
type Region struct {
	File   *os.File // the memfd
	Faults *os.File // a userfaultfd that the hypervisor's process opened
	Pid    int
	Base   uintptr
	Size   fleet.Bytes

	// HugePages means that the hypervisor may map the memory by huge pages, because
	// [TestHugePages] has passed.
	HugePages bool

	// KVM means that the kernel maps the memory a second time, for a guest. Only speed depends on it.
	KVM bool
}

// Pages is the size of the region in pages.
func (r Region) Pages() int { return int(r.Size / fleet.PageSize) }

// Detached returns the same memory, apart from any hypervisor. The caller must close its file.
func (r Region) Detached() (Region, error) {
	var copied int
	err := whileOpen(r.File, func(fd uintptr) (err error) {
		copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return Region{}, fmt.Errorf("keep the VM's memory open: %w", err)
	}
	return Region{File: os.NewFile(uintptr(copied), r.File.Name()), Size: r.Size}, nil
}

// Whole is the span of all the region's pages.
func (r Region) Whole() Span { return Span{End: r.Pages()} }

func (r Region) address(page int) uint64 { return uint64(r.Base) + uint64(page)*fleet.PageSize }

// addresses is the kernel's struct uffdio_range.
type addresses struct{ start, length uint64 }

func (r Region) addresses(s Span) addresses {
	return addresses{r.address(s.First), uint64(s.Len()) * fleet.PageSize}
}

// From linux/userfaultfd.h.
const (
	uffdAPI               = 0xAA
	uffdUserModeOnly      = 1
	uffdFeatureWPShmem    = 1 << 12
	uffdFeatureWPAsync    = 1 << 15
	uffdRegisterModeWP    = 1 << 1
	uffdProtect           = 1
	uffdUnprotect         = 0
	uffdContinueProtected = 1 << 1
	ioctlUffdUnregister   = 0x8010aa01
	ioctlUffdWriteProtect = 0xc018aa06
	ioctlUffdAPI          = 0xc018aa3f
	ioctlUffdRegister     = 0xc020aa00
	ioctlUffdCopy         = 0xc028aa03
	ioctlUffdContinue     = 0xc020aa07
)

// FaultsFlags are the flags to open Region.Faults with. They need no privilege,
// and writes made by the kernel are still tracked, since no fault is delivered.
const FaultsFlags = unix.O_CLOEXEC | unix.O_NONBLOCK | uffdUserModeOnly

// OpenFaults opens a userfaultfd for the calling process's memory.
func OpenFaults() (*os.File, error) {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, FaultsFlags, 0, 0)
	if errno != 0 {
		return nil, fmt.Errorf("open a userfaultfd: %w (the kernel needs CONFIG_USERFAULTFD)", errno)
	}
	return os.NewFile(fd, "userfaultfd"), nil
}

// PrepareToFill must be called for a region before Fill or MapAllocated. It registers the
// whole region, until [Tracker.Restore].
func (r Region) PrepareToFill() error { return r.register(r.Whole()) }

func (r Region) register(s Span) error {
	arg := struct {
		addresses
		mode, ioctls uint64
	}{addresses: r.addresses(s), mode: uffdRegisterModeWP}
	if _, err := ioctl(r.Faults, ioctlUffdRegister, unsafe.Pointer(&arg)); err != nil {
		return fmt.Errorf("register pages %d to %d of process %d for tracking: %w (the process must be running, and map its memory shared)", s.First, s.End, r.Pid, err)
	}
	return nil
}

func (r Region) unregister(s Span) error {
	arg := r.addresses(s)
	if _, err := ioctl(r.Faults, ioctlUffdUnregister, unsafe.Pointer(&arg)); err != nil {
		return fmt.Errorf("stop tracking pages %d to %d of process %d: %w", s.First, s.End, r.Pid, err)
	}
	return nil
}

// HypervisorExited reports whether the process that mapped the region is gone. A
// keeper frees the memory of a destroyed copy only after that.
func (r Region) HypervisorExited() bool { return errors.Is(unix.Kill(r.Pid, 0), unix.ESRCH) }

// Supported says what this kernel lacks to track memory, or nil.
func Supported() error {
	faults, err := OpenFaults()
	if err != nil {
		return err
	}
	defer faults.Close()
	return EnableTracking(faults)
}

// EnableTracking readies a hypervisor's userfaultfd, once. That costs the VM nothing: no
// memory is registered until a Tracker watches it.
func EnableTracking(faults *os.File) error {
	api := struct{ api, features, ioctls uint64 }{uffdAPI, uffdFeatureWPShmem | uffdFeatureWPAsync, 0}
	if _, err := ioctl(faults, ioctlUffdAPI, unsafe.Pointer(&api)); err != nil {
		return fmt.Errorf("enable asynchronous write tracking: %w (stand-ins and Ferry's own guests need Linux 6.7 or later)", err)
	}
	return nil
}

func ioctl(f *os.File, request uintptr, arg unsafe.Pointer) (n int, err error) {
	err = whileOpen(f, func(fd uintptr) error {
		r, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(arg))
		if n = int(r); errno != 0 {
			return errno
		}
		return nil
	})
	return n, err
}

// whileOpen holds f open for a call, so that a VM destroyed meanwhile gives an
// error and its descriptor's number cannot come to mean another VM.
func whileOpen(f *os.File, call func(fd uintptr) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = call(fd) }); closed != nil {
		return closed
	}
	return err
}
