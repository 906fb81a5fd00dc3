package standin

import (
	"bytes"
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

// A program is the machine inside a real VM, where Linux has the network and the disk.
type program struct {
	machine
	socket int
	disk   int    // -1 if there is none
	sector []byte // aligned, as O_DIRECT needs
}

// RunOnLinux runs the stand-in's guest as an ordinary program, so that a real VM
// can be judged as a stand-in is. It needs RuntimeSettings in its environment,
// and returns only errors.
//
// With a disk, the registers are read from it for each request and written to
// it before each reply, so clients notice a write that the disk has lost.
func RunOnLinux(name string, w fleet.Workload, size fleet.Bytes, disk string) (err error) {
	if err := guest.Check(w, size); err != nil {
		return err
	}
	ram, err := unix.Mmap(-1, 0, fleet.PageSize+int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map %v of memory: %w", size, err)
	}
	p := &program{disk: -1, sector: ram[:fleet.PageSize]}
	p.guest, p.stolen = guest.New(ram[fleet.PageSize:], name, w), new(atomic.Int64)
	p.guest.Boot(func([]byte) {})
	if disk != "" {
		if p.disk, err = unix.Open(disk, unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0); err != nil {
			return fmt.Errorf("open %s: %w", disk, err)
		}
	}
	if p.socket, err = listen(); err != nil {
		return fmt.Errorf("listen on port %d: %w", service.Port, err)
	}

	p.startWriters()
	p.resume()
	runtime.LockOSThread()
	priority.HurryThread(0)
	pin()
	for {
		p.answerDatagram()
	}
}

func listen() (socket int, err error) {
	if socket, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0); err != nil {
		return 0, err
	}
	// All that waited through a pause arrives at once.
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20); err != nil {
		return 0, err
	}
	return socket, unix.Bind(socket, &unix.SockaddrInet4{Port: service.Port})
}

func (p *program) answerDatagram() {
	var client unix.RawSockaddrInet4
	length := uint32(unix.SizeofSockaddrInet4)
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(p.socket), uintptr(unsafe.Pointer(&p.frame)), uintptr(len(p.frame)), 0,
		uintptr(unsafe.Pointer(&client)), uintptr(unsafe.Pointer(&length)))
	if errno == 0 && p.serve(p.frame[:n]) {
		unix.RawSyscall6(unix.SYS_SENDTO, uintptr(p.socket), uintptr(unsafe.Pointer(&p.frame)), n, 0, uintptr(unsafe.Pointer(&client)), uintptr(length))
	}
}

func (p *program) serve(message []byte) bool {
	if p.disk < 0 {
		return p.guest.Answer(message, p.clock(time.Now()))
	}
	registers := p.guest.Registers()
	if !p.moveSector(unix.SYS_PREAD64) {
		return false
	}
	copy(registers, p.sector)
	if answered := p.guest.Answer(message, p.clock(time.Now())); bytes.HasPrefix(p.sector, registers) {
		return answered
	}
	copy(p.sector, registers)
	return p.moveSector(unix.SYS_PWRITE64)
}

func (p *program) moveSector(call uintptr) bool {
	n, _, _ := unix.RawSyscall6(call, uintptr(p.disk), uintptr(unsafe.Pointer(&p.sector[0])), uintptr(len(p.sector)), 0, 0, 0)
	return int(n) == len(p.sector)
}
