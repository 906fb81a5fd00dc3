// Package liveness finds out whether other hosts' kernels are running, even if their agents are
// dead or frozen.
//
// It opens TCP connections to a port on which nothing usually listens. A running kernel refuses the
// connection, and the refusal proves that the host is alive. The agent's own port would not do: a
// frozen agent's backlog fills up, and the kernel then stops answering. A firewall's
// rejection counts only if the host itself has sent it.
package liveness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// Window is how long a probe waits for answers. It is a guess.
	Window = 2 * time.Second

	// MostTries is the most connections that a probe tries to a silent host, all in the first half
	// of the window. If half of all packets are lost each way, every try fails in one probe in a
	// hundred.
	MostTries = 16
)

// Probe reports, for each address, whether a kernel answered there. It always waits for the whole
// Window. It returns an error if this host could not send, because silence would then prove
// nothing.
func Probe(ctx context.Context, from netip.Addr, addrs []netip.Addr, tries int) ([]bool, error) {
	return ProbePort(ctx, from, addrs, fleet.TrialPort, tries)
}

// ProbePort is Probe for a caller that firewalls let through only to another port.
//
// This process may stand still at any point. So no deadline ends a try: each is made, however late, and
// the kernel is asked for its outcome after the last wait.
func ProbePort(ctx context.Context, from netip.Addr, addrs []netip.Addr, port uint16, tries int) ([]bool, error) {
	p := probe{answered: make([]bool, len(addrs))}
	defer p.close()
	began := time.Now()
	for try := 1; try <= tries; try++ {
		for i, addr := range addrs {
			if !p.answered[i] {
				p.connect(from, target{i, netip.AddrPortFrom(addr, port)})
			}
		}
		rest := time.Until(began.Add(Window / 2 * time.Duration(try) / time.Duration(tries)))
		if try == tries {
			rest = max(time.Until(began.Add(Window)), Window/4)
		}
		if wait.For(ctx, max(rest, 0)); ctx.Err() != nil {
			break
		}
		p.collect()
	}
	return p.answered, errors.Join(p.err, ctx.Err())
}

type target struct {
	index int
	addr  netip.AddrPort
}

// A probe has the connections that have yet to succeed or fail, and what the others have shown.
type probe struct {
	sockets  []unix.PollFd
	targets  []target // of the sockets
	answered []bool
	err      error // the first
}

func (p *probe) connect(from netip.Addr, to target) {
	if !from.Is4() || !to.addr.Addr().Is4() {
		p.note(to, -1, unix.EAFNOSUPPORT)
		return
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = cmp.Or(unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_RECVERR, 1), unix.Bind(socket, &unix.SockaddrInet4{Addr: from.As4()}))
	}
	if err == nil {
		err = unix.Connect(socket, &unix.SockaddrInet4{Addr: to.addr.Addr().As4(), Port: int(to.addr.Port())})
	}
	if !errors.Is(err, unix.EINPROGRESS) {
		p.note(to, socket, err)
		return
	}
	p.sockets, p.targets = append(p.sockets, unix.PollFd{Fd: int32(socket), Events: unix.POLLOUT}), append(p.targets, to)
}

// collect notes each connection that has succeeded or failed.
func (p *probe) collect() {
	if _, err := unix.Poll(p.sockets, 0); errors.Is(err, unix.EINTR) {
		p.collect()
		return
	} else if err != nil {
		p.err = cmp.Or(p.err, fmt.Errorf("read the answers to a probe: %w", err))
		return
	}
	open := 0
	for i, socket := range p.sockets {
		if socket.Revents == 0 {
			p.sockets[open], p.targets[open] = socket, p.targets[i]
			open++
			continue
		}
		code, err := unix.GetsockoptInt(int(socket.Fd), unix.SOL_SOCKET, unix.SO_ERROR)
		if err == nil && code != 0 {
			err = unix.Errno(code)
		}
		p.note(p.targets[i], int(socket.Fd), err)
	}
	p.sockets, p.targets = p.sockets[:open], p.targets[:open]
}

// note takes in how a connection has ended, and closes its socket, unless that is negative.
func (p *probe) note(to target, socket int, err error) {
	var rejecter netip.Addr
	if socket >= 0 {
		rejecter = senderOfICMPError(socket)
		unix.Close(socket)
	}
	switch {
	case err == nil, rejecter == to.addr.Addr():
		p.answered[to.index] = true
	case rejecter.IsValid(): // a router or a firewall on the way, which says the same of a dead host
	case errors.Is(err, unix.ECONNREFUSED), errors.Is(err, unix.ECONNRESET), errors.Is(err, unix.EPIPE):
		p.answered[to.index] = true
	case errors.Is(err, unix.EINVAL): // a blackhole route, such as the aggregate of a host that speaks BGP
	case !errors.Is(err, unix.ETIMEDOUT) && !errors.Is(err, unix.EHOSTUNREACH) && !errors.Is(err, unix.ENETUNREACH):
		p.err = cmp.Or(p.err, fmt.Errorf("probe %s: %w", to.addr, err))
	}
}

func (p *probe) close() {
	for _, socket := range p.sockets {
		unix.Close(int(socket.Fd))
	}
}

// senderOfICMPError returns who sent the first ICMP error that a socket has queued, or else zero. See IP_RECVERR in ip(7).
func senderOfICMPError(socket int) netip.Addr {
	const addrAt = unsafe.Sizeof(unix.SockExtendedErr{}) + unsafe.Offsetof(unix.RawSockaddrInet4{}.Addr)
	control := make([]byte, 128)
	_, size, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
	if err != nil {
		return netip.Addr{}
	}
	messages, _ := unix.ParseSocketControlMessage(control[:size]) // the kernel wrote them
	for _, m := range messages {
		if m.Header.Level == unix.IPPROTO_IP && m.Header.Type == unix.IP_RECVERR {
			return netip.AddrFrom4([4]byte(m.Data[addrAt:]))
		}
	}
	return netip.Addr{}
}
