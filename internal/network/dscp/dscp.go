// Package dscp marks Ferry's control traffic, so that switches can send it ahead of a queue.
package dscp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// NetworkControl is DSCP CS6 as a TOS byte, the usual mark of routing protocols.
const NetworkControl = 0xc0

// Mark is the Control function of a net.Dialer or net.ListenConfig whose packets are control traffic.
func Mark(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TOS, NetworkControl) // only speed depends on it
	})
}
