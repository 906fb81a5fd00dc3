package forwarder

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/checksum"
	"github.com/tallowmere/ferry/internal/network/location"
)

const (
	routerSolicitation = 133 + iota
	routerAdvertisement
	neighborSolicitation
	neighborAdvertisement
	icmpRedirect
)

func ports(from, to uint16) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, from), to), 0, 8, 0, 0)
}

// udp4 is an IPv4 frame from nic to everyone, with options after its header.
func udp4(nic fleet.NIC, options, udp []byte) []byte {
	header := []byte{0x45 + byte(len(options)/4), 0, 0, byte(20 + len(options) + len(udp)), 0, 0, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}
	return ethernet(nic.MAC, broadcast, unix.ETH_P_IP, header, nic.IP.AsSlice(), []byte{255, 255, 255, 255}, options, udp)
}

// packet6 is an IPv6 frame from nic to everyone.
func packet6(nic fleet.NIC, from netip.Addr, next byte, parts ...[]byte) []byte {
	payload := slices.Concat(parts...)
	header := []byte{0x60, 0, 0, 0, 0, byte(len(payload)), next, 255}
	return ethernet(nic.MAC, fleet.MAC{0x33, 0x33, 0, 0, 0, 1}, unix.ETH_P_IPV6, header, from.AsSlice(), netip.IPv6LinkLocalAllNodes().AsSlice(), payload)
}

func icmp6(kind byte) []byte { return []byte{kind, 0, 0, 0, 0, 0, 0, 0} }

// neighbor is a solicitation or an advertisement for target, with an option for each MAC.
func neighbor(kind byte, target netip.Addr, macs ...fleet.MAC) []byte {
	message := append(icmp6(kind), target.AsSlice()...)
	for _, mac := range macs {
		message = slices.Concat(message, []byte{1 + kind - neighborSolicitation, 1}, mac[:])
	}
	return message
}

// Even a router, which may send from the most addresses, can pose as no server and no neighbour.
func TestAGuestCannotPoseAsAServerOrANeighbor(t *testing.T) {
	const icmp, udp, options, fragment = unix.IPPROTO_ICMPV6, unix.IPPROTO_UDP, unix.IPPROTO_DSTOPTS, unix.IPPROTO_FRAGMENT
	attacker, victim := routedNIC(66), routedNIC(2)
	attacker.Router = true
	own, virtual := attacker.MAC.LinkLocal(), netip.MustParseAddr("fd00:7::100")
	extension := func(next byte) []byte { return []byte{next, 0, 0, 0, 0, 0, 0, 0} }
	asServer := attacker
	asServer.IP = routed.DHCPServer()
	tests := []struct {
		name    string
		frame   []byte
		dropped string
	}{
		{"a DHCP offer", udp4(attacker, nil, ports(67, 68)), "forged_server"},
		{"an offer from another port", udp4(attacker, nil, ports(1067, 68)), "forged_server"},
		{"an offer behind IP options", udp4(attacker, []byte{1, 1, 1, 0}, ports(67, 68)), "forged_server"},
		{"ARP that claims the DHCP server's address", whoHas(asServer, asServer.IP), "forged_ip"},
		{"a DHCPv6 reply", packet6(attacker, own, udp, ports(547, 546)), "forged_server"},
		{"a DHCPv6 reply behind a header", packet6(attacker, own, options, extension(udp), ports(547, 546)), "forged_server"},
		{"a router advertisement", packet6(attacker, own, icmp, icmp6(routerAdvertisement)), "forged_server"},
		{"an advertisement behind a header", packet6(attacker, own, options, extension(icmp), icmp6(routerAdvertisement)), "forged_server"},
		{"an advertisement in a first fragment", packet6(attacker, own, fragment, extension(icmp), icmp6(routerAdvertisement)), "forged_server"},
		{"a first fragment that leaves the type to the second", packet6(attacker, own, fragment, extension(options), extension(icmp)), "malformed"},
		{"the same, padded to look like a ping", append(packet6(attacker, own, fragment, extension(options), extension(icmp)), icmp6(128)...), "malformed"},
		{"an advertisement behind too many headers", packet6(attacker, own, options, slices.Repeat(extension(options), 6), extension(icmp), icmp6(routerAdvertisement)), "malformed"},
		{"a redirect", packet6(attacker, own, icmp, icmp6(icmpRedirect)), "forged_server"},
		{"advertising another's address", packet6(attacker, own, icmp, neighbor(neighborAdvertisement, victim.IP6, attacker.MAC)), "forged_ip"},
		{"advertising another's virtual IP", packet6(attacker, own, icmp, neighbor(neighborAdvertisement, virtual, attacker.MAC)), "forged_ip"},
		{"advertising the default router", packet6(attacker, own, icmp, neighbor(neighborAdvertisement, netip.MustParseAddr("fe80::1"), attacker.MAC)), "forged_ip"},
		{"giving its address to another's MAC", packet6(attacker, own, icmp, neighbor(neighborAdvertisement, own, victim.MAC)), "forged_mac"},
		{"the same in a second option", packet6(attacker, own, icmp, neighbor(neighborAdvertisement, own, attacker.MAC, victim.MAC)), "forged_mac"},
		{"soliciting in another's name", packet6(attacker, victim.IP6, icmp, neighbor(neighborSolicitation, virtual, attacker.MAC)), "forged_ip"},
		{"a neighbour behind a header", packet6(attacker, own, options, extension(icmp), neighbor(neighborAdvertisement, victim.IP6, attacker.MAC)), "malformed"},
	}
	a, b, _ := newHosts(t)
	intruder := a.boot(attacker, b)
	bystanders := []*guest{intruder, b.boot(victim, a), a.boot(routedNIC(3), b)}
	for _, tt := range tests {
		t.Log(tt.name)
		before := a.count(Dropped + tt.dropped)
		intruder.send(tt.frame)
		intruder.send(copyFor(victim, tt.frame))
		a.expectCount(Dropped+tt.dropped, before+2)
	}

	honest := packet6(attacker, own, icmp, neighbor(neighborAdvertisement, own, attacker.MAC))
	intruder.send(honest)
	intruder.expect()
	for _, g := range bystanders[1:] {
		g.expect(copyFor(g.nic, honest))
	}
}

// No other guest hears the question, so none can answer it falsely, or make its asker give up an address.
func TestNeighborDiscoveryFollowsTheRoutes(t *testing.T) {
	a, b, _ := newHosts(t)
	gatewayNIC, stranger := routedNIC(3), routedNIC(4)
	gatewayNIC.IP6 = routed.Gateway6
	stranger.VNI = 8
	asker, peer := a.boot(routedNIC(1), b), b.boot(routedNIC(2), a)
	announce(location.At(gatewayNIC, b.addr, 1), a)
	announce(location.At(stranger, b.addr, 1), a)
	nobody := netip.IPv6Unspecified()
	tests := []struct {
		name         string
		from, target netip.Addr
		want         fleet.MAC // zero for no answer
	}{
		{"a peer", asker.nic.IP6, peer.nic.IP6, peer.nic.MAC},
		{"a peer's link-local address", asker.nic.IP6, peer.nic.MAC.LinkLocal(), peer.nic.MAC},
		{"the default router", asker.nic.IP6, netip.MustParseAddr("fe80::1"), gatewayNIC.MAC},
		{"a probe for its own address", nobody, asker.nic.IP6, fleet.MAC{}},
		{"a probe for a peer's", nobody, peer.nic.IP6, peer.nic.MAC},
		{"a probe for another tenant's, which it may not use either", nobody, stranger.IP6, fleet.DHCPServerMAC},
	}
	for _, tt := range tests {
		asker.send(packet6(asker.nic, tt.from, unix.IPPROTO_ICMPV6, neighbor(neighborSolicitation, tt.target)))
		var got fleet.MAC
		if answer := asker.receive(0); answer != nil {
			got = fleet.MAC(answer[len(answer)-6:])
			if checksum.Of(answer[22:54], answer[18:20], []byte{0, unix.IPPROTO_ICMPV6}, answer[54:]) != 0 {
				t.Errorf("%s: the answer's checksum is wrong", tt.name)
			}
		}
		if got != tt.want {
			t.Errorf("%s: the answer names %s, want %s", tt.name, got, tt.want)
		}
	}
	peer.expect()
}

func TestAGuestThatFloodsRequestsHarmsOnlyItself(t *testing.T) {
	const attempts = 3000
	a, _, _ := newHosts(t)
	flooder, neighbour := a.boot(routedNIC(66)), a.boot(routedNIC(2))
	answer := datagram(client, neighbour.nic, 0)
	var answered atomic.Uint64
	go a.AnswerRequests(t.Context(), func(nic fleet.NIC, _ []byte) []byte {
		if nic == flooder.nic {
			answered.Add(1)
			return nil
		}
		return answer
	})

	own := flooder.nic.MAC.LinkLocal()
	requests := [][]byte{
		udp4(flooder.nic, nil, ports(68, 67)),
		packet6(flooder.nic, own, unix.IPPROTO_UDP, ports(546, 547)),
		packet6(flooder.nic, own, unix.IPPROTO_ICMPV6, icmp6(routerSolicitation)),
	}
	began := time.Now()
	for n := range attempts {
		flooder.send(requests[n%len(requests)])
	}
	allowed := uint64(requestBurst + time.Since(began)/requestInterval)

	neighbour.send(udp4(neighbour.nic, nil, ports(68, 67)))
	neighbour.expect(answer) // and none of the flood
	if n := answered.Load(); n == 0 || n > allowed {
		t.Errorf("%d of %d requests reached the agent; at most %d should", n, attempts, allowed)
	}
	a.expectCount("dropped_request_limit", attempts-answered.Load())
}
