package tap

import (
	"encoding/binary"
	"fmt"
	"iter"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A readLog is the readWatcher of a QEMU that does without vhost-net. While its guest runs, such a
// QEMU reads a queue until a read fails. So the frames that it has swallowed are those that it has
// read since. The kernel keeps the latest calls in a ring, which is read only after the stop.
type readLog struct {
	calls, returns *os.File
	mapping        []byte // a page that describes the ring, and then the ring
}

// qemuBatch is how many frames QEMU reads before it attends to other work.
const qemuBatch = 50

// guestRing is how many frames a guest's ring holds by default. A longer run has been broken by a full ring, so its
// length says nothing of QEMU's batches.
const guestRing = 256

func openReadLog(pid, fd int) (_ readWatcher, err error) {
	const writeBackward = unix.CBitFieldMaskBit27
	attr := unix.PerfEventAttr{Sample: 1, Sample_type: unix.PERF_SAMPLE_RAW, Bits: writeBackward}
	l := new(readLog)
	if l.calls, err = trace(pid, "sys_enter_read", fmt.Sprint("fd == ", fd), attr); err == nil {
		// The kernel overwrites the oldest records of a ring that is mapped read-only.
		l.mapping, err = unix.Mmap(int(l.calls.Fd()), 0, os.Getpagesize()+readLogSize, unix.PROT_READ, unix.MAP_SHARED)
	}
	if err == nil {
		l.returns, err = trace(pid, "sys_exit_read", "ret != 8", attr) // which leaves out its eventfds
	}
	if err == nil {
		err = unix.IoctlSetInt(int(l.returns.Fd()), unix.PERF_EVENT_IOC_SET_OUTPUT, int(l.calls.Fd()))
	}
	if err != nil {
		l.close()
	}
	return l, err
}

func (l *readLog) readsSinceStop() int {
	frames := 0
	for result := range l.latestResults() {
		if result <= 0 {
			break
		}
		frames++
	}
	if frames <= guestRing && frames%qemuBatch == 1 {
		return 1
	}
	// After a longer run the guest's ring was full, so the stop threw away the frame that was waiting for it.
	return min(frames, 2)
}

// latestResults yields what the reads of the queue have returned, the latest first.
func (l *readLog) latestResults() iter.Seq[int64] {
	// A record is a header of 8 bytes, a length of 4, and a tracepoint's fields. A call has more
	// of those than a return, whose value is 16 bytes in.
	const sizeAt, valueAt, returnSize = 6, 8 + 4 + 16, 40
	ring := l.mapping[os.Getpagesize():]
	head := atomic.LoadUint64(&(*unix.PerfEventMmapPage)(unsafe.Pointer(&l.mapping[0])).Data_head)
	load := func(offset uint64) uint64 {
		var word [8]byte
		for i := range uint64(len(word)) {
			word[i] = ring[(head+offset+i)%readLogSize]
		}
		return binary.LittleEndian.Uint64(word[:])
	}
	return func(yield func(int64) bool) {
		result := int64(1) // a read that has yet to return was made because a frame waits
		for at, size := uint64(0), uint64(0); ; at += size {
			switch size = load(at+sizeAt) & 0xffff; {
			case size == 0 || at+size > readLogSize:
				return
			case size == returnSize:
				result = int64(load(at + valueAt))
			case size > returnSize && !yield(result):
				return
			}
		}
	}
}

func (l *readLog) close() {
	go func() { // since this takes milliseconds
		_ = unix.Munmap(l.mapping) // there may be none
		l.returns.Close()
		l.calls.Close()
	}()
}
