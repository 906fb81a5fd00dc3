package qemu

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// takeFaults gets the userfaultfd by which QEMU's writes are tracked. Only QEMU's
// own process can open one for its memory, so, while it is stopped at exec, it
// is made to run one system call of ours. Then it is let go, as it was.
func takeFaults(p *hypervisor.Process) (*os.File, error) {
	if err := awaitTrap(p.Pid); err != nil {
		return nil, err
	}
	theirs, err := inject(p.Pid, unix.SYS_USERFAULTFD, memory.FaultsFlags)
	if err != nil {
		return nil, err
	}
	ours, err := unix.PidfdGetfd(p.Handle, theirs, 0)
	if err != nil {
		return nil, err
	}
	// QEMU must not keep it, or a guest that broke out could hide its writes.
	if _, err := inject(p.Pid, unix.SYS_CLOSE, uint64(theirs)); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(ours), "userfaultfd"), unix.PtraceDetach(p.Pid)
}

// inject makes a stopped process run a system call, and puts everything back.
func inject(pid int, call, argument uint64) (result int, err error) {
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
	regs.Rax, regs.Rdi = call, argument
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
