package qemu

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// takeFaults gets the userfaultfd by which QEMU's writes are tracked. Only QEMU's
// own process can open one for its memory, so, while it is stopped at exec, it
// is made to run a system call of ours. Then it is let go. The disk may be nil.
func takeFaults(p *hypervisor.Process, served *disk.Disk) (*os.File, error) {
	if err := awaitTrap(p.Pid); err != nil {
		return nil, err
	}
	if served != nil && served.ChecksUsers() {
		if err := delegateFallocate(p, served); err != nil {
			return nil, fmt.Errorf("filter QEMU's calls of fallocate: %w", err)
		}
	}
	ours, err := takeDescriptor(p, unix.SYS_USERFAULTFD, memory.FaultsFlags)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(ours), "userfaultfd"), unix.PtraceDetach(p.Pid)
}

// takeDescriptor injects a system call, and takes the descriptor that it returns. QEMU
// must not keep that, or a guest that broke out could use it, as to hide its writes.
func takeDescriptor(p *hypervisor.Process, call uint64, arguments ...uint64) (int, error) {
	theirs, err := inject(p.Pid, call, arguments...)
	if err != nil {
		return 0, err
	}
	ours, err := unix.PidfdGetfd(p.Handle, theirs, 0)
	if err == nil {
		_, err = inject(p.Pid, unix.SYS_CLOSE, uint64(theirs))
	}
	return ours, err
}

// inject makes a stopped process run a system call, and puts everything back.
func inject(pid int, call uint64, arguments ...uint64) (result int, err error) {
	var saved unix.PtraceRegs
	var text [2]byte
	if err := unix.PtraceGetRegs(pid, &saved); err != nil {
		return 0, err
	}
	at := uintptr(saved.Rip)
	if _, err := unix.PtracePeekText(pid, at, text[:]); err != nil {
		return 0, err
	}

	regs := saved
	regs.Rax = call
	arguments = append(arguments, make([]uint64, 5)...)
	for i, register := range []*uint64{&regs.Rdi, &regs.Rsi, &regs.Rdx, &regs.R10, &regs.R8} {
		*register = arguments[i]
	}
	_, err = unix.PtracePokeText(pid, at, []byte{0x0f, 0x05}) // syscall
	if err := errors.Join(err, unix.PtraceSetRegs(pid, &regs), unix.PtraceSingleStep(pid)); err != nil {
		return 0, err
	}
	if err := errors.Join(awaitTrap(pid), unix.PtraceGetRegs(pid, &regs)); err != nil {
		return 0, err
	}
	if result = int(regs.Rax); result < 0 {
		return 0, unix.Errno(-result)
	}
	_, err = unix.PtracePokeText(pid, at, text[:])
	return result, errors.Join(err, unix.PtraceSetRegs(pid, &saved))
}

// awaitTrap waits for the stop after exec or after a step. A signal that stops
// the process first, such as the SIGSTOP of a host being frozen, is dropped.
func awaitTrap(pid int) error {
	for {
		var status unix.WaitStatus
		switch _, err := unix.Wait4(pid, &status, 0, nil); {
		case err == unix.EINTR:
		case err != nil:
			return err
		case !status.Stopped():
			return errEnded
		case status.StopSignal() == unix.SIGTRAP:
			return nil
		default:
			if err := unix.PtraceSingleStep(pid); err != nil {
				return err
			}
		}
	}
}
