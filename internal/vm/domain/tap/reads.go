package tap

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A readCounter counts how often QEMU's main thread reads one descriptor. While vhost-net serves the guest
// QEMU reads no frame itself, so each read is a frame that it has swallowed.
type readCounter struct{ event *os.File }

// countReads returns nil if QEMU does without vhost-net, or the kernel cannot count.
func countReads(pid, fd int) *readCounter {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	isVhost := func(path string) bool {
		target, _ := os.Readlink(path) // the descriptor may have been closed
		return strings.HasSuffix(target, "/vhost-net")
	}
	if !slices.ContainsFunc(open, isVhost) {
		return nil
	}
	counter, _ := openCounter(pid, fd) // without it, one frame may be lost
	return counter
}

func openCounter(pid, fd int) (*readCounter, error) {
	id, err := tracepoint("syscalls/sys_enter_read")
	if err != nil {
		return nil, err
	}
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Size: uint32(unsafe.Sizeof(unix.PerfEventAttr{})), Config: id, Bits: unix.PerfBitDisabled}
	event, err := unix.PerfEventOpen(&attr, pid, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	filter := fmt.Appendf(nil, "fd == %d\x00", fd)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(event), unix.PERF_EVENT_IOC_SET_FILTER, uintptr(unsafe.Pointer(&filter[0]))); errno != 0 {
		err = errno
	} else {
		err = unix.IoctlSetInt(event, unix.PERF_EVENT_IOC_ENABLE, 0)
	}
	if err != nil {
		unix.Close(event)
		return nil, err
	}
	return &readCounter{os.NewFile(uintptr(event), "read counter")}, nil
}

// tracepoint finds an event's number in a tracefs that is mounted nowhere, since the host may have none.
func tracepoint(name string) (uint64, error) {
	fs, err := unix.Fsopen("tracefs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fs)
	if err := unix.FsconfigCreate(fs); err != nil {
		return 0, err
	}
	root, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	text, err := os.ReadFile(fmt.Sprintf("/proc/self/fd/%d/events/%s/id", root, name))
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
}

// swallowed is how many frames QEMU has read since its guest stopped. That is one, unless a frame came in
// the midst of the stop: QEMU throws that one away, and reads another. If in doubt it says one.
func (c *readCounter) swallowed() int {
	if c.count() == 2 {
		return 2
	}
	return 1
}

// hasSwallowed has no doubt. More reads than two mean that vhost-net has not been serving the guest.
func (c *readCounter) hasSwallowed() bool {
	count := c.count()
	return count == 1 || count == 2
}

// count is zero if that is not known.
func (c *readCounter) count() uint64 {
	var count [8]byte
	if c == nil {
		return 0
	}
	if _, err := c.event.Read(count[:]); err != nil {
		return 0
	}
	return binary.NativeEndian.Uint64(count[:])
}

func (c *readCounter) close() {
	if c != nil {
		go c.event.Close() // which takes milliseconds
	}
}
