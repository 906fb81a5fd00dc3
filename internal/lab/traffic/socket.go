package traffic

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// A socket sends requests and receives replies in batches, without blocking. It
// stays out of Go's poller: a reply wakes nobody, and the kernel's stamp says
// when it came.
type socket struct {
	fd      int
	targets []unix.RawSockaddrInet4
	out, in batch
	queued  int
}

type batch struct {
	headers [batchSize]mmsghdr
	vectors [batchSize]unix.Iovec
	packets [batchSize][service.MaxSize]byte
	stamps  [batchSize]stamp
}

type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// A stamp is the control message of SO_TIMESTAMPNS.
type stamp struct {
	unix.Cmsghdr
	at unix.Timespec
}

func openSocket(targets []Target) (*socket, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a UDP socket: %w", err)
	}
	s := &socket{fd: fd}
	if err := errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer),
	); err != nil {
		s.close()
		return nil, fmt.Errorf("set up a UDP socket: %w (a client needs CAP_NET_ADMIN)", err)
	}
	for _, t := range targets {
		addr := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: t.IP.As4()}
		*(*[2]byte)(unsafe.Pointer(&addr.Port)) = [2]byte{service.Port >> 8, service.Port & 0xff}
		s.targets = append(s.targets, addr)
	}
	s.out.link()
	s.in.link()
	return s, nil
}

func (b *batch) link() {
	for i := range b.headers {
		b.vectors[i].Base = &b.packets[i][0]
		b.vectors[i].SetLen(service.Size)
		b.headers[i].Iov = &b.vectors[i]
		b.headers[i].SetIovlen(1)
	}
}

func (s *socket) queue(target, size int, request service.Request) {
	if s.queued == batchSize {
		s.flush()
	}
	i := s.queued
	s.queued++
	request.Put(s.out.packets[i][:])
	s.out.vectors[i].SetLen(min(size, service.MaxSize))
	s.out.headers[i].Name = (*byte)(unsafe.Pointer(&s.targets[target]))
	s.out.headers[i].Namelen = unix.SizeofSockaddrInet4
}

// flush sends what is queued. A request that the kernel refuses, as it does
// while the client's host is down, is lost like any other.
func (s *socket) flush() {
	for sent := 0; sent < s.queued; {
		sent += max(s.call(unix.SYS_SENDMMSG, s.out.headers[sent:s.queued]), 1)
	}
	s.queued = 0
}

// receive hands over every reply that is waiting, with the time of its arrival.
func (s *socket) receive(heard func(at int64, reply service.Reply)) {
	for n := batchSize; n == batchSize; {
		for i := range s.in.headers {
			s.in.headers[i].Control = (*byte)(unsafe.Pointer(&s.in.stamps[i]))
			s.in.headers[i].SetControllen(int(unsafe.Sizeof(stamp{})))
		}
		n = s.call(unix.SYS_RECVMMSG, s.in.headers[:])
		for i := range n {
			if reply, err := service.ParseReply(s.in.packets[i][:s.in.headers[i].length]); err == nil {
				heard(s.in.stamps[i].at.Nano(), reply)
			}
		}
	}
}

// call returns how many packets went through. It cannot block, so it need not
// tell Go's scheduler.
func (s *socket) call(trap uintptr, headers []mmsghdr) int {
	n, _, errno := unix.RawSyscall6(trap, uintptr(s.fd), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (s *socket) close() { unix.Close(s.fd) }

// pinNeighbours spares the client ARP. All the namespaces of a machine share one
// table of learnt neighbours, of 1,024 entries, which a large run would overflow.
func pinNeighbours(targets []Target) error {
	for _, t := range targets {
		routes, err := netlink.RouteGet(t.IP.AsSlice())
		if err != nil {
			return fmt.Errorf("find the way to %s at %s: %w", t.Name, t.IP, err)
		}
		if err := netlink.NeighSet(&netlink.Neigh{
			LinkIndex:    routes[0].LinkIndex,
			State:        netlink.NUD_PERMANENT,
			IP:           t.IP.AsSlice(),
			HardwareAddr: net.HardwareAddr(slices.Clone(t.MAC[:])),
		}); err != nil {
			return fmt.Errorf("note the address of %s: %w", t.Name, err)
		}
	}
	return nil
}
