package stream

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Class is a DSCP mark, as a TOS byte. Switches that honour the marks let
// tenants pass hot pages, and those pass bulk. Without that a move still works,
// and a queue that Tune keeps short costs them a few milliseconds.
type Class int

const (
	Bulk Class = 0x20 // CS1: a first pass
	Hot  Class = 0x28 // AF11: all later ones, and the last
)

// tcpRTOMin is TCP_RTO_MIN_US, which Linux has had since 6.15.
const tcpRTOMin = 45

// Tune readies a lane to carry pages of a class at up to the given rate. Call it
// when nothing is in flight, or later packets overtake earlier ones. It does what
// this kernel allows: nothing but speed depends on it.
func (c *Conn) Tune(class Class, rate fleet.Rate) {
	// Bulk needs slack for a sender that is slow to get a CPU, and is starved on
	// purpose, so it must not retransmit what is only queued. Hot pages go stale
	// in a queue, and inside a pause a lost one cannot wait for 200ms.
	slack, timeout := 1500*time.Microsecond, 200*time.Millisecond
	if class == Hot {
		slack, timeout = 500*time.Microsecond, 8*time.Millisecond
	}
	c.control(func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, int(class))
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMin, int(timeout.Microseconds()))

		// BBR would pace the last pages at whatever rate the move had lately, and
		// holds a flow to four packets for 200ms every ten seconds.
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")

		// Cubic fills whatever it is given, so this bounds the queue at a switch.
		// The kernel doubles the figure.
		inFlight := rate.In(roundTrip(fd) + slack)
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, int(max(inFlight, 64*fleet.KiB)))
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
