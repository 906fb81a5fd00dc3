package qemu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// On the direct path, a seccomp filter hands two rare kinds of system call from QEMU to the
// keeper. See seccomp_unotify(2).
//
//   - An open descriptor carries its opener's rights for reads and writes, but NFS judges fallocate
//     by its caller. QEMU uses that to discard and to write zeros, and its user owns nothing.
//   - To write part of a block QEMU first reads the block, and does not notice if that fails
//     (see disk/unread.go). Such a read is small, and unlike the guest's own reads its buffer is not in
//     the guest's memory. The keeper repeats it until it works.

// delegateCalls is for a QEMU that has mapped the guest's memory at base.
func (t tracee) delegateCalls(to *disk.Disk, base uintptr, size fleet.Bytes) (calls delegatedCalls, err error) {
	filter := slices.Clone(refuseHiddenGrowth)
	if to.ChecksUsers() {
		filter = append(filter, selectFallocate...)
	}
	if to.NeedsWholeBlocks() {
		filter = append(filter, selectBlockReads(to.LongestBlockRead(), uint64(base), uint64(size))...)
	}
	if err := t.interrupt(); err != nil {
		return calls, err
	}
	if calls.listener, err = t.addFilter(append(filter, allow)); err != nil {
		return calls, err
	}
	if calls.served, err = hypervisor.NewStateFile(); err != nil {
		return calls, err
	}
	if err := calls.serve(t.Pid, to); err != nil {
		return calls, err
	}
	return calls, unix.PtraceDetach(t.Pid)
}

// delegatedCalls are the calls that come from one QEMU.
type delegatedCalls struct {
	listener int

	// served holds the calls that are being carried out. The kernel hands each over only once, and writes
	// it straight in here, so none is forgotten if the keeper dies.
	served *os.File
}

// serve first has QEMU repeat the calls that an earlier keeper has left unanswered.
func (c delegatedCalls) serve(pid int, to *disk.Disk) error {
	const size = int(unsafe.Sizeof([maxDelegatedCalls]notification{}))
	if err := c.served.Truncate(int64(size)); err != nil {
		return err
	}
	mapped, err := unix.Mmap(int(c.served.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	slots := (*[maxDelegatedCalls]notification)(unsafe.Pointer(&mapped[0]))
	for _, call := range slots {
		if call.id != 0 {
			answerCall(c.listener, response{id: call.id, errno: -int32(unix.EINTR)})
		}
	}
	go serveCalls(c.listener, pid, to, freeSlots(slots))
	return nil
}

func freeSlots(slots *[maxDelegatedCalls]notification) chan *notification {
	free := make(chan *notification, len(slots))
	for i := range slots {
		free <- &slots[i]
	}
	return free
}

// A filter reads the kernel's struct seccomp_data.
var (
	loadCall       = bpf.LoadAbsolute{Off: 0, Size: 4}
	loadBufferLow  = bpf.LoadAbsolute{Off: 24, Size: 4}
	loadBufferHigh = bpf.LoadAbsolute{Off: 28, Size: 4}
	loadLength     = bpf.LoadAbsolute{Off: 32, Size: 4}

	delegate = bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF}
	allow    = bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}
)

var selectFallocate = []bpf.Instruction{
	loadCall,
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.SYS_FALLOCATE, SkipTrue: 1},
	delegate,
}

// selectBlockReads delegates each pread of up to longest bytes into anything but the guest's memory.
func selectBlockReads(longest int64, base, size uint64) []bpf.Instruction {
	const shift = 21 // the memory begins on a huge page, and the number of one fits in a filter's 32 bits
	return []bpf.Instruction{
		loadCall,
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_PREAD64, SkipTrue: 1},
		allow,
		loadLength,
		bpf.JumpIf{Cond: bpf.JumpLessOrEqual, Val: uint32(longest), SkipTrue: 1},
		allow,
		loadBufferLow,
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: shift},
		bpf.TAX{},
		loadBufferHigh,
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftLeft, Val: 32 - shift},
		bpf.ALUOpX{Op: bpf.ALUOpOr},
		bpf.ALUOpConstant{Op: bpf.ALUOpSub, Val: uint32(base >> shift)}, // a lower address wraps around
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(size >> shift), SkipTrue: 1},
		delegate,
	}
}

// addFilter filters every thread, and returns the descriptor on which calls arrive. The
// kernel allows that because QEMU's own sandbox has given up gaining privileges.
func (t tracee) addFilter(filter []bpf.Instruction) (listener int, err error) {
	instructions, err := bpf.Assemble(filter)
	if err != nil {
		return 0, err
	}
	at, err := t.scratch()
	if err != nil {
		return 0, err
	}
	const headerSize = 16                                                                                // of a struct sock_fprog, which its instructions follow
	header, _ := binary.Append(nil, binary.NativeEndian, []uint64{uint64(len(filter)), at + headerSize}) // both have a fixed size
	program, _ := binary.Append(nil, binary.NativeEndian, instructions)
	if _, err := unix.PtracePokeData(t.Pid, uintptr(at), slices.Concat(header, program)); err != nil {
		return 0, fmt.Errorf("write the filter to QEMU's stack: %w", err)
	}
	// If a signal could restart a call, the first try might zero what the guest wrote after the second.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV |
		unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	theirs, err := t.inject(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, at)
	if err != nil {
		return 0, err
	}
	// QEMU keeps its descriptor. So no keeper's death can fail the reads that are waiting, even if
	// the store is empty. A guest that broke out could answer its own calls, with its own rights.
	return unix.PidfdGetfd(t.Handle, theirs, 0)
}

// These are the kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id   uint64
		_    [8]byte // the thread, and flags
		call int32
		_    [12]byte // the architecture, and the instruction
		args [6]uint64
	}
	response struct {
		id, value uint64
		errno     int32
		flags     uint32
	}
)

// serveCalls returns only when the kernel says that QEMU has ended, since a call that nobody
// serves stops the guest's disk for good.
func serveCalls(listener, pid int, to *disk.Disk, free chan *notification) {
	var calls sync.WaitGroup
	defer unix.Close(listener)
	defer calls.Wait()
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err != nil {
			continue
		}
		if ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		if ready[0].Revents&unix.POLLIN == 0 {
			continue // POLLERR means only that a signal came while the kernel waited for the filter's lock
		}
		call := <-free
		*call = notification{}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(call))); errno != 0 {
			free <- call
			continue // a signal has taken the call back
		}
		calls.Go(func() {
			answerCall(listener, carryOut(*call, pid, to))
			free <- call
		})
	}
}

// answerCall does nothing if the call has been answered already.
func answerCall(listener int, answer response) {
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
	}
}

// carryOut leaves a call on any other file than the image to QEMU, with QEMU's own rights.
func carryOut(n notification, pid int, to *disk.Disk) response {
	if !to.IsWritableImage(pid, int(n.args[0])) {
		return response{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	}
	var length int
	var err error
	if n.call == unix.SYS_FALLOCATE {
		err = to.Allocate(uint32(n.args[1]), int64(n.args[2]), int64(n.args[3]))
	} else {
		length, err = readInto(pid, uintptr(n.args[1]), n.args[2], int64(n.args[3]), to)
	}
	var errno unix.Errno
	if err != nil && !errors.As(err, &errno) {
		errno = unix.EIO
	}
	return response{id: n.id, value: uint64(length), errno: -int32(errno)}
}

func readInto(pid int, buffer uintptr, length uint64, offset int64, from *disk.Disk) (int, error) {
	data, err := from.ReadBlocks(offset, int64(min(length, uint64(from.LongestBlockRead()))), buffer)
	if err != nil || len(data) == 0 {
		return 0, err
	}
	local := []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}
	return unix.ProcessVMWritev(pid, local, []unix.RemoteIovec{{Base: buffer, Len: len(data)}}, 0)
}
