package doctor

import (
	"errors"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAHostThatCannotScanForWrittenPagesFails(t *testing.T) {
	must.Do(t, tryTracking())

	const pagemapScan = 0xc0606610
	program := must.Get(bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: 0, Size: 4}, // the call
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.SYS_IOCTL, SkipTrue: 3},
		bpf.LoadAbsolute{Off: 24, Size: 4}, // its second argument
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: pagemapScan, SkipTrue: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOTTY)},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
	}))
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))}
	runtime.LockOSThread() // for good, so that the filter ends with this test's thread
	must.Do(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		t.Fatal(errno)
	}
	if err := tryTracking(); !errors.Is(err, unix.ENOTTY) {
		t.Errorf("the check gave %v", err)
	}
}
