package session

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/tallowmere/ferry/internal/network/evpn"
)

var errBackingOff = errors.New("the session's packets are not getting through, and a route is waiting")

var errKnocked = errors.New("the peer's packets were not getting through, so it asked for a new session")

// A Knock is a UDP datagram with which a reflector prompts an endpoint to reconnect
// at once. The reflector sends knocks while the session's bytes are not getting through.
//
// During a network partition TCP retransmits ever more seldom, down to once a second,
// and the end that has nothing to send does not even notice. The first knock to arrive
// shows that the partition has healed, and a new session then catches up in
// milliseconds. A forged knock can cause no more than such a new session.
type Knock struct {
	from netip.Addr
	port uint16 // of the dialing end, so that a late knock spares the new session; zero from Announce
}

// SeemsCut reports whether TCP has begun to back off.
func (s *Session) SeemsCut() bool { return s.wire.isBackingOff() }

// Knock knocks at the peer's port.
func (s *Session) Knock(via *net.UDPConn, port uint16) {
	tcp := s.wire.info()
	theirs := uint16(s.wire.RemoteAddr().(*net.TCPAddr).Port)
	sendKnock(via, netip.AddrPortFrom(s.Addr, port), theirs, s.bypass.tally(tcp.Bytes_sent-tcp.Bytes_retrans))
}

// Announce knocks to say that the accepting end has just started. If its machine
// lost power, the peer still takes the old session for sound, and would not find
// out until its next keepalive.
func Announce(via *net.UDPConn, to netip.AddrPort) { sendKnock(via, to, 0, 0) }

// sendKnock ignores failures, which are usual during a partition. Without the knock,
// the session only recovers later.
func sendKnock(via *net.UDPConn, to netip.AddrPort, sessionPort, tally uint16) {
	_, _ = via.WriteToUDPAddrPort(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, sessionPort), tally), to)
}

// HearDatagrams passes on the datagrams at addr until ctx ends. Each is valid only during the call.
func HearDatagrams(ctx context.Context, addr netip.AddrPort, hear func(from netip.Addr, datagram []byte)) error {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for buffer := make([]byte, evpn.MaxSize+bypassOverhead); ; {
		n, from, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return err
		}
		hear(from.Addr().Unmap(), buffer[:n])
	}
}

// HandleDatagram obeys a knock, or returns the messages that have bypassed TCP.
func (s *Session) HandleDatagram(from netip.Addr, datagram []byte) (messages []byte) {
	if from != s.Addr || len(datagram) < 2 {
		return nil
	}
	port, rest := binary.BigEndian.Uint16(datagram), datagram[2:]
	if port == bypassPort {
		return s.openBypass(rest)
	}
	// If nothing was missed, it is only the acknowledgements that are late, and a new session would be as slow.
	missedNothing := port != 0 && len(rest) >= 2 && binary.BigEndian.Uint16(rest) == s.bypass.tally(s.wire.info().Bytes_received)
	if !missedNothing {
		s.HandleKnock(Knock{from, port})
	}
	return nil
}

// ExpectRepair is for a new session whose table lacks little. Until EndWhenCut, it is given up as readily
// as its handshake was, since a host that flaps is often cut off again before it has caught up.
func (s *Session) ExpectRepair() {
	s.obeysKnocks.Store(true)
	s.setPatience(unacknowledgedTimeout)
}

// EndWhenCut makes a session with one of Ferry's reflectors end soon after its packets
// stop getting through, and not only after the hold time. Call it once the session has
// caught up. Until then the link may be full of tables, and a new session would only add to that.
func (s *Session) EndWhenCut() {
	s.endsWhenCut.Store(true)
	s.obeysKnocks.Store(true)
	s.setPatience(idleUnacknowledgedTimeout)
}

// Hurry precedes messages that must not wait for TCP to find that a partition has healed. It
// ends a session that has been cut off already, and has any other end sooner, for a few seconds.
func (s *Session) Hurry() {
	if !s.endsWhenCut.Load() {
		return
	}
	s.hurried.Store(true)
	s.setPatience(unacknowledgedTimeout)
	if _, secure := s.conn.(*tls.Conn); secure && s.wire.isBackingOff() {
		s.End(errBackingOff)
	}
}

// relax undoes Hurry, once a whole keepalive interval has passed without another.
func (s *Session) relax() {
	if s.endsWhenCut.Load() && !s.hurried.Swap(false) {
		s.setPatience(idleUnacknowledgedTimeout)
	}
}

func (s *Session) setPatience(d time.Duration) {
	if _, secure := s.conn.(*tls.Conn); secure {
		s.wire.setUserTimeout(d)
	}
}

func (w *wire) isBackingOff() bool {
	tcp := w.info()
	return tcp.Retransmits >= retransmitsBeforeKnock && time.Duration(tcp.Rto)*time.Microsecond >= backoffBeforeKnock
}

// HandleKnock ends the session if the knock is about it and nothing has arrived lately,
// but not before ExpectRepair or EndWhenCut.
// A long queue also makes TCP back off, but then the bytes arrive before the knock.
func (s *Session) HandleKnock(k Knock) {
	if k == (Knock{from: s.Addr}) {
		s.Offer(evpn.AppendKeepalive(nil)) // a kernel that has forgotten the session resets it
	}
	if s.obeysKnocks.Load() && k == (Knock{s.Addr, uint16(s.wire.LocalAddr().(*net.TCPAddr).Port)}) && time.Duration(s.wire.info().Last_data_recv)*time.Millisecond >= quietBeforeReconnect {
		s.End(errKnocked)
	}
}
