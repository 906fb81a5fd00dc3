// Package retransmit shortens the 200ms for which TCP waits before it resends a lost packet.
//
// The socket option for that came with Linux 6.15. Older kernels let only eBPF set the same field,
// so [Backport] answers the option with a program. Only speed depends on either.
package retransmit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/cgroup"
)

// After sets a TCP socket's shortest timeout, which must be two of the kernel's ticks or more.
func After(fd int, timeout time.Duration) error {
	return os.NewSyscallError("set TCP_RTO_MIN_US", unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds())))
}

// Try says why After fails with that timeout, or returns nil.
func Try(timeout time.Duration) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(fd)
	return After(fd, timeout)
}

// Backport makes After work for the sockets of this process's cgroup, until the result is closed or
// the process ends. It does nothing if the kernel has the option.
func Backport() (io.Closer, error) {
	const usual = 200 * time.Millisecond
	if !errors.Is(Try(usual), unix.ENOPROTOOPT) {
		return io.NopCloser(nil), nil
	}
	attached, err := attach()
	if err != nil {
		return io.NopCloser(nil), fmt.Errorf("stand in for Linux 6.15's TCP_RTO_MIN_US: %w", err)
	}
	return attached, nil
}

func attach() (link.Link, error) {
	dir, err := cgroup.DirOf(os.Getpid())
	if err != nil {
		return nil, err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "ferry_rto_min", Type: ebpf.CGroupSockopt, AttachType: ebpf.AttachCGroupSetsockopt, Instructions: answerOption(),
	})
	if err != nil {
		return nil, err
	}
	defer program.Close()
	return link.AttachCgroup(link.CgroupOptions{Path: dir, Attach: ebpf.AttachCGroupSetsockopt, Program: program})
}

// answerOption is a program that sees each setsockopt, and leaves all other options to the kernel.
func answerOption() asm.Instructions {
	const (
		atSocket, atValue, atValueEnd, atLevel, atName, atLength = 0, 8, 16, 24, 28, 32 // in struct bpf_sockopt
		bpfDelayedAckMax, bpfRTOMin                              = 1003, 1004
		answered, untouched                                      = -1, 0 // as lengths
		context, size                                            = asm.R6, 4
	)
	set := func(option int32) asm.Instructions {
		return asm.Instructions{
			asm.LoadMem(asm.R1, context, atSocket, asm.DWord),
			asm.Mov.Imm(asm.R2, unix.IPPROTO_TCP),
			asm.Mov.Imm(asm.R3, option),
			asm.Mov.Reg(asm.R4, asm.RFP),
			asm.Add.Imm(asm.R4, -size),
			asm.Mov.Imm(asm.R5, size),
			asm.FnSetsockopt.Call(),
			asm.JNE.Imm(asm.R0, 0, "pass"),
		}
	}
	return slices.Concat(asm.Instructions{
		asm.Mov.Reg(context, asm.R1),
		asm.LoadMem(asm.R0, context, atLevel, asm.Word),
		asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "pass"),
		asm.LoadMem(asm.R0, context, atName, asm.Word),
		asm.JNE.Imm(asm.R0, unix.TCP_RTO_MIN_US, "pass"),

		asm.LoadMem(asm.R1, context, atValue, asm.DWord),
		asm.LoadMem(asm.R2, context, atValueEnd, asm.DWord),
		asm.Mov.Reg(asm.R3, asm.R1),
		asm.Add.Imm(asm.R3, size),
		asm.JGT.Reg(asm.R3, asm.R2, "pass"),
		asm.LoadMem(asm.R0, asm.R1, 0, asm.Word),
		asm.StoreMem(asm.RFP, -size, asm.R0, asm.Word),
	}, set(bpfRTOMin), set(bpfDelayedAckMax), asm.Instructions{ // the real option bounds both
		asm.Mov.Imm(asm.R1, answered),
		asm.Ja.Label("say"),

		// The program sees only the first page of a value, which the kernel must not take for all of it.
		asm.LoadMem(asm.R0, context, atLength, asm.Word).WithSymbol("pass"),
		asm.JSLE.Imm32(asm.R0, int32(os.Getpagesize()), "allow"),
		asm.Mov.Imm(asm.R1, untouched),

		asm.StoreMem(context, atLength, asm.R1, asm.Word).WithSymbol("say"),
		asm.Mov.Imm(asm.R0, 1).WithSymbol("allow"),
		asm.Return(),
	})
}
