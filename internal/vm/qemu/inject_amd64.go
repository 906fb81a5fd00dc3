package qemu

import (
	"errors"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A tracee is a QEMU that can be made to run a system call of ours.
type tracee struct {
	*hypervisor.Process
	entry uint64 // the address of its first instruction, which no thread comes to twice
}

// traceFromExec has a launcher's shell become QEMU, and stops that at its first instruction.
func traceFromExec(p *hypervisor.Process, shell launcher) (tracee, error) {
	if err := shell.awaitShell(); err != nil {
		return tracee{}, err
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(p.Pid), 0, unix.PTRACE_O_TRACEEXEC, 0, 0); errno != 0 {
		return tracee{}, errno
	}
	if err := shell.execQEMU(); err != nil {
		return tracee{}, err
	}
	if err := awaitExec(p.Pid); err != nil {
		return tracee{}, err
	}
	var regs unix.PtraceRegs
	err := errors.Join(blockSIGCONT(p.Pid), unix.PtraceGetRegs(p.Pid, &regs))
	return tracee{p, regs.Rip}, err
}

// blockSIGCONT keeps QEMU's handler of that signal from running. The handler overwrites errno, and
// a throttle sends a thousand a second. The signal still ends a stall.
// See journal/bugs/bug-188-sigcont-overwrites-errno.md.
func blockSIGCONT(pid int) error {
	mask := uint64(1) << (unix.SIGCONT - 1)
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SETSIGMASK, uintptr(pid), unsafe.Sizeof(mask), uintptr(unsafe.Pointer(&mask)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// takeFaults gets the userfaultfd by which QEMU's writes are tracked, and lets QEMU go. Only
// QEMU's own process can open one for its memory.
func (t tracee) takeFaults() (*os.File, error) {
	ours, err := t.takeDescriptor(unix.SYS_USERFAULTFD, memory.FaultsFlags)
	if err != nil {
		return nil, err
	}
	if _, err := t.inject(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, 0); err != nil { // its lifeline is enough from here on
		return nil, err
	}
	return os.NewFile(uintptr(ours), "userfaultfd"), unix.PtraceDetach(t.Pid)
}

// interrupt stops and traces the main thread of a QEMU that has been let go.
func (t tracee) interrupt() error {
	if err := errors.Join(unix.PtraceSeize(t.Pid), unix.PtraceInterrupt(t.Pid)); err != nil {
		return err
	}
	_, err := awaitStop(t.Pid)
	return err
}

// takeDescriptor injects a system call, and takes the descriptor that it returns. QEMU
// must not keep that, or a guest that broke out could use it, as to hide its writes.
func (t tracee) takeDescriptor(call uint64, arguments ...uint64) (int, error) {
	theirs, err := t.inject(call, arguments...)
	if err != nil {
		return 0, err
	}
	ours, err := unix.PidfdGetfd(t.Handle, theirs, 0)
	if err == nil {
		_, err = t.inject(unix.SYS_CLOSE, uint64(theirs))
	}
	return ours, err
}

// inject makes a stopped thread run a system call, and puts everything back.
func (t tracee) inject(call uint64, arguments ...uint64) (result int, err error) {
	pid, at := t.Pid, uintptr(t.entry)
	var saved unix.PtraceRegs
	var text [2]byte
	if err := unix.PtraceGetRegs(pid, &saved); err != nil {
		return 0, err
	}
	if _, err := unix.PtracePeekText(pid, at, text[:]); err != nil {
		return 0, err
	}

	regs := saved
	regs.Rip = t.entry
	regs.Rax = call
	regs.Orig_rax = math.MaxUint64 // a call that was interrupted is restarted only afterwards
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

// awaitExec returns once a process has come back from execve.
func awaitExec(pid int) error {
	for {
		status, err := awaitStop(pid)
		if err != nil {
			return err
		}
		if status.TrapCause() == unix.PTRACE_EVENT_EXEC {
			return errors.Join(unix.PtraceSingleStep(pid), awaitTrap(pid))
		}
		if err := unix.PtraceCont(pid, 0); err != nil {
			return err
		}
	}
}

// awaitTrap waits for the stop after a step. A signal that stops
// the process first, such as the SIGSTOP of a host being frozen, is dropped.
func awaitTrap(pid int) error {
	for {
		status, err := awaitStop(pid)
		if err != nil || status.StopSignal() == unix.SIGTRAP && status.TrapCause() == 0 {
			return err
		}
		if err := unix.PtraceSingleStep(pid); err != nil {
			return err
		}
	}
}

func awaitStop(pid int) (status unix.WaitStatus, err error) {
	for err = unix.EINTR; err == unix.EINTR; {
		_, err = unix.Wait4(pid, &status, 0, nil)
	}
	if err == nil && !status.Stopped() {
		err = errEnded
	}
	return status, err
}
