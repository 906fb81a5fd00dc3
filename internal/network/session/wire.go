package session

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/dscp"
	"github.com/tallowmere/ferry/internal/network/retransmit"
)

// A wire is a TCP connection whose writes, once gather is called, only collect
// in memory until they are flushed. TLS cannot resume a write that stopped half
// way, so this is what lets it be used without waiting.
type wire struct {
	*net.TCPConn
	raw syscall.RawConn

	mu         sync.Mutex
	gathers    bool
	awaitsAcks bool    // see Session.AwaitAcknowledgements
	pending    *[]byte // from the pool; nil when there is nothing
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func newWire(tcp *net.TCPConn) (*wire, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	// Only speed depends on these options. Linux before 6.15 refuses the second.
	raw.Control(func(fd uintptr) {
		_ = retransmit.After(int(fd), minRetransmitTimeout)
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmitTimeout.Milliseconds()))
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)

		// BBR would pace a burst by what it has measured of a trickle.
		unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	})
	return &wire{TCPConn: tcp, raw: raw}, tcp.SetWriteBuffer(sendBuffer)
}

func (w *wire) gather() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gathers = true
}

func (w *wire) gathering() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.gathers
}

func (w *wire) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.gathers {
		return w.TCPConn.Write(b)
	}
	if w.pending == nil {
		w.pending = buffers.Get().(*[]byte)
	}
	*w.pending = append(*w.pending, b...)
	return len(b), nil
}

// tryFlush hands the kernel what it will take now, and reports whether that was
// everything. If the connection is broken it was not, and flush will say so.
func (w *wire) tryFlush() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pending == nil {
		return true
	}
	_ = w.raw.Write(func(fd uintptr) bool { // on failure, all is still pending
		if n, err := unix.Write(int(fd), *w.pending); err == nil {
			*w.pending = (*w.pending)[:copy(*w.pending, (*w.pending)[n:])]
		}
		if !w.awaitsAcks {
			// Having just answered, TCP would delay its next acknowledgement, which the peer may await.
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
		}
		return true
	})
	if len(*w.pending) > 0 {
		return false
	}
	buffers.Put(w.pending)
	w.pending = nil
	return true
}

func (w *wire) flush(timeout time.Duration) error {
	w.mu.Lock()
	pending := w.pending
	w.pending = nil
	w.mu.Unlock()

	w.SetWriteDeadline(time.Now().Add(timeout))
	defer w.SetWriteDeadline(time.Time{})
	_, err := w.TCPConn.Write(*pending)
	*pending = (*pending)[:0]
	buffers.Put(pending)
	return err
}

// AwaitAcknowledgements has small writes wait, and join, until the one before has been
// acknowledged. That is Nagle's algorithm. However slow the way back is, it then
// has only one acknowledgement from this peer to carry.
func (s *Session) AwaitAcknowledgements() {
	s.wire.mu.Lock()
	defer s.wire.mu.Unlock()
	s.wire.awaitsAcks = s.wire.SetNoDelay(false) == nil
}

// setUserTimeout ends the connection once an acknowledgement is so much later than usual. Zero means never.
func (w *wire) setUserTimeout(d time.Duration) {
	if d > 0 {
		d += 2 * time.Duration(w.info().Rtt) * time.Microsecond
	}
	w.raw.Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds()))
	})
}

// info is all zeros once the connection is closed.
func (w *wire) info() (info unix.TCPInfo) {
	w.raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

func (w *wire) delivered() (all bool) {
	w.raw.Control(func(fd uintptr) {
		unacknowledged, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		all = err == nil && unacknowledged == 0
	})
	return all
}

// Listen opens a port for sessions. The kernel takes segments from an address in
// keys only if they are signed with its key (TCP-MD5, RFC 2385). It takes those
// of any other address unsigned, so the caller must turn them away.
func Listen(ctx context.Context, addr netip.AddrPort, keys map[netip.Addr]string) (*net.TCPListener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	config.Control = func(network, address string, raw syscall.RawConn) (err error) {
		return errors.Join(dscp.Mark(network, address, raw), raw.Control(func(fd uintptr) {
			for peer, key := range keys {
				err = errors.Join(err, sign(int(fd), peer, key))
			}
		}), err)
	}
	listener, err := config.Listen(ctx, "tcp4", addr.String())
	if err != nil {
		return nil, fmt.Errorf("listen for BGP: %w", err)
	}
	return listener.(*net.TCPListener), nil
}

// sign makes a socket use TCP-MD5 with one peer.
func sign(fd int, peer netip.Addr, key string) error {
	if !peer.Is4() || key == "" || len(key) > unix.TCP_MD5SIG_MAXKEYLEN {
		return fmt.Errorf("peer %s needs an IPv4 address, and a key of 1 to %d bytes", peer, unix.TCP_MD5SIG_MAXKEYLEN)
	}
	signature := unix.TCPMD5Sig{Keylen: uint16(len(key))}
	signature.Addr.Family = unix.AF_INET
	copy(signature.Addr.Data[2:], peer.AsSlice()) // after the port
	copy(signature.Key[:], key)
	if err := unix.SetsockoptTCPMD5Sig(fd, unix.IPPROTO_TCP, unix.TCP_MD5SIG, &signature); err != nil {
		return fmt.Errorf("set the TCP-MD5 key of %s: %w (the kernel needs CONFIG_TCP_MD5SIG)", peer, err)
	}
	return nil
}
