package stream

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Class is a DSCP mark, as a TOS byte. Switches that honour the marks let
// tenants pass hot pages, and those pass bulk. Without that a move still works,
// and a queue that Tune keeps short costs them a millisecond or two.
type Class int

const (
	Bulk Class = 0x20 // CS1: a first pass
	Hot  Class = 0x28 // AF11: all later ones, and the last
)

// tcpRTOMin is TCP_RTO_MIN_US, which Linux has had since 6.15.
const tcpRTOMin = 45

// Tune readies a lane that is to carry up to the given rate. Like Mark, it does
// what this kernel allows: nothing but speed depends on it.
func (c *Conn) Tune(rate fleet.Rate) {
	c.control(func(fd int) {
		// BBR would pace the last pages at whatever rate the move had lately, and
		// holds a flow to four packets for 200ms every ten seconds.
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")

		// Cubic fills whatever it is given. Give it the path's round trip and a
		// little more, so that it neither overflows a switch nor holds pages
		// while they go stale. The kernel doubles the figure.
		inFlight := rate.In(roundTrip(fd) + 500*time.Microsecond)
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, int(max(inFlight, 64*fleet.KiB)))
	})
}

// Mark sets the class of what is sent from now on. Call it when nothing is in
// flight, or later packets overtake earlier ones.
func (c *Conn) Mark(class Class) {
	c.control(func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, int(class))

		// Inside a pause, a lost packet cannot wait the usual 200ms. Outside one
		// it should: a starved class would retransmit what is only queued.
		timeout := 200 * time.Millisecond
		if class != Bulk {
			timeout = 8 * time.Millisecond
		}
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMin, int(timeout.Microseconds()))
	})
}

func roundTrip(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}

func (c *Conn) control(f func(fd int)) {
	if raw, err := c.socket.Conn.(syscall.Conn).SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}
