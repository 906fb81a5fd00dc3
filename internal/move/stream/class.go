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

// Tune readies a channel to carry pages of a class at up to the given rate. Call it
// when nothing is in flight, or later packets overtake earlier ones. Only speed
// depends on it, so it ignores options that the kernel refuses: the retransmission
// timeout needs Linux 6.15.
func (c *Conn) Tune(class Class, rate fleet.Rate) {
	slack, timeout := bulkSlack, bulkRetransmitTimeout
	if class == Hot {
		slack, timeout = hotSlack, hotRetransmitTimeout
	}
	c.control(func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, int(class))
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds()))

		// BBR would pace the last pages at whatever rate the move had lately, and
		// holds a flow to four packets for 200ms every ten seconds.
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")

		// Cubic fills whatever it is given, so this bounds the queue at a switch.
		// The kernel doubles the figure.
		inFlight := rate.In(roundTrip(fd) + slack)
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, int(max(inFlight, minSendBuffer)))
	})
}

// outlastCuts leaves it to the link's heartbeats to say when the other host is gone.
// The first option needs Linux 6.15; without it a connection only recovers later.
func (c *Conn) outlastCuts() {
	c.control(func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(longestRetransmitTimeout.Milliseconds()))
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(2*patientTimeout.Milliseconds()))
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
	socket, ok := c.socket.Conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}
