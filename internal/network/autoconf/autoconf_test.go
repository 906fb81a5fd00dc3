package autoconf

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/mdlayher/ndp"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Real clients read these frames in test/network_test.go. Here are the requests that they seldom make.

var guest = fleet.NIC{
	MAC: fleet.MAC{2, 0, 0, 0, 0, 5}, IP: netip.MustParseAddr("10.1.0.5"), IP6: netip.MustParseAddr("fd00:1::ff:fe00:5"),
	Network: fleet.Network{
		Subnet: netip.MustParsePrefix("10.1.0.0/24"), Gateway: netip.MustParseAddr("10.1.0.1"),
		Subnet6: netip.MustParsePrefix("fd00:1::/64"), Gateway6: netip.MustParseAddr("fd00:1::1"),
		DNS: "10.1.0.53 fd00:1::53", MTU: 8950,
	},
}

func request4(kind dhcpv4.MessageType, modifiers ...dhcpv4.Modifier) []byte {
	usual := []dhcpv4.Modifier{dhcpv4.WithHwAddr(guest.MAC[:]), dhcpv4.WithMessageType(kind)}
	message := must.Get(dhcpv4.New(append(usual, modifiers...)...))
	return udpFrame(guest.MAC, netip.MustParseAddrPort("0.0.0.0:68"), netip.MustParseAddrPort("255.255.255.255:67"), message.ToBytes())
}

func request6(kind dhcpv6.MessageType, held string) []byte {
	message := must.Get(dhcpv6.NewMessage(dhcpv6.WithIANA(dhcpv6.OptIAAddress{IPv6Addr: net.ParseIP(held)})))
	message.MessageType = kind
	return udpFrame(guest.MAC, netip.AddrPortFrom(guest.MAC.LinkLocal(), 546), netip.MustParseAddrPort("[ff02::1:2]:547"), message.ToBytes())
}

func TestDHCPGivesAGuestOnlyItsOwnAddress(t *testing.T) {
	own, another := net.IP(guest.IP.AsSlice()), net.IPv4(10, 1, 0, 6)
	wanting := func(ip net.IP) dhcpv4.Modifier { return dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(ip)) }
	tests := []struct {
		name    string
		request []byte
		want    string
	}{
		{"a boot", request4(dhcpv4.MessageTypeDiscover), "OFFER 10.1.0.5"},
		{"a wish for another's address", request4(dhcpv4.MessageTypeDiscover, wanting(another)), "OFFER 10.1.0.5"},
		{"taking the offer", request4(dhcpv4.MessageTypeRequest, wanting(own)), "ACK 10.1.0.5"},
		{"a renewal", request4(dhcpv4.MessageTypeRequest, dhcpv4.WithClientIP(own)), "ACK 10.1.0.5"},
		{"an image that remembers a lease", request4(dhcpv4.MessageTypeRequest, wanting(another)), "NAK 0.0.0.0"},
		{"renewing another's lease", request4(dhcpv4.MessageTypeRequest, dhcpv4.WithClientIP(another)), "NAK 0.0.0.0"},
		{"asking only for the settings", request4(dhcpv4.MessageTypeInform, dhcpv4.WithClientIP(own)), "ACK 0.0.0.0"},
		{"asking in another's name", request4(dhcpv4.MessageTypeDiscover, dhcpv4.WithHwAddr(net.HardwareAddr{2, 0, 0, 0, 0, 6})), ""},
		{"a release", request4(dhcpv4.MessageTypeRelease, dhcpv4.WithClientIP(own)), ""},
	}
	for _, tt := range tests {
		got := ""
		if frame := Answer(guest, tt.request); frame != nil {
			reply := must.Get(dhcpv4.FromBytes(frame[ethernetHeader+ipv4Header+udpHeader:]))
			got = reply.MessageType().String() + " " + reply.YourIPAddr.String()
		}
		if got != tt.want {
			t.Errorf("%s: the answer is %q, want %q", tt.name, got, tt.want)
		}
	}
}

func TestDHCPTellsEveryGuestOfTheGatewayButTheGatewayItself(t *testing.T) {
	gateway := guest
	gateway.IP = guest.Network.Gateway
	for nic, want := range map[fleet.NIC]string{guest: "[10.1.0.1]", gateway: "[]"} {
		frame := Answer(nic, request4(dhcpv4.MessageTypeDiscover))
		offer := must.Get(dhcpv4.FromBytes(frame[ethernetHeader+ipv4Header+udpHeader:]))
		if got := fmt.Sprint(offer.Router()); got != want {
			t.Errorf("%s is told of the routers %s, want %s", nic.IP, got, want)
		}
	}
}

func TestDHCPv6EndsTheLeaseOfAnyOtherAddress(t *testing.T) {
	frame := Answer(guest, request6(dhcpv6.MessageTypeRenew, "fd00:1::6"))
	addresses := must.Get(dhcpv6.MessageFromBytes(frame[ethernetHeader+ipv6Header+udpHeader:])).Options.OneIANA().Options.Addresses()
	if len(addresses) != 2 || addresses[0].IPv6Addr.String() != guest.IP6.String() || addresses[0].ValidLifetime == 0 || addresses[1].ValidLifetime != 0 {
		t.Errorf("the leases are %v", addresses)
	}
}

func TestAGuestDerivesItsAddressOnlyIfThatIsItsOwn(t *testing.T) {
	for ip6, want := range map[string]struct{ derives, hasRouter bool }{
		guest.IP6.String(): {true, true},
		"fd00:1::5":        {false, true},
		"fd00:1::1":        {false, false}, // the router itself
	} {
		nic := guest
		nic.IP6 = netip.MustParseAddr(ip6)
		advertisement := must.Get(ndp.ParseMessage(RouterAdvertisement(nic)[ethernetHeader+ipv6Header:])).(*ndp.RouterAdvertisement)
		prefix := advertisement.Options[1].(*ndp.PrefixInformation)
		if prefix.AutonomousAddressConfiguration != want.derives || (advertisement.RouterLifetime > 0) != want.hasRouter {
			t.Errorf("%s is told %+v and %+v, want %+v", ip6, advertisement, prefix, want)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(request4(dhcpv4.MessageTypeDiscover))
	f.Add(request6(dhcpv6.MessageTypeSolicit, "fd00:1::6"))
	f.Add(request6(dhcpv6.MessageTypeRenew, "fd00:1::6"))
	f.Add(ipFrame(guest.MAC, guest.MAC.LinkLocal(), netip.IPv6LinkLocalAllRouters(), protocolICMPv6, []byte{routerSolicitation, 0, 0, 0, 0, 0, 0, 0}))
	f.Fuzz(func(t *testing.T, request []byte) {
		if reply := answer(guest, request); reply != nil && fleet.MAC(reply) != guest.MAC {
			t.Errorf("the answer is for %s", fleet.MAC(reply))
		}
	})
}
