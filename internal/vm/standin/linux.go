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
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// A program is the machine inside a real VM, where Linux has the network and the disk.
type program struct {
	machine
	socket int
	disk   int    // -1 if there is none
	sector []byte // aligned, as O_DIRECT needs
	batch  [maxBatch]datagram
}

type datagram struct {
	client unix.RawSockaddrInet4
	size   uintptr
	data   [service.MaxSize]byte
}

// RunOnLinux runs the stand-in's guest as an ordinary program, so that a real VM
// can be judged as a stand-in is. It needs RuntimeSettings in its environment,
// and returns only errors. It answers on the CPU after those that it was given.
//
// With a disk, the registers are read from it before requests are answered, and
// written to it before the replies go, so clients notice a write that the disk has lost.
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
	p.tap.Store(-1) // the network is Linux's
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
	priority.SetThreadRealtime(0)
	var spare unix.CPUSet
	spare.Set(runtime.NumCPU())
	unix.SchedSetaffinity(0, &spare) // if there is one
	pin()
	for {
		p.serve()
	}
}

func listen() (socket int, err error) {
	if socket, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0); err != nil {
		return 0, err
	}
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, receiveBuffer); err != nil {
		return 0, err
	}
	return socket, unix.Bind(socket, &unix.SockaddrInet4{Port: service.Port})
}

// serve answers one request or, with a disk, all that wait: they share its delay.
func (p *program) serve() {
	n := 0
	for flags := uintptr(0); n < len(p.batch) && (n == 0 || p.disk >= 0) && p.receive(&p.batch[n], flags); n++ {
		flags = unix.MSG_DONTWAIT
	}
	if !p.load() {
		return
	}
	batch := p.batch[:n]
	for i := range batch {
		if d := &batch[i]; !p.guest.Answer(d.data[:d.size], p.clock(time.Now())) {
			d.size = 0
		}
	}
	if !p.store() {
		return
	}
	for i := range batch {
		if d := &batch[i]; d.size > 0 {
			unix.RawSyscall6(unix.SYS_SENDTO, uintptr(p.socket), uintptr(unsafe.Pointer(&d.data)), d.size, 0, uintptr(unsafe.Pointer(&d.client)), unix.SizeofSockaddrInet4)
		}
	}
}

func (p *program) receive(d *datagram, flags uintptr) bool {
	length := uint32(unix.SizeofSockaddrInet4)
	size, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(p.socket), uintptr(unsafe.Pointer(&d.data)), service.MaxSize, flags,
		uintptr(unsafe.Pointer(&d.client)), uintptr(unsafe.Pointer(&length)))
	d.size = size
	return errno == 0
}

func (p *program) load() bool {
	if p.disk < 0 {
		return true
	}
	if !p.moveSector(unix.SYS_PREAD64) {
		return false
	}
	copy(p.guest.Registers(), p.sector)
	return true
}

func (p *program) store() bool {
	if p.disk < 0 || bytes.HasPrefix(p.sector, p.guest.Registers()) {
		return true
	}
	copy(p.sector, p.guest.Registers())
	return p.moveSector(unix.SYS_PWRITE64)
}

func (p *program) moveSector(call uintptr) bool {
	n, _, _ := unix.RawSyscall6(call, uintptr(p.disk), uintptr(unsafe.Pointer(&p.sector[0])), uintptr(len(p.sector)), 0, 0, 0)
	return int(n) == len(p.sector)
}
