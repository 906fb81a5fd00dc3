package session

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

var here = evpn.Speaker{ID: netip.MustParseAddr("127.0.0.1"), Ferry: true}

func listen(t *testing.T, keys map[netip.Addr]string) (*net.TCPListener, netip.AddrPort) {
	listener := must.Get(Listen(t.Context(), netip.AddrPortFrom(here.ID, 0), keys))
	t.Cleanup(func() { listener.Close() })
	return listener, listener.Addr().(*net.TCPAddr).AddrPort()
}

func admitAll(*Session) error { return nil }

// pair connects a host to a reflector, inside TLS.
func pair(t *testing.T, admit func(*Session) error) (host, reflector *Session, err error) {
	authority := must.Get(pki.NewAuthority())
	listener, addr := listen(t, nil)
	accepted := make(chan *Session)
	go func() {
		s, _ := Accept(t.Context(), here, must.Get(listener.AcceptTCP()), must.Get(authority.Identity(pki.Reflector, "r")).ServerTLS(), admit)
		accepted <- s
	}()
	tcp := must.Get(net.DialTCP("tcp4", nil, net.TCPAddrFromAddrPort(addr)))
	host, err = Initiate(t.Context(), here, tcp, must.Get(authority.Identity(pki.Host, "h")).ClientTLS(pki.Reflector, ""))
	return host, <-accepted, err
}

func TestARefusedPeerIsToldWhy(t *testing.T) {
	_, _, err := pair(t, func(s *Session) error { return evpn.Rejected("%s is unknown", s.Peer) })
	if !strings.Contains(fmt.Sprint(err), "host h is unknown") {
		t.Errorf("the host was told: %v", err)
	}
}

func TestOfferNeverWaitsAndLosesNothingThatItTook(t *testing.T) {
	host, reflector, err := pair(t, admitAll)
	if err != nil {
		t.Fatal(err)
	}
	var taken uint64
	for full := false; !full; {
		var batch []byte
		for i := range uint64(500) {
			batch = evpn.AppendMark(batch, evpn.Confirm, taken+i)
		}
		if full = !reflector.Offer(batch); !full {
			taken += 500
		}
	}
	if reflector.Delivered() {
		t.Error("all counts as delivered to a peer that has read nothing")
	}
	var next uint64
	err = host.Receive(func(m evpn.Message) error {
		if mark := binary.BigEndian.Uint64(m.Body); mark != next {
			return fmt.Errorf("message %d came in place of %d", mark, next)
		}
		if next++; next == taken {
			return io.EOF
		}
		return nil
	})
	if err != io.EOF || next != taken {
		t.Errorf("after %d of %d: %v", next, taken, err)
	}
}

// stranger opens a plain session with the shortest hold time, and then only
// does what the test does with it.
func stranger(t *testing.T) (net.Conn, *Session) {
	listener, addr := listen(t, nil)
	conn := must.Get(net.Dial("tcp", addr.String()))
	t.Cleanup(func() { conn.Close() })
	must.Get(conn.Write(evpn.AppendKeepalive(must.Get(evpn.AppendOpen(nil, evpn.Speaker{ID: here.ID, Hold: 3 * time.Second})))))
	return conn, must.Get(Accept(t.Context(), here, must.Get(listener.AcceptTCP()), nil, admitAll))
}

func ignore(evpn.Message) error { return nil }

func TestASilentPeerLosesItsSession(t *testing.T) {
	t.Parallel()
	_, s := stranger(t)
	if err := s.Receive(ignore); !errors.Is(err, evpn.ErrSilent) {
		t.Errorf("the session ended with: %v", err)
	}
}

func TestAPeerThatTalksButDoesNotReadLosesItsSession(t *testing.T) {
	t.Parallel()
	conn, s := stranger(t)
	go s.Receive(ignore)
	go func() {
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = conn.Write(evpn.AppendKeepalive(nil))
		}
	}()
	for s.Send(evpn.AppendMark(nil, evpn.Confirm, 0)) == nil {
	}
	if !strings.Contains(s.Err().Error(), "does not read") {
		t.Errorf("the session ended with: %v", s.Err())
	}
}

func TestGarbageEndsASession(t *testing.T) {
	conn, s := stranger(t)
	must.Get(conn.Write([]byte("GET / HTTP/1.1\r\nHost: reflector\r\n\r\n")))
	if err := s.Receive(ignore); !strings.Contains(err.Error(), "not BGP") {
		t.Errorf("the session ended with: %v", err)
	}
}

func TestOnlyTheRightKeyConnects(t *testing.T) {
	t.Parallel()
	_, addr := listen(t, map[netip.Addr]string{here.ID: "right"})
	for key, timeout := range map[string]time.Duration{"": 2 * time.Second, "wrong": 2 * time.Second, "right": time.Minute} {
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
			if key != "" {
				raw.Control(func(fd uintptr) { err = sign(int(fd), here.ID, key) })
			}
			return err
		}}
		dialer.SetMultipathTCP(false)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		conn, err := dialer.DialContext(ctx, "tcp", addr.String())
		cancel()
		if (err == nil) != (key == "right") {
			t.Errorf("with key %q: %v", key, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}

func TestAKnockEndsOnlyTheQuietSessionThatItNames(t *testing.T) {
	t.Parallel()
	host, _, err := pair(t, admitAll)
	if err != nil {
		t.Fatal(err)
	}
	port := uint16(host.wire.LocalAddr().(*net.TCPAddr).Port)
	time.Sleep(5 * KnockEvery)
	host.HandleKnock(Knock{host.Addr, port}) // the session has not caught up yet
	host.EndWhenCut()
	host.HandleKnock(Knock{from: host.Addr})
	host.HandleKnock(Knock{host.Addr, port + 1})
	host.HandleKnock(Knock{host.Addr.Next(), port})
	if host.Err() != nil {
		t.Errorf("another session's knock ended it: %v", host.Err())
	}
	for ; host.Err() == nil; time.Sleep(KnockEvery) {
		host.HandleKnock(Knock{host.Addr, port})
	}
	if host.Err() != errKnocked {
		t.Errorf("the session ended with: %v", host.Err())
	}
}

// Bug 1252.
func TestAKnockEndsASessionThatWaitsOnlyForARepair(t *testing.T) {
	t.Parallel()
	host, _, err := pair(t, admitAll)
	if err != nil {
		t.Fatal(err)
	}
	for host.ExpectRepair(); host.Err() == nil; time.Sleep(KnockEvery) {
		host.HandleKnock(Knock{host.Addr, uint16(host.wire.LocalAddr().(*net.TCPAddr).Port)})
	}
	if host.Err() != errKnocked {
		t.Errorf("the session ended with: %v", host.Err())
	}
}
