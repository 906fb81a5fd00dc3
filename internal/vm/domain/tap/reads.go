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

// A readWatcher learns how many frames QEMU has read from one queue since its guest stopped. That is
// one, unless a frame came in the midst of the stop: QEMU throws that one away, and reads another.
type readWatcher interface {
	// readsSinceStop is zero if that is not known.
	readsSinceStop() int
	close()
}

// unwatched is the readWatcher of a kernel that cannot trace system calls. One frame may be lost there.
type unwatched struct{}

func (unwatched) readsSinceStop() int { return 0 }
func (unwatched) close()              {}

func usesVhost(pid int) bool {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	return slices.ContainsFunc(open, func(path string) bool {
		target, _ := os.Readlink(path) // the descriptor may have been closed
		return strings.HasSuffix(target, "/vhost-net")
	})
}

// watchReads follows what QEMU's main thread reads from one descriptor.
func watchReads(pid, fd int, vhost bool) readWatcher {
	open := openReadLog
	if vhost {
		open = openReadCounter
	}
	if watcher, err := open(pid, fd); err == nil {
		return watcher
	}
	return unwatched{}
}

// A readCounter is for a guest that vhost-net serves. QEMU then reads no frame itself, so each read
// is a frame that it has swallowed.
type readCounter struct{ event *os.File }

func openReadCounter(pid, fd int) (readWatcher, error) {
	event, err := trace(pid, "sys_enter_read", fmt.Sprint("fd == ", fd), unix.PerfEventAttr{})
	return &readCounter{event}, err
}

func (c *readCounter) readsSinceStop() int {
	var count uint64
	// More reads than two mean that vhost-net has not been serving the guest.
	if binary.Read(c.event, binary.NativeEndian, &count) != nil || count > 2 {
		return 0
	}
	return int(count)
}

func (c *readCounter) close() { go c.event.Close() } // which takes milliseconds

// trace opens a perf event for those system calls of a thread that pass a filter.
func trace(pid int, call, condition string, attr unix.PerfEventAttr) (*os.File, error) {
	id, err := tracepoint("syscalls/" + call)
	if err != nil {
		return nil, err
	}
	attr.Type, attr.Size, attr.Config = unix.PERF_TYPE_TRACEPOINT, uint32(unsafe.Sizeof(attr)), id
	attr.Bits |= unix.PerfBitDisabled
	event, err := unix.PerfEventOpen(&attr, pid, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	filter := []byte(condition + "\x00")
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(event), unix.PERF_EVENT_IOC_SET_FILTER, uintptr(unsafe.Pointer(&filter[0]))); errno != 0 {
		err = errno
	} else {
		err = unix.IoctlSetInt(event, unix.PERF_EVENT_IOC_ENABLE, 0)
	}
	if err != nil {
		unix.Close(event)
		return nil, err
	}
	return os.NewFile(uintptr(event), call), nil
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
