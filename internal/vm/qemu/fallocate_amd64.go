package qemu

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// An open descriptor carries its opener's rights for reads and writes, but NFS judges fallocate
// by its caller. QEMU uses that to discard and to write zeros, and its user owns nothing. So
// a seccomp filter hands those calls to the keeper. See seccomp_unotify(2).

// delegateFallocate is for a QEMU that is stopped at exec.
func delegateFallocate(p *hypervisor.Process, to *disk.Disk) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FALLOCATE, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	var regs unix.PtraceRegs
	if err := unix.PtraceGetRegs(p.Pid, &regs); err != nil {
		return err
	}
	// A struct sock_fprog and then its instructions go on the unused part of the stack.
	at := regs.Rsp - 256
	program, err := binary.Append(nil, binary.NativeEndian, []uint64{uint64(len(filter)), at + 16})
	if err == nil {
		program, err = binary.Append(program, binary.NativeEndian, filter)
	}
	if err == nil {
		_, err = unix.PtracePokeData(p.Pid, uintptr(at), program)
	}
	if err == nil {
		_, err = inject(p.Pid, unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	}
	if err != nil {
		return err
	}
	// If a signal could restart a call, the first try might zero what the guest wrote after the second.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	listener, err := takeDescriptor(p, unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, at)
	if err == nil {
		go serveFallocate(listener, p.Pid, to)
	}
	return err
}

// These are the kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id   uint64
		_    [24]byte // the thread, flags, the call's number, the architecture and the instruction
		args [6]uint64
	}
	response struct {
		id, value uint64
		errno     int32
		flags     uint32
	}
)

// serveFallocate returns when QEMU has ended.
func serveFallocate(listener, pid int, to *disk.Disk) {
	var calls errgroup.Group
	calls.SetLimit(maxFallocates)
	defer unix.Close(listener)
	defer func() { _ = calls.Wait() }() // no call returns an error
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err != nil {
			continue
		}
		if ready[0].Revents&unix.POLLIN == 0 {
			return
		}
		var call notification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue // a signal has taken the call back
		}
		calls.Go(func() error {
			answer := allocate(call, pid, to)
			for errno := unix.EINTR; errno == unix.EINTR; {
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
			}
			return nil
		})
	}
}

func allocate(call notification, pid int, to *disk.Disk) response {
	done, err := to.Allocate(pid, int(call.args[0]), uint32(call.args[1]), int64(call.args[2]), int64(call.args[3]))
	if !done {
		return response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE} // with QEMU's own rights
	}
	var errno unix.Errno
	if err != nil && !errors.As(err, &errno) {
		errno = unix.EIO
	}
	return response{id: call.id, errno: -int32(errno)}
}
