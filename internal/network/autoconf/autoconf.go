// Package autoconf tells a guest its addresses and its network: by DHCP, by DHCPv6,
// and by router advertisements.
//
// Every answer follows from the guest's NIC alone. There is no lease to remember, so
// each host is the same server, and a guest renews wherever it runs, whatever else is down.
// No frame makes the package panic. It does no I/O, and leaves the limits on how
// often a guest may ask to package forwarder.
package autoconf

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/checksum"
)

const (
	ethernetHeader = 14
	ipv4Header     = 20
	ipv6Header     = 40
	udpHeader      = 8

	etherTypeIPv4 = 0x0800
	etherTypeIPv6 = 0x86dd

	protocolUDP    = 17
	protocolICMPv6 = 58

	routerSolicitation = 133
)

var (
	be = binary.BigEndian

	// defaultRouter sends all that a guest hears over IPv6. The forwarder answers
	// solicitations for it with the MAC of the network's gateway.
	defaultRouter = netip.MustParseAddr("fe80::1")
)

// Answer returns the frame that answers a guest's frame, or nil if none is due.
func Answer(nic fleet.NIC, frame []byte) []byte {
	defer func() { _ = recover() }() // a bug in a library's parser must not let a guest end the agent
	return answer(nic, frame)
}

func answer(nic fleet.NIC, frame []byte) []byte {
	if len(frame) < ethernetHeader+ipv6Header { // no request over IPv4 is shorter either
		return nil
	}
	packet := frame[ethernetHeader:]
	switch etherType := be.Uint16(frame[ethernetHeader-2:]); {
	case etherType == etherTypeIPv4:
		headerSize := int(packet[0]&0xf) * 4
		return answerDHCP(nic, udpPayload(packet, headerSize, dhcpv4.ServerPort))
	case etherType != etherTypeIPv6 || !nic.IP6.IsValid():
		return nil
	case packet[6] == protocolUDP:
		client := netip.AddrFrom16([16]byte(packet[8:]))
		return answerDHCP6(nic, client, udpPayload(packet, ipv6Header, dhcpv6.DefaultServerPort))
	case packet[6] == protocolICMPv6 && len(packet) > ipv6Header && packet[ipv6Header] == routerSolicitation:
		return RouterAdvertisement(nic)
	}
	return nil
}

// udpPayload returns what the datagram after the IP header holds, if it is whole and is for port.
// Its checksum is not read: a guest may have left that to its NIC.
func udpPayload(packet []byte, headerSize int, port uint16) []byte {
	if len(packet) < headerSize+udpHeader {
		return nil
	}
	datagram := packet[headerSize:]
	size := int(be.Uint16(datagram[4:]))
	if be.Uint16(datagram[2:]) != port || size < udpHeader || size > len(datagram) {
		return nil
	}
	return datagram[udpHeader:size]
}

func udpFrame(guest fleet.MAC, from, to netip.AddrPort, payload []byte) []byte {
	datagram := make([]byte, udpHeader, udpHeader+len(payload))
	be.PutUint16(datagram, from.Port())
	be.PutUint16(datagram[2:], to.Port())
	be.PutUint16(datagram[4:], uint16(udpHeader+len(payload)))
	datagram = append(datagram, payload...)
	sum := checksum.Of(from.Addr().AsSlice(), to.Addr().AsSlice(), []byte{0, protocolUDP}, datagram[4:6], datagram)
	if sum == 0 {
		sum = 0xffff // zero would mean that there is none
	}
	be.PutUint16(datagram[6:], sum)
	return ipFrame(guest, from.Addr(), to.Addr(), protocolUDP, datagram)
}

// ipFrame gives its packet a hop limit of 255, which neighbour discovery requires.
func ipFrame(guest fleet.MAC, from, to netip.Addr, protocol byte, payload []byte) []byte {
	var header []byte
	var etherType uint16
	if from.Is4() {
		etherType = etherTypeIPv4
		header = slices.Concat([]byte{0x45, 0, 0, 0, 0, 0, 0, 0, 255, protocol, 0, 0}, from.AsSlice(), to.AsSlice())
		be.PutUint16(header[2:], uint16(ipv4Header+len(payload)))
		be.PutUint16(header[10:], checksum.Of(header))
	} else {
		etherType = etherTypeIPv6
		header = slices.Concat([]byte{0x60, 0, 0, 0, 0, 0, protocol, 255}, from.AsSlice(), to.AsSlice())
		be.PutUint16(header[4:], uint16(len(payload)))
	}
	return slices.Concat(guest[:], fleet.DHCPServerMAC[:], be.AppendUint16(nil, etherType), header, payload)
}

// nameServers returns the network's DNS servers of one family.
func nameServers(network fleet.Network, inFamily func(netip.Addr) bool) []netip.Addr {
	return slices.DeleteFunc(network.DNS.All(), func(addr netip.Addr) bool { return !inFamily(addr) })
}
