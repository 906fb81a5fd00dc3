package stream

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/retransmit"
)

// A Class is a DSCP mark, as a TOS byte. Switches that honour the marks let
// tenants pass hot pages, and those pass bulk. Other switches have one queue for all,
// which each channel's window keeps short.
type Class int

const (
	Bulk Class = 0x20 // CS1: a first pass
	Hot  Class = 0x28 // AF11: all later ones, and the last
)

// Tune readies a channel to carry pages of a class at up to the given rate. Call it
// when nothing is in flight, or later packets overtake earlier ones. Only speed
// depends on it, so it ignores options that the kernel refuses.
func (c *Conn) Tune(class Class, rate fleet.Rate) {
	c.window = window{path: rate, slack: bulkSlack, target: bulkQueueTarget}
	timeout := bulkRetransmitTimeout
	if class == Hot {
		c.window = window{path: rate, slack: hotSlack, target: hotQueueTarget}
		timeout = HotRetransmitTimeout
	}
	c.sizedAt = time.Time{}
	c.mark(class)
	c.retransmitAfter(timeout)
}

func (c *Conn) retransmitAfter(timeout time.Duration) {
	c.set(retransmitOption, func(fd int) { _ = retransmit.After(fd, timeout) })
}

func (c *Conn) mark(class Class) {
	c.set(markOption, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, int(class)) })
}

// LimitUnread keeps a receiver that is slower than its link from collecting more than that. Only speed depends on it.
func (c *Conn) LimitUnread(size fleet.Bytes) {
	c.set(receiveBufferOption, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, int(size)) // without CAP_NET_ADMIN, the kernel goes on choosing
	})
}

// outlastCuts leaves it to the link's heartbeats to say when the other host is gone.
// The first option needs Linux 6.15; without it a connection only recovers later.
func (c *Conn) outlastCuts() {
	c.set(patienceOption, func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(longestRetransmitTimeout.Milliseconds()))
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(2*patientTimeout.Milliseconds()))
	})
}

// useCubic sets a socket's congestion control, whatever the host's default is. BBR would
// pace the last pages at whatever rate the move had lately, and holds a flow to four
// packets for 200ms every ten seconds. It must be replaced before connecting, or the
// socket keeps BBR's timer for pacing each packet.
func useCubic(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	})
}

// SetShare tells a channel what part of its path it has been granted. It may be called
// at any time.
func (c *Conn) SetShare(rate fleet.Rate) { c.share.Store(int64(rate)) }

// adjustWindow sizes the send buffer by the latest round trip, and returns that size. It
// returns zero for a connection that has not been tuned.
func (c *Conn) adjustWindow() fleet.Bytes {
	if c.window.path == 0 {
		return 0
	}
	now := time.Now()
	if now.Sub(c.sizedAt) < resizeWindowEvery {
		return c.sendBuffer
	}
	c.sizedAt = now
	info := c.info()
	if info.State == 0 {
		return c.sendBuffer
	}
	base := knownRoundTrips.shortest(c.Peer(), roundTrip{time.Duration(info.Min_rtt) * time.Microsecond, now})
	size := c.window.size(fleet.Rate(c.share.Load()), base, time.Duration(info.Rtt)*time.Microsecond)
	if size == c.sendBuffer {
		return size
	}
	c.set(sendBufferOption, func(fd int) {
		// The kernel doubles the figure. The second option is capped by net.core.wmem_max,
		// which is usually 208KiB, and the first needs CAP_NET_ADMIN.
		if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, int(size/2)) != nil {
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, int(size/2))
		}
	})
	c.sendBuffer = size
	return size
}

// set changes an option of the connection's socket, and of any that replaces it.
func (c *Conn) set(o option, apply func(fd int)) {
	if c.flow != nil {
		c.flow.set(o, apply)
	}
}

func (c *Conn) control(f func(fd int)) {
	if c.flow != nil {
		c.flow.current().control(f)
	}
}
