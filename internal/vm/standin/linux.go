package standin

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/priority"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// RunOnLinux runs the stand-in's guest as an ordinary program, so that a real VM
// can be judged as a stand-in is. The kernel's clock and network take the place
// of ours. It needs RuntimeSettings in its environment, and returns only errors.
func RunOnLinux(name string, w fleet.Workload, size fleet.Bytes) error {
	if err := guest.Check(w, size); err != nil {
		return err
	}
	ram, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map %v of memory: %w", size, err)
	}
	m := &machine{guest: guest.New(ram, name, w), stolen: new(atomic.Int64)}
	m.guest.Boot(func([]byte) {})

	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err == nil {
		// All that waited through a pause arrives at once.
		err = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20)
	}
	if err == nil {
		err = unix.Bind(socket, &unix.SockaddrInet4{Port: service.Port})
	}
	if err != nil {
		return fmt.Errorf("listen on port %d: %w", service.Port, err)
	}
	m.startWriters()
	m.resume()
	runtime.LockOSThread()
	priority.HurryThread(0)
	pin()
	for {
		m.answerDatagram(uintptr(socket))
	}
}

func (m *machine) answerDatagram(socket uintptr) {
	var client unix.RawSockaddrInet4
	length := uint32(unix.SizeofSockaddrInet4)
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, socket, uintptr(unsafe.Pointer(&m.frame)), uintptr(len(m.frame)), 0,
		uintptr(unsafe.Pointer(&client)), uintptr(unsafe.Pointer(&length)))
	if errno == 0 && m.guest.Answer(m.frame[:n], m.clock(time.Now())) {
		unix.RawSyscall6(unix.SYS_SENDTO, socket, uintptr(unsafe.Pointer(&m.frame)), n, 0, uintptr(unsafe.Pointer(&client)), uintptr(length))
	}
}
