package session

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
)

// A bypass carries messages past a TCP connection that is waiting for an acknowledgement.
//
// However free the way to a peer is, TCP sends little more until it has heard back, so a queue on the
// way back would hold up every route. A datagram needs no answer. It is sealed with a key of the
// session's, and it may be lost: TCP still brings the same messages later.
//
// Only the accepting end sends. A datagram is bypassPort, a nonce that numbers it, and the sealed messages.
type bypass struct {
	mu     sync.Mutex
	seal   cipher.AEAD // nil until it is first needed
	count  uint64      // of the datagrams sent, or of those received
	latest uint64      // the number of the last one received

	held  bool   // at the last call of IsHeldUp
	acked uint64 // how many bytes had been acknowledged then
}

const (
	// No session has bypassPort, which tells these datagrams from knocks.
	bypassPort = 1
	nonceSize  = 12

	bypassOverhead = 2 + nonceSize + 16 // with the seal
)

// IsHeldUp reports whether bytes wait in the kernel, as they did at the last call, with nothing acknowledged since.
// If not, clear says that all the bytes so far have left.
func (s *Session) IsHeldUp() (heldUp, clear bool) {
	tcp, b := s.wire.info(), &s.bypass
	b.mu.Lock()
	defer b.mu.Unlock()
	heldUp = b.held && tcp.Notsent_bytes > 0 && tcp.Bytes_acked == b.acked
	b.held, b.acked = tcp.Notsent_bytes > 0, tcp.Bytes_acked
	return heldUp, !b.held
}

// Bypass sends whole messages to the peer's port in one datagram. They must be harmless out of order, and twice.
func (s *Session) Bypass(via *net.UDPConn, port uint16, messages []byte) {
	b := &s.bypass
	b.mu.Lock()
	defer b.mu.Unlock()
	if !s.makeSeal() {
		return
	}
	b.count++
	nonce := binary.BigEndian.AppendUint64(make([]byte, nonceSize-8), b.count)
	datagram := append(binary.BigEndian.AppendUint16(nil, bypassPort), nonce...)
	_, _ = via.WriteToUDPAddrPort(b.seal.Seal(datagram, nonce, messages, nil), netip.AddrPortFrom(s.Addr, port)) // as in sendKnock
}

// openBypass returns nothing for a datagram that is forged, repeated or of another session.
func (s *Session) openBypass(sealed []byte) (messages []byte) {
	b := &s.bypass
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(sealed) < nonceSize || s.Err() != nil || !s.makeSeal() {
		return nil
	}
	number := binary.BigEndian.Uint64(sealed[nonceSize-8:])
	messages, err := b.seal.Open(nil, sealed[:nonceSize], sealed[nonceSize:], nil)
	if err != nil || number <= b.latest {
		return nil
	}
	b.latest = number
	b.count++
	return messages
}

// makeSeal reports false for a session without TLS. The caller holds the bypass's lock.
func (s *Session) makeSeal() bool {
	if secure, ok := s.conn.(*tls.Conn); ok && s.bypass.seal == nil {
		state := secure.ConnectionState()
		if key, err := state.ExportKeyingMaterial("EXPORTER-ferry-bypass", nil, 32); err == nil {
			block, _ := aes.NewCipher(key) // neither fails for a key of this size
			s.bypass.seal, _ = cipher.NewGCM(block)
		}
	}
	return s.bypass.seal != nil
}

// tally sums up so many bytes and the datagrams. If the receiver's is the sender's, it has missed nothing.
func (b *bypass) tally(bytes uint64) uint16 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return uint16(bytes + b.count)
}
