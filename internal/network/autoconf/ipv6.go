package autoconf

import (
	"net/netip"

	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/insomniacslk/dhcp/iana"
	"github.com/mdlayher/ndp"

	"github.com/tallowmere/ferry/internal/fleet"
)

// RouterAdvertisement returns the frame that gives a guest its IPv6 subnet and default
// route, or nil if its network has no IPv6.
//
// Guests differ in how they take an address, so it offers both ways, and both lead to the
// same one. The guest may derive it from its MAC, if that is what its address is. Or it may ask by DHCPv6.
func RouterAdvertisement(nic fleet.NIC) []byte {
	if !nic.IP6.IsValid() {
		return nil
	}
	subnet := nic.Network.Subnet6
	advertisement := &ndp.RouterAdvertisement{
		ManagedConfiguration: true,
		OtherConfiguration:   true,
		Options: []ndp.Option{
			ndp.NewMTU(uint32(nic.Network.MTU)),
			&ndp.PrefixInformation{
				Prefix:                         subnet.Addr(),
				PrefixLength:                   uint8(subnet.Bits()),
				OnLink:                         true,
				AutonomousAddressConfiguration: subnet.Bits() == 64 && nic.IP6 == nic.MAC.Address6(subnet),
				ValidLifetime:                  leaseTime,
				PreferredLifetime:              leaseTime,
			},
		},
	}
	if nic.IP6 != nic.Network.Gateway6 {
		advertisement.RouterLifetime = routerLifetime
	}
	if servers := nameServers(nic.Network, netip.Addr.Is6); len(servers) > 0 {
		advertisement.Options = append(advertisement.Options, &ndp.RecursiveDNSServer{Lifetime: leaseTime, Servers: servers})
	}
	allNodes := netip.IPv6LinkLocalAllNodes()
	message, err := ndp.MarshalMessageChecksum(advertisement, defaultRouter, allNodes)
	if err != nil {
		return nil // the NIC has an address, but no subnet
	}
	return ipFrame(nic.MAC, defaultRouter, allNodes, protocolICMPv6, message)
}

var serverID = &dhcpv6.DUIDLL{HWType: iana.HWTypeEthernet, LinkLayerAddr: fleet.DHCPServerMAC[:]}

// answerDHCP6 follows RFC 8415, section 18.3.
func answerDHCP6(nic fleet.NIC, client netip.Addr, message []byte) []byte {
	request, err := dhcpv6.MessageFromBytes(message)
	if err != nil {
		return nil
	}
	if chosen := request.Options.ServerID(); chosen != nil && !chosen.Equal(serverID) {
		return nil
	}
	reply := &dhcpv6.Message{MessageType: dhcpv6.MessageTypeReply, TransactionID: request.TransactionID}
	reply.AddOption(dhcpv6.OptServerID(serverID))
	if id := request.Options.ClientID(); id != nil {
		reply.AddOption(dhcpv6.OptClientID(id))
	}
	switch request.MessageType {
	case dhcpv6.MessageTypeSolicit:
		reply.MessageType = dhcpv6.MessageTypeAdvertise
		reply.AddOption(&dhcpv6.OptionGeneric{OptionCode: dhcpv6.OptionPreference, OptionData: []byte{255}}) // wait for no other server
		lease6(reply, request, nic.IP6)
	case dhcpv6.MessageTypeRequest, dhcpv6.MessageTypeRenew, dhcpv6.MessageTypeRebind:
		lease6(reply, request, nic.IP6)
	case dhcpv6.MessageTypeConfirm:
		status := iana.StatusSuccess
		if len(foreignAddresses(request, nic.IP6)) > 0 {
			status = iana.StatusNotOnLink
		}
		reply.AddOption(&dhcpv6.OptStatusCode{StatusCode: status})
	case dhcpv6.MessageTypeRelease, dhcpv6.MessageTypeDecline:
		reply.AddOption(&dhcpv6.OptStatusCode{StatusCode: iana.StatusSuccess})
	case dhcpv6.MessageTypeInformationRequest:
	default:
		return nil
	}
	if servers := nameServers(nic.Network, netip.Addr.Is6); len(servers) > 0 {
		reply.AddOption(dhcpv6.OptDNS(netIPs(servers)...))
	}
	return udpFrame(nic.MAC, netip.AddrPortFrom(defaultRouter, dhcpv6.DefaultServerPort), netip.AddrPortFrom(client, dhcpv6.DefaultClientPort), reply.ToBytes())
}

// lease6 gives the client own, and ends its leases of any other address.
func lease6(reply, request *dhcpv6.Message, own netip.Addr) {
	wanted := request.Options.OneIANA()
	if wanted == nil {
		return
	}
	given := &dhcpv6.OptIANA{IaId: wanted.IaId, T1: leaseTime / 2, T2: leaseTime * 4 / 5}
	given.Options.Add(&dhcpv6.OptIAAddress{IPv6Addr: own.AsSlice(), PreferredLifetime: leaseTime, ValidLifetime: leaseTime})
	if request.MessageType == dhcpv6.MessageTypeRenew || request.MessageType == dhcpv6.MessageTypeRebind {
		for _, addr := range foreignAddresses(request, own) {
			given.Options.Add(&dhcpv6.OptIAAddress{IPv6Addr: addr.AsSlice()})
		}
	}
	reply.AddOption(given)
}

// foreignAddresses lists those that the client holds or asks for, other than own.
func foreignAddresses(request *dhcpv6.Message, own netip.Addr) (foreign []netip.Addr) {
	for _, association := range request.Options.IANA() {
		for _, option := range association.Options.Addresses() {
			if addr, _ := netip.AddrFromSlice(option.IPv6Addr); addr != own {
				foreign = append(foreign, addr)
			}
		}
	}
	return foreign
}
