package autoconf

import (
	"bytes"
	"math"
	"net"
	"net/netip"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/iana"

	"github.com/tallowmere/ferry/internal/fleet"
)

var everyone = netip.MustParseAddr("255.255.255.255")

// answerDHCP follows RFC 2131, section 4.3. A release or a decline changes nothing, and gets no answer.
func answerDHCP(nic fleet.NIC, message []byte) []byte {
	request, err := dhcpv4.FromBytes(message)
	if err != nil || request.OpCode != dhcpv4.OpcodeBootRequest || !bytes.Equal(request.ClientHWAddr, nic.MAC[:]) {
		return nil
	}
	network := nic.Network.OrDefault()
	server := net.IP(network.DHCPServer().AsSlice())
	reply, err := dhcpv4.NewReplyFromRequest(request, dhcpv4.WithOption(dhcpv4.OptServerIdentifier(server)))
	if err != nil {
		return nil
	}

	own := net.IP(nic.IP.AsSlice())
	inUse := request.ClientIPAddr.Equal(own)
	switch kind := request.MessageType(); {
	case kind == dhcpv4.MessageTypeDiscover:
		describeNetwork(reply, dhcpv4.MessageTypeOffer, nic)
		lease(reply, own)
	case kind == dhcpv4.MessageTypeRequest && (inUse || request.RequestedIPAddress().Equal(own)):
		describeNetwork(reply, dhcpv4.MessageTypeAck, nic)
		lease(reply, own)
	case kind == dhcpv4.MessageTypeRequest: // as from an image that remembers another network's lease
		reply.UpdateOption(dhcpv4.OptMessageType(dhcpv4.MessageTypeNak))
	case kind == dhcpv4.MessageTypeInform && inUse:
		describeNetwork(reply, dhcpv4.MessageTypeAck, nic)
	default:
		return nil
	}

	to := everyone // which only this guest hears
	if inUse {
		reply.ClientIPAddr = own
		to = nic.IP
	}
	return udpFrame(nic.MAC, netip.AddrPortFrom(network.DHCPServer(), dhcpv4.ServerPort), netip.AddrPortFrom(to, dhcpv4.ClientPort), reply.ToBytes())
}

// Acknowledgement returns a frame that grants a guest an IPv4 address, and answers no request. It is
// for a filter that learns from such frames. The server may be unknown.
func Acknowledgement(guest fleet.MAC, ip, server netip.Addr, lasts time.Duration) []byte {
	if !server.Is4() {
		server = netip.IPv4Unspecified()
	}
	if lasts > longestLease {
		lasts = math.MaxUint32 * time.Second // which stands for no end
	}
	reply := dhcpv4.DHCPv4{
		OpCode: dhcpv4.OpcodeBootReply, HWType: iana.HWTypeEthernet, ClientHWAddr: guest[:], YourIPAddr: ip.AsSlice(), ServerIPAddr: server.AsSlice(),
		Options: dhcpv4.OptionsFromList(dhcpv4.OptMessageType(dhcpv4.MessageTypeAck), dhcpv4.OptIPAddressLeaseTime(lasts)),
	}
	return udpFrame(guest, netip.AddrPortFrom(server, dhcpv4.ServerPort), netip.AddrPortFrom(everyone, dhcpv4.ClientPort), reply.ToBytes())
}

// longestLease is far below one whose end would not fit in 32 bits.
const longestLease = 20 * 365 * 24 * time.Hour

func lease(reply *dhcpv4.DHCPv4, ip net.IP) {
	reply.YourIPAddr = ip
	reply.UpdateOption(dhcpv4.OptIPAddressLeaseTime(leaseTime))
}

func describeNetwork(reply *dhcpv4.DHCPv4, kind dhcpv4.MessageType, nic fleet.NIC) {
	network := nic.Network.OrDefault()
	reply.UpdateOption(dhcpv4.OptMessageType(kind))
	reply.UpdateOption(dhcpv4.OptSubnetMask(net.CIDRMask(network.Subnet.Bits(), 32)))
	reply.UpdateOption(dhcpv4.Option{Code: dhcpv4.OptionInterfaceMTU, Value: dhcpv4.Uint16(network.MTU)})
	if network.Gateway.IsValid() && network.Gateway != nic.IP {
		reply.UpdateOption(dhcpv4.OptRouter(network.Gateway.AsSlice()))
	}
	if servers := nameServers(network, netip.Addr.Is4); len(servers) > 0 {
		reply.UpdateOption(dhcpv4.OptDNS(netIPs(servers)...))
	}
}

func netIPs(addrs []netip.Addr) []net.IP {
	ips := make([]net.IP, len(addrs))
	for i, addr := range addrs {
		ips[i] = addr.AsSlice()
	}
	return ips
}
