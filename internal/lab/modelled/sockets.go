package modelled

import (
	"context"
	"io"
	"net"
	"net/netip"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// dialFrom connects from a host's address. It closes each connection when the agent dies, as the
// kernel would for a process.
func dialFrom(alive context.Context, addr netip.Addr) daemon.Dial {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: addr.AsSlice()}}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err == nil {
			context.AfterFunc(alive, func() { conn.Close() })
		}
		return conn, err
	}
}

// awaitFreePorts returns once the host's last agent has closed its ports.
func awaitFreePorts(addr netip.Addr) error {
	ctx, cancel := context.WithTimeout(context.Background(), portsTimeout)
	defer cancel()
	try := func(socket io.Closer, err error) error {
		if err != nil {
			return err
		}
		return socket.Close()
	}
	return wait.Until(ctx, func() error {
		for _, port := range []uint16{fleet.MetricsPort, fleet.CopyPort, fleet.AgentPort} {
			if err := try(net.Listen("tcp", netip.AddrPortFrom(addr, port).String())); err != nil {
				return err
			}
		}
		return try(net.ListenPacket("udp", netip.AddrPortFrom(addr, fleet.RoutePort).String()))
	})
}
