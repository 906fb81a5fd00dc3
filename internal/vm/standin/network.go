package standin

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/checksum"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

const (
	ethernetHeader = 14
	arpSize        = 28
	ipHeader       = 20
	icmpHeader     = 8
	udpHeader      = 8

	icmpEchoReply   = 0
	icmpEchoRequest = 8
)

var (
	be = binary.BigEndian

	// How a request for the Ethernet address of an IPv4 address begins (RFC 826).
	arpRequest = []byte{0, 1, 8, 0, 6, 4, 0, 1}
)

// respond is the guest's whole network stack. It turns a frame into its answer,
// in place, or returns nil. Since it only ever answers, it needs no neighbour
// table, and has no state for a move to carry.
func respond(frame []byte, nic fleet.NIC, serve func(message []byte) bool) []byte {
	if len(frame) < ethernetHeader {
		return nil
	}
	var answered bool
	switch packet := frame[ethernetHeader:]; be.Uint16(frame[12:]) {
	case unix.ETH_P_ARP:
		answered = respondARP(packet, nic)
	case unix.ETH_P_IP:
		answered = fleet.MAC(frame) == nic.MAC && respondIP(packet, nic.IP.As4(), serve)
	case unix.ETH_P_IPV6:
		packet = respondIPv6(packet, nic)
		answered = packet != nil
		frame = frame[:ethernetHeader+len(packet)]
	}
	if !answered {
		return nil
	}
	copy(frame, frame[6:12])
	copy(frame[6:], nic.MAC[:])
	return frame
}

func respondARP(packet []byte, nic fleet.NIC) bool {
	if len(packet) < arpSize || !bytes.HasPrefix(packet, arpRequest) || [4]byte(packet[24:]) != nic.IP.As4() {
		return false
	}
	packet[7] = 2 // a reply
	sender, target := packet[8:18], packet[18:28]
	copy(target, nic.MAC[:])
	swap(sender, target)
	return true
}

func respondIP(packet []byte, self [4]byte, serve func([]byte) bool) bool {
	if len(packet) < ipHeader || packet[0]>>4 != 4 || [4]byte(packet[16:]) != self {
		return false
	}
	start, end := int(packet[0]&0xf)*4, int(be.Uint16(packet[2:]))
	fragment := be.Uint16(packet[6:])&0x3fff != 0
	if start < ipHeader || start > end || end > len(packet) || fragment {
		return false
	}
	swap(packet[12:16], packet[16:20]) // which leaves the checksum as it was
	switch packet[9] {
	case unix.IPPROTO_ICMP:
		return respondICMP(packet[start:end])
	case unix.IPPROTO_UDP:
		return respondUDP(packet[start:end], serve)
	}
	return false
}

func respondICMP(message []byte) bool {
	if len(message) < icmpHeader || message[0] != icmpEchoRequest {
		return false
	}
	message[0] = icmpEchoReply
	be.PutUint16(message[2:], 0)
	be.PutUint16(message[2:], checksum.Of(message))
	return true
}

func respondUDP(datagram []byte, serve func([]byte) bool) bool {
	if len(datagram) < udpHeader || be.Uint16(datagram[2:]) != service.Port {
		return false
	}
	swap(datagram[0:2], datagram[2:4])
	be.PutUint16(datagram[6:], 0) // no checksum, as IPv4 allows
	return serve(datagram[udpHeader:])
}

func swap(a, b []byte) {
	for i := range a {
		a[i], b[i] = b[i], a[i]
	}
}
