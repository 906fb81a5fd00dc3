// Package session keeps one BGP session: it opens it, keeps it alive, and ends
// it when the peer falls silent or stops reading.
//
// A sender can Offer messages without ever waiting for the peer, so one
// goroutine can serve thousands of sessions. Ferry's own nodes speak inside
// mutual TLS; third parties speak plain BGP. What the messages mean, and whether
// to connect again, is left to the caller.
package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/pki"
)

// keepalivesPerHold is the number of keepalives in a hold time (RFC 4271, section 10).
const keepalivesPerHold = 3

// ErrUnreachable is in the error of a Dial that made no TCP connection.
var ErrUnreachable = errors.New("cannot connect")

// A Session is an established BGP session.
type Session struct {
	Addr    netip.Addr   // the peer's
	Peer    pki.Peer     // what its certificate says; zero without TLS
	Speaker evpn.Speaker // what its OPEN says

	wire *wire
	conn net.Conn // the wire, or TLS over it
	hold time.Duration

	bypass bypass

	ctx context.Context
	end context.CancelCauseFunc

	sending      sync.Mutex  // held until the kernel has taken the last byte
	heard, spoke atomic.Bool // in this keepalive interval
	endsWhenCut  atomic.Bool
	obeysKnocks  atomic.Bool
	hurried      atomic.Bool // in this keepalive interval

	// Only the receiving goroutine uses these. unread is a part of buffer.
	buffer, unread []byte
}

// Initiate is Dial on a connection that the caller has made, under a timeout of
// its own choosing.
func Initiate(ctx context.Context, local evpn.Speaker, tcp *net.TCPConn, secure *tls.Config) (*Session, error) {
	s, err := newSession(ctx, tcp)
	if err != nil {
		return nil, err
	}
	if secure != nil {
		s.wire.setUserTimeout(unacknowledgedTimeout)
		defer s.wire.setUserTimeout(0) // until EndWhenCut
		s.conn = tls.Client(s.wire, withLargeRecords(secure))
	}
	return s.establish(local, s.exchangeOpens, func(*Session) error { return nil })
}

// Accept opens a session on a connection that a peer made, inside TLS unless
// secure is nil. Before any BGP is spoken, admit may turn the peer away. Without TLS,
// the local speaker takes the peer's AS.
func Accept(ctx context.Context, local evpn.Speaker, tcp *net.TCPConn, secure *tls.Config, admit func(*Session) error) (*Session, error) {
	s, err := newSession(ctx, tcp)
	if err != nil {
		return nil, err
	}
	if secure == nil {
		return s.establish(local, s.answerOpen, admit)
	}
	s.conn = tls.Server(s.wire, withLargeRecords(secure))
	return s.establish(local, s.exchangeOpens, admit)
}

// withLargeRecords keeps TLS from cutting the first writes of a session into small records.
func withLargeRecords(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	return config
}

func newSession(ctx context.Context, tcp *net.TCPConn) (*Session, error) {
	w, err := newWire(tcp)
	if err != nil {
		return nil, errors.Join(err, tcp.Close())
	}
	s := &Session{wire: w, conn: w, buffer: make([]byte, evpn.MaxSize)}
	s.Addr = tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	s.ctx, s.end = context.WithCancelCause(ctx)
	context.AfterFunc(s.ctx, s.hangUp)
	return s, nil
}

func (s *Session) establish(local evpn.Speaker, open func(evpn.Speaker) error, admit func(*Session) error) (*Session, error) {
	s.hold = cmp.Or(local.Hold, Hold)
	late := time.AfterFunc(s.hold, func() { s.End(evpn.ErrSilent) })
	defer late.Stop()
	err := s.handshake()
	if err == nil {
		err = admit(s)
	}
	if err == nil {
		local.Hold = s.hold
		err = open(local)
	}
	if err == nil {
		err = s.confirmOpen()
	}
	if err != nil {
		return nil, s.End(err)
	}
	s.keepAlive(0)
	return s, nil
}

func (s *Session) handshake() error {
	if secure, ok := s.conn.(*tls.Conn); ok {
		if err := secure.Handshake(); err != nil {
			return err
		}
		s.Peer = pki.PeerOf(secure.ConnectionState())
	}
	s.wire.gather()
	return nil
}

// exchangeOpens goes through the state OpenSent.
func (s *Session) exchangeOpens(local evpn.Speaker) error {
	if err := s.sendOpen(local); err != nil {
		return err
	}
	return s.readOpen()
}

// answerOpen lets the peer speak first, as with DelayOpen (RFC 4271, section 8.1.1), and joins its AS.
func (s *Session) answerOpen(local evpn.Speaker) error {
	if err := s.readOpen(); err != nil {
		return err
	}
	local.AS = s.Speaker.AS
	return s.sendOpen(local)
}

func (s *Session) sendOpen(local evpn.Speaker) error {
	open, err := evpn.AppendOpen(nil, local)
	if err != nil {
		return err
	}
	return s.Send(open)
}

func (s *Session) readOpen() error {
	body, err := s.await(evpn.Open)
	if err == nil {
		s.Speaker, err = evpn.DecodeOpen(body)
	}
	return err
}

// confirmOpen goes through the state OpenConfirm.
func (s *Session) confirmOpen() error {
	s.hold = min(s.hold, s.Speaker.Hold)
	if err := s.Send(evpn.AppendKeepalive(nil)); err != nil {
		return err
	}
	_, err := s.await(evpn.Keepalive)
	return err
}

func (s *Session) await(answer evpn.Type) ([]byte, error) {
	m, err := s.next()
	if err == nil && m.Type != answer {
		err = evpn.ErrOutOfTurn
	}
	return m.Body, err
}

// keepAlive sends a keepalive, unless something else was sent, and sets up the next.
// It counts silent intervals instead of reading a clock, so a process that was itself
// frozen blames no peer.
func (s *Session) keepAlive(silent int) {
	time.AfterFunc(s.hold/keepalivesPerHold, func() {
		silent++
		if s.heard.Swap(false) {
			silent = 0
		}
		if silent == keepalivesPerHold {
			s.End(evpn.ErrSilent)
		}
		if s.ctx.Err() == nil {
			s.relax()
			if !s.spoke.Load() {
				s.Offer(evpn.AppendKeepalive(nil))
			}
			s.spoke.Store(false)
			s.keepAlive(silent)
		}
	})
}

// Receive gives handle every message until the session ends, and returns why it
// did. An error from handle ends it. A message's body is valid only during the call.
func (s *Session) Receive(handle func(evpn.Message) error) error {
	for {
		m, err := s.next()
		if err == nil && m.Type != evpn.Keepalive {
			err = handle(m)
		}
		if err != nil {
			return s.End(err)
		}
	}
}

// More reports whether Receive has another whole message of type t in hand. Only
// Receive's handler may call it.
func (s *Session) More(t evpn.Type) bool {
	m, size, _ := evpn.Next(s.unread)
	return size > 0 && m.Type == t
}

func (s *Session) next() (evpn.Message, error) {
	for {
		m, size, err := evpn.Next(s.unread)
		switch {
		case err != nil:
			return m, err
		case m.Type == evpn.Notification:
			return m, evpn.DecodeNotification(m.Body)
		case size > 0:
			s.unread = s.unread[size:]
			return m, nil
		}
		kept := copy(s.buffer, s.unread)
		n, err := s.conn.Read(s.buffer[kept:])
		if n == 0 && err != nil {
			return m, err
		}
		s.unread = s.buffer[:kept+n]
		s.heard.Store(true)
	}
}

// Send sends whole messages, waiting for the peer to make room. If that takes
// the hold time, it ends the session (RFC 9687).
func (s *Session) Send(messages []byte) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	if s.start(messages) {
		return s.Err()
	}
	return s.finish()
}

// Offer sends whole messages without waiting, or reports false if earlier ones
// are still waiting for room. It keeps a copy of what the kernel will not take yet.
func (s *Session) Offer(messages []byte) bool {
	if !s.sending.TryLock() {
		return false
	}
	if s.start(messages) {
		s.sending.Unlock()
		return true
	}
	go func() {
		defer s.sending.Unlock()
		_ = s.finish() // a failure ends the session
	}()
	return true
}

// start reports whether there is nothing left for finish to do.
func (s *Session) start(messages []byte) bool {
	if len(messages) > 0 {
		s.spoke.Store(true)
	}
	if _, err := s.conn.Write(messages); err != nil {
		s.End(err)
		return true
	}
	return s.wire.tryFlush()
}

func (s *Session) finish() error {
	if err := s.wire.flush(s.hold); err != nil {
		return s.End(fmt.Errorf("the peer does not read: %w", err))
	}
	return nil
}

// Delivered reports whether the peer's kernel has acknowledged all that was sent.
func (s *Session) Delivered() bool {
	if !s.sending.TryLock() {
		return false
	}
	defer s.sending.Unlock()
	return s.wire.delivered() && s.Err() == nil
}

// WaitedForReader is how long in all the session's bytes have waited because the peer
// had not read earlier ones, and not because of the network.
func (s *Session) WaitedForReader() time.Duration {
	return time.Duration(s.wire.info().Rwnd_limited) * time.Microsecond
}

// End ends the session, if it has not ended, and returns why it did. It does not wait.
func (s *Session) End(cause error) error {
	s.end(cause)
	return s.Err()
}

// EndIfRevoked waits, and ends the session if id comes to distrust its peer.
func (s *Session) EndIfRevoked(id *pki.Identity) {
	if secure, ok := s.conn.(*tls.Conn); ok {
		if err := id.AwaitRevocation(s.ctx, secure.ConnectionState()); err != nil {
			s.End(evpn.Rejected("%v", err))
		}
	}
}

// Done is closed when the session ends.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err says why the session ended, or is nil.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// hangUp tells the peer why, if that can be done at once, and closes the connection.
func (s *Session) hangUp() {
	closing := time.AfterFunc(notificationTimeout, func() { s.wire.Close() })
	defer closing.Stop()
	defer s.wire.Close()
	if s.wire.gathering() {
		s.sending.Lock()
		defer s.sending.Unlock()
		s.start(evpn.AppendNotification(nil, s.Err()))
	}
}
