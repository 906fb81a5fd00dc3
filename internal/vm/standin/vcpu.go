package standin

import (
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The guest's goroutines run as vCPUs do: each keeps its thread and its P, and
// sleeps in the kernel without telling Go's scheduler. Left to that scheduler,
// a quiet guest caused six context switches for each one that it needed, and a
// host runs dozens of guests (journal/stand-in.md).
//
// In return, a pinned goroutine may block only through the calls in this file,
// and the world cannot be stopped. So nothing is allocated while the guest
// runs, and the process is started with RuntimeSettings.

// RuntimeSettings is the environment of a process that runs the guest.
var RuntimeSettings = []string{"GOGC=off", "GODEBUG=asyncpreemptoff=1"}

//go:linkname pin runtime.procPin
func pin() int

//go:linkname unpin runtime.procUnpin
func unpin()

// From linux/futex.h.
const (
	futexWaitPrivate = 128
	futexWakePrivate = 129
)

// poll returns when one of fds is ready or timeout has passed, or earlier.
func poll(fds []unix.PollFd, timeout time.Duration) {
	limit := unix.NsecToTimespec(int64(timeout))
	unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(fds))), uintptr(len(fds)), uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
}

// transfer reads (SYS_PREADV2) or writes (SYS_PWRITEV2) one frame, and never waits.
func transfer(call uintptr, tap int, frame []byte) (int, unix.Errno) {
	const noOffset = math.MaxUint
	vector := unix.Iovec{Base: &frame[0]}
	vector.SetLen(len(frame))
	n, _, errno := unix.RawSyscall6(call, uintptr(tap), uintptr(unsafe.Pointer(&vector)), 1, noOffset, noOffset, unix.RWF_NOWAIT)
	return int(n), errno
}

// sleepWhileFalse returns once flag is true and wakeAll has been called, or earlier.
func sleepWhileFalse(flag *atomic.Bool) {
	unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(flag)), futexWaitPrivate, 0, 0, 0, 0)
}

func wakeAll(flag *atomic.Bool) {
	unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(flag)), futexWakePrivate, math.MaxInt32, 0, 0, 0)
}
