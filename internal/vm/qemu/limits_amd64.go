package qemu

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A guest that breaks into its QEMU has the image open, and a full export stops every guest on it.
// So QEMU can make no file longer than its image may be, and cannot take room in any other way.

// limitFileSize has QEMU set its own limit, since setting another user's would take CAP_SYS_RESOURCE.
func (t tracee) limitFileSize(limit int64) error {
	both, _ := binary.Append(nil, binary.NativeEndian, []int64{limit, limit}) // it has a fixed size
	at, err := t.scratch()
	if err == nil {
		_, err = unix.PtracePokeData(t.Pid, uintptr(at), both)
	}
	if err == nil {
		_, err = t.inject(unix.SYS_SETRLIMIT, unix.RLIMIT_FSIZE, at)
	}
	if err != nil && err != unix.EPERM { // which means that its limit is lower already
		return fmt.Errorf("limit the size of QEMU's files: %w", err)
	}
	return nil
}

// scratch is where a few hundred bytes fit on the unused part of the stack.
func (t tracee) scratch() (at uint64, err error) {
	const room = 1024
	var regs unix.PtraceRegs
	err = unix.PtraceGetRegs(t.Pid, &regs)
	return regs.Rsp - room, err
}

// refuseHiddenGrowth is the part of a filter that refuses the calls which take room past that limit:
// fallocate in any mode but QEMU's three, the ioctls that do the same, and a new io_uring, whose calls no filter sees.
var refuseHiddenGrowth = []bpf.Instruction{
	loadCall,
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_IO_URING_SETUP, SkipTrue: 9},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_IOCTL, SkipTrue: 5},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.SYS_FALLOCATE, SkipTrue: 8},
	loadSecondArgument,
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: 0, SkipTrue: 6},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.FALLOC_FL_ZERO_RANGE, SkipTrue: 5},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, SkipTrue: 4, SkipFalse: 3},
	loadSecondArgument,
	bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: 0xffffff00},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: spaceIoctls, SkipTrue: 1},
	bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.EOPNOTSUPP)},
}

// spaceIoctls is FS_IOC_RESVSP and its kin, less their last byte.
const spaceIoctls = 0x40305800

var loadSecondArgument = bpf.LoadAbsolute{Off: 24, Size: 4}
