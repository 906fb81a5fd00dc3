// Package liveness finds out whether other hosts' kernels are running, even if their agents are
// dead or frozen.
//
// It opens TCP connections to a port on which nothing usually listens. A running kernel refuses the
// connection, and the refusal proves that the host is alive. The agent's own port would not do: a
// frozen agent's backlog fills up, and the kernel then stops answering. A firewall's
// rejection counts only if the host itself has sent it.
package liveness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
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
func ProbePort(ctx context.Context, from netip.Addr, addrs []netip.Addr, port uint16, tries int) ([]bool, error) {
	window, cancel := context.WithTimeout(ctx, Window)
	defer cancel()
	heard := make([]atomic.Bool, len(addrs))
	var dials errgroup.Group
	for range tries {
		for i, addr := range addrs {
			if !heard[i].Load() {
				dials.Go(func() error { return dial(window, from, netip.AddrPortFrom(addr, port), &heard[i]) })
			}
		}
		wait.For(window, Window/2/time.Duration(tries))
	}
	<-window.Done()
	err := dials.Wait()
	answered := make([]bool, len(addrs))
	for i := range heard {
		answered[i] = heard[i].Load()
	}
	return answered, errors.Join(err, ctx.Err())
}

func dial(ctx context.Context, from netip.Addr, to netip.AddrPort, heard *atomic.Bool) error {
	socket := -1 // a duplicate, since a dial that fails closes its own
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		errControl := raw.Control(func(fd uintptr) {
			if socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
				err = unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_RECVERR, 1)
			}
		})
		return errors.Join(errControl, err)
	}}
	conn, err := dialer.DialTCP(ctx, "tcp4", netip.AddrPortFrom(from, 0), to)
	var rejecter netip.Addr
	if socket >= 0 {
		rejecter = senderOfICMPError(socket)
		unix.Close(socket)
	}
	switch {
	case err == nil:
		heard.Store(true)
		conn.Close()
	case rejecter == to.Addr():
		heard.Store(true)
	case rejecter.IsValid(): // a router or a firewall on the way, which says the same of a dead host
	case errors.Is(err, syscall.ECONNREFUSED):
		heard.Store(true)
	case errors.Is(err, syscall.EINVAL): // a blackhole route, such as the aggregate of a host that speaks BGP
	case !os.IsTimeout(err) && !errors.Is(err, syscall.EHOSTUNREACH) && !errors.Is(err, syscall.ENETUNREACH):
		return fmt.Errorf("probe %s: %w", to, err)
	}
	return nil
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
