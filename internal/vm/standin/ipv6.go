package standin

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/checksum"
)

const (
	ipv6Header = 40

	icmp6EchoRequest   = 128
	icmp6EchoReply     = 129
	icmp6Solicitation  = 135
	icmp6Advertisement = 136

	// A solicitation or an advertisement has its target at 8, and then one option that holds a MAC.
	neighborSize = 32
)

// respondIPv6 turns an echo request or a neighbour solicitation into its answer, in
// place, or returns nil. Only another vendor's host sends solicitations here.
func respondIPv6(packet []byte, nic fleet.NIC) []byte {
	if !nic.IP6.IsValid() || len(packet) < ipv6Header+icmpHeader || packet[6] != unix.IPPROTO_ICMPV6 {
		return nil
	}
	end := ipv6Header + int(be.Uint16(packet[4:]))
	if end < ipv6Header+icmpHeader || end > len(packet) {
		return nil
	}
	from, to, message := packet[8:24], packet[24:40], packet[ipv6Header:end]
	isOwn := func(b []byte) bool {
		addr := netip.AddrFrom16([16]byte(b))
		return addr == nic.IP6 || addr == nic.MAC.LinkLocal()
	}
	switch {
	case message[0] == icmp6EchoRequest && isOwn(to):
		message[0] = icmp6EchoReply
	case message[0] == icmp6Solicitation && len(message) == neighborSize && isOwn(message[8:]) && [16]byte(from) != [16]byte{}:
		const solicitedAndOverrides, targetMACOption = 0x60, 2
		message[0] = icmp6Advertisement
		message[4] = solicitedAndOverrides
		message[24] = targetMACOption
		copy(message[26:], nic.MAC[:])
		copy(to, message[8:])
	default:
		return nil
	}
	swap(from, to)
	be.PutUint16(message[2:], 0)
	be.PutUint16(message[2:], checksum.Of(packet[8:ipv6Header], packet[4:6], []byte{0, unix.IPPROTO_ICMPV6}, message))
	return packet[:end]
}
