package door

import (
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// This file relays one client's connection.

// A session is a client's connection, and the door's own to the daemon for it.
type session struct {
	*door
	client, daemon *link
	peer           peer
	started        string // when the peer did

	isOpen  atomic.Bool   // the daemon has admitted the client
	slots   chan struct{} // one for each guarded call
	waiting sync.Map      // a channel for the reply to each of those, by serial
	hungUp  chan struct{} // closed once the daemon has
	holder  *os.Process   // see tie.go
}

func (d *door) relay(conn *net.UnixConn) {
	defer conn.Close()
	s := &session{door: d, client: &link{UnixConn: conn}, slots: make(chan struct{}, guardedAtOnce), hungUp: make(chan struct{})}
	call, err := s.connect()
	if err != nil {
		return // which the client sees, as it would if libvirt were down
	}
	defer s.hangUp()
	if call, err = s.authenticate(call); err != nil {
		return
	}
	go s.passReplies()
	isFerrys := s.peer.isFerrys() // a keeper of the last release knows no other socket
	for ; err == nil; call, err = s.client.read() {
		if s.isOpen.Load() && call.isCall() && !isFerrys && s.takeIfGuarded(call) {
			continue
		}
		if s.daemon.write(call) != nil {
			break
		}
	}
	// The daemon finishes a call whose client has left, and the door should know when.
	awaitWhile(lastReplyTimeout, func() bool { return len(s.slots) > 0 })
}

// connect waits for the client's first call before it dials, since that may start the daemon.
func (s *session) connect() (first *frame, err error) {
	if s.peer, err = peerOf(s.client.UnixConn); err != nil {
		return nil, err
	}
	s.started = s.peer.startTime()
	_ = s.client.SetReadDeadline(time.Now().Add(firstCallTimeout)) // it is open
	if first, err = s.client.read(); err != nil {
		return nil, err
	}
	_ = s.client.SetReadDeadline(time.Time{})
	conn, err := dialAs(s.peer, s.files.Inner())
	if s.daemon = (&link{UnixConn: conn}); err != nil {
		first.closeFiles()
	}
	return first, err
}

func (s *session) hangUp() {
	s.daemon.Close()
	s.untie()
}

// takeIfGuarded reports whether a call is one that guard sees to. That happens beside the client's
// other calls, which must not wait for it.
func (s *session) takeIfGuarded(call *frame) bool {
	if tiesDomainToClient(call) && s.holder == nil {
		if err := s.tie(); err != nil {
			slog.Warn("a domain will end if the door dies", "error", err)
		}
	}
	guard := s.holdWhileInactive(call, s.guardFor(call))
	if guard == nil {
		return false
	}
	s.slots <- struct{}{}
	go func() {
		defer func() { <-s.slots }()
		defer call.closeFiles()
		if answer := guard(func() *frame { return s.forward(call) }); answer != nil {
			_ = s.client.write(answer) // the client may have left
		}
	}()
	return true
}

// forward returns the daemon's reply to a call, or nil if the connection ends first.
func (s *session) forward(call *frame) *frame {
	reply := make(chan *frame, 1)
	s.waiting.Store(call.Serial, reply)
	if s.daemon.write(call) != nil {
		return nil
	}
	select {
	case answer := <-reply:
		return answer
	case <-s.hungUp:
	}
	if len(reply) > 0 {
		return <-reply
	}
	return nil
}

// passReplies relays all that the daemon says, until it hangs up.
func (s *session) passReplies() {
	for f, err := s.daemon.read(); err == nil; f, err = s.daemon.read() {
		if f.isReply() {
			if f.is(connectOpen) && f.Status == statusOK {
				s.isOpen.Store(true)
			}
			if reply, isGuarded := s.waiting.LoadAndDelete(f.Serial); isGuarded {
				reply.(chan *frame) <- f
				continue
			}
		}
		_ = s.client.write(f) // if the client has left, a guarded call may still need its reply
	}
	close(s.hungUp)
	awaitWhile(lastReplyTimeout, func() bool { return len(s.slots) > 0 })
	s.client.Close()
}

// awaitWhile returns false if the condition still holds after the limit.
func awaitWhile(limit time.Duration, holds func() bool) bool {
	for until := time.Now().Add(limit); holds(); time.Sleep(pollInterval) {
		if time.Now().After(until) {
			return false
		}
	}
	return true
}
