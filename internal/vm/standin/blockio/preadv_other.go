//go:build !amd64

package blockio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func preadv(d *Disk, offset int64, request *vectors) int {
	n, _, _ := unix.RawSyscall6(unix.SYS_PREAD64, d.fd, uintptr(unsafe.Pointer(&d.bounce[0])), uintptr(request.size), uintptr(offset), 0, 0)
	return int(n)
}
