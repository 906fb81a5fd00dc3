package stream

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Dialer connects one host to others, over the network that each kind of connection belongs on.
type Dialer struct {
	Self     fleet.Host
	Identity *pki.Identity
	FindHost func(ctx context.Context, name string) (fleet.Host, error)
	Via      daemon.Dial // nil for the ordinary way
}

// Dial connects to the host and says hello. Of that host it needs only the name and the main address.
//
// A move's Link and its redirected frames stay on the main network, where no memory queues before
// them, and where the destination sees the address that it knows the source by. A network for moves
// that has failed has no fallback, since the planner has booked nothing on the tenants' links.
func (d Dialer) Dial(ctx context.Context, to fleet.Host, hello Hello) (*Conn, error) {
	isSmall := hello.Purpose.isLink() || hello.Purpose == Frames
	if isSmall || !d.Self.MoveNetwork.Exists() {
		return DialVia(ctx, d.Via, d.Identity, to, hello)
	}
	if !to.MoveNetwork.Exists() {
		record, err := d.FindHost(ctx, to.Name)
		if err != nil {
			return nil, err
		}
		to.MoveNetwork = record.MoveNetwork
	}
	if !d.Self.SharesMoveNetworkWith(&to) {
		return DialVia(ctx, d.Via, d.Identity, to, hello)
	}
	own := &net.Dialer{Control: useCubic, LocalAddr: &net.TCPAddr{IP: d.Self.MoveNetwork.Addr.AsSlice()}}
	conn, err := DialVia(ctx, own.DialContext, d.Identity, fleet.Host{Name: to.Name, Addr: to.MoveNetwork.Addr}, hello)
	if err != nil {
		return nil, fmt.Errorf("on the network for moves: %w", err)
	}
	return conn, nil
}

// Listen opens the port for moves on a network for moves. The host may lack that address for now:
// its VMs need their agent even while that link is down.
func Listen(ctx context.Context, network fleet.MoveNetwork) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		if failed := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_FREEBIND, 1) }); failed != nil {
			return failed
		}
		return err
	}}
	return config.Listen(ctx, "tcp4", netip.AddrPortFrom(network.Addr, fleet.CopyPort).String())
}

// CheckAssigned fails unless this machine has its address on the network for moves, if it has one.
func CheckAssigned(network fleet.MoveNetwork) error {
	if !network.Exists() {
		return nil
	}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: network.Addr.AsSlice()})
	if err != nil {
		return fmt.Errorf("this machine cannot use its --move-addr, so no VM can move to it or from it: %w", err)
	}
	return socket.Close()
}
