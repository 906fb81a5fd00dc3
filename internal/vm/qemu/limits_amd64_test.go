package qemu

import (
	"encoding/binary"
	"testing"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestNoCallTakesRoomPastTheLimitOnFiles(t *testing.T) {
	const reserveSpace, reserveSpace64, zeroRange, kvmRun = 0x40305828, 0x4030582a, 0x40305839, 0xae80
	tests := []struct {
		call, second uint32
		allowed      bool
	}{
		{unix.SYS_FALLOCATE, 0, true},
		{unix.SYS_FALLOCATE, unix.FALLOC_FL_ZERO_RANGE, true},
		{unix.SYS_FALLOCATE, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, true},
		{unix.SYS_FALLOCATE, unix.FALLOC_FL_KEEP_SIZE, false},
		{unix.SYS_FALLOCATE, unix.FALLOC_FL_ZERO_RANGE | unix.FALLOC_FL_KEEP_SIZE, false},
		{unix.SYS_FALLOCATE, unix.FALLOC_FL_INSERT_RANGE, false},
		{unix.SYS_IOCTL, reserveSpace, false},
		{unix.SYS_IOCTL, reserveSpace64, false},
		{unix.SYS_IOCTL, zeroRange, false},
		{unix.SYS_IOCTL, kvmRun, true},
		{unix.SYS_IO_URING_SETUP, 0, false},
		{unix.SYS_PWRITE64, reserveSpace, true},
	}
	filter := must.Get(bpf.NewVM(append(refuseHiddenGrowth, allow)))
	for _, test := range tests {
		data := make([]byte, 64) // this machine loads its words as a packet's
		binary.BigEndian.PutUint32(data, test.call)
		binary.BigEndian.PutUint32(data[24:], test.second)
		if verdict := must.Get(filter.Run(data)); (verdict == unix.SECCOMP_RET_ALLOW) != test.allowed {
			t.Errorf("the call %d with %#x gives %#x", test.call, test.second, verdict)
		}
	}
}
