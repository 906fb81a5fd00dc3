// Package guesttaptest gives tests a VM's port without a forwarder.
package guesttaptest

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

// NewPort makes a port in a network namespace of its own. The wire is a socket that plays the
// forwarder: it writes frames for the guest, and reads the guest's. The caller closes both.
func NewPort(t testing.TB) (port *os.File, wire int) {
	t.Helper()
	must.Do(t, namespace.Fresh(func() error {
		tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "port"}, Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1}
		if err := netlink.LinkAdd(tap); err != nil {
			return err
		}
		port = tap.Fds[0]
		wire = must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0))
		const noAddresses = 1 // IN6_ADDR_GEN_MODE_NONE
		everything := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
		return errors.Join(
			netlink.LinkSetIP6AddrGenMode(tap, noAddresses),
			netlink.LinkSetTxQLen(tap, 16384),
			netlink.QdiscReplace(&netlink.GenericQdisc{QdiscType: "noqueue", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: tap.Index, Parent: netlink.HANDLE_ROOT}}),
			netlink.LinkSetUp(tap),
			unix.SetsockoptInt(wire, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
			unix.SetsockoptInt(wire, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20),
			unix.Bind(wire, &unix.SockaddrLinklayer{Ifindex: tap.Index, Protocol: everything}),
		)
	}))
	return port, wire
}

// Waiting takes the frames that wait in a port.
func Waiting(port *os.File) (frames [][]byte) {
	raw := must.Get(port.SyscallConn())
	buffer := make([]byte, 64<<10)
	_ = raw.Control(func(fd uintptr) { // a port that is closed has no frames
		for {
			n, err := unix.Preadv2(int(fd), [][]byte{buffer}, -1, unix.RWF_NOWAIT)
			if err != nil {
				return
			}
			frames = append(frames, append([]byte(nil), buffer[:n]...))
		}
	})
	return frames
}
