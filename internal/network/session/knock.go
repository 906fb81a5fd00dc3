package session

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"
)

// KnockEvery is how often to call KnockIfCut.
const KnockEvery = 100 * time.Millisecond

var errKnocked = errors.New("the peer could not get through, and asks for a new session")

// A Knock is a datagram by which the accepting end of a session says that its
// bytes are not getting through.
//
// During a cut TCP tries ever more seldom, down to once a second, and the end that
// has nothing to send does not even know. The first knock to arrive shows that the
// cut has healed, and a new session then catches up in milliseconds. A forged one
// can cause no more than that.
type Knock struct {
	from netip.Addr
	port uint16 // of the dialing end, so that a late knock spares the new session
}

// KnockIfCut knocks at the peer's port, if TCP has begun to back off.
func (s *Session) KnockIfCut(via *net.UDPConn, port uint16) {
	if tcp := s.wire.info(); tcp.Retransmits >= 2 && time.Duration(tcp.Rto)*time.Microsecond >= 2*KnockEvery {
		theirs := uint16(s.wire.RemoteAddr().(*net.TCPAddr).Port)
		via.WriteToUDPAddrPort(binary.BigEndian.AppendUint16(nil, theirs), netip.AddrPortFrom(s.Addr, port))
	}
}

// HearKnocks passes on the knocks at addr until ctx ends.
func HearKnocks(ctx context.Context, addr netip.AddrPort, hear func(Knock)) error {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for port := make([]byte, 2); ; {
		n, from, err := conn.ReadFromUDPAddrPort(port)
		if err != nil {
			return err
		}
		if n == len(port) {
			hear(Knock{from.Addr().Unmap(), binary.BigEndian.Uint16(port)})
		}
	}
}

// Answer ends the session if the knock is about it, and it is indeed quiet. A
// long queue also makes TCP back off, but then the bytes arrive before the knock.
func (s *Session) Answer(k Knock) {
	const quiet = 4 * KnockEvery
	if k == (Knock{s.Addr, uint16(s.wire.LocalAddr().(*net.TCPAddr).Port)}) && time.Duration(s.wire.info().Last_data_recv)*time.Millisecond >= quiet {
		s.End(errKnocked)
	}
}
