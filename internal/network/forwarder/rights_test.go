package forwarder

import (
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

var routed = fleet.Network{
	Subnet: netip.MustParsePrefix("100.64.0.0/24"), Subnet6: netip.MustParsePrefix("fd00:7::/64"),
	Gateway6: netip.MustParseAddr("fd00:7::1"), MTU: fleet.DefaultMTU,
}

func routedNIC(n byte) fleet.NIC {
	nic := nicOf(7, n)
	nic.Network = routed
	nic.IP6 = nic.MAC.Address6(routed.Subnet6)
	return nic
}

// usesOf returns a frame from nic to listener that is sent from addr, and one that claims addr.
func usesOf(addr netip.Addr, nic, listener fleet.NIC) (send, claim []byte) {
	if addr.Is4() {
		nic.IP = addr
		return datagram(nic, listener, 0), isAt(nic, listener)
	}
	packet := func(from netip.Addr, protocol byte, payload []byte) []byte {
		header := []byte{0x60, 0, 0, 0, 0, byte(len(payload)), protocol, 255}
		return ethernet(nic.MAC, listener.MAC, unix.ETH_P_IPV6, header, from.AsSlice(), listener.IP6.AsSlice(), payload)
	}
	advertisement := slices.Concat([]byte{136, 0, 0, 0, 0x20, 0, 0, 0}, addr.AsSlice(), []byte{2, 1}, nic.MAC[:])
	return packet(addr, unix.IPPROTO_UDP, []byte{0, 7, 0, 7, 0, 8, 0, 0}), packet(nic.IP6, unix.IPPROTO_ICMPV6, advertisement)
}

// Each kind of VM tries each kind of address, as its source and in a claim, to one VM and to all.
func TestWhoMayUseWhichAddress(t *testing.T) {
	a, _, _ := newHosts(t)
	listener := a.boot(routedNIC(2))
	gatewayNIC := routedNIC(13)
	gatewayNIC.Router = true
	gatewayNIC.IP6 = routed.Gateway6
	vms := map[string]*guest{
		"plain": a.boot(routedNIC(10)), "holder": a.boot(routedNIC(11)), "former": a.boot(routedNIC(12)),
		"router": a.boot(gatewayNIC), "standby": a.boot(routedNIC(14)),
	}
	must.Do(t, vms["holder"].Allow("100.64.0.100 fd00:7::100"))
	must.Do(t, vms["former"].Allow("100.64.0.100 100.64.0.101 fd00:7::100"))
	must.Do(t, vms["former"].Allow("100.64.0.101"))
	must.Do(t, vms["standby"].Allow("fd00:7::1"))

	tests := []struct {
		addr              string
		maySend, mayClaim []string
	}{
		{"100.64.0.100", []string{"holder", "router"}, []string{"holder"}},
		{"fd00:7::100", []string{"holder", "router"}, []string{"holder"}},
		{"100.64.0.101", []string{"former", "router"}, []string{"former"}},
		{"::ffff:100.64.0.100", []string{"router"}, nil},
		{"100.64.0.2", []string{"router"}, nil},
		{listener.nic.IP6.String(), []string{"router"}, nil},
		{listener.nic.MAC.LinkLocal().String(), nil, nil},
		{"100.64.0.77", []string{"router"}, nil},
		{"fd00:7::77", []string{"router"}, nil},
		{"100.64.1.1", []string{"router"}, []string{"router"}},
		{"fd00:7:0:1::1", []string{"router"}, nil},
		{"fe80::1", []string{"router", "standby"}, []string{"router", "standby"}},
	}
	heard := func(sender *guest, frame []byte) bool {
		sender.send(frame) // within one host, a frame is delivered before the write returns
		return listener.receive(0) != nil
	}
	for _, tt := range tests {
		for name, sender := range vms {
			send, claim := usesOf(netip.MustParseAddr(tt.addr), sender.nic, listener.nic)
			for _, to := range []fleet.MAC{listener.nic.MAC, broadcast} {
				if got, want := heard(sender, slices.Concat(to[:], send[6:])), slices.Contains(tt.maySend, name); got != want {
					t.Errorf("%s sent from %s to %s: heard is %v, want %v", name, tt.addr, to, got, want)
				}
				if got, want := heard(sender, slices.Concat(to[:], claim[6:])), slices.Contains(tt.mayClaim, name); got != want {
					t.Errorf("%s claimed %s to %s: heard is %v, want %v", name, tt.addr, to, got, want)
				}
			}
		}
	}
}

func TestVirtualIPsOutliveTheAgentButNotThePort(t *testing.T) {
	a, _, _ := newHosts(t)
	listener, holder := a.boot(routedNIC(2)), a.boot(routedNIC(11))
	must.Do(t, holder.Allow("100.64.0.100"))
	frame, _ := usesOf(netip.MustParseAddr("100.64.0.100"), holder.nic, listener.nic)

	must.Do(t, a.Close())
	a.open()
	holder.Port = must.Get(a.Adopt(holder.nic, holder.tap))
	holder.send(frame)
	listener.expect(frame)

	must.Do(t, holder.Close())
	must.Do(t, each(a.kernel.VirtualIps, func(key kernelVirtualIp, _ uint8) { t.Errorf("a closed port is still allowed %v", key.Ip) }))
}

// The router was deleted while no agent ran, and a VM with its MAC now has its interface.
func TestAVMInheritsNoRightsWithAnInterface(t *testing.T) {
	a, _, _ := newHosts(t)
	listener, heir := a.boot(routedNIC(2)), a.boot(routerNIC(11))
	must.Do(t, a.Close())
	a.open()
	heir.Port = must.Get(a.Adopt(nicOf(7, 11), heir.tap))
	for _, addr := range []netip.Addr{netip.MustParseAddr("192.0.2.1"), routedNIC(11).IP6} {
		frame, _ := usesOf(addr, heir.nic, listener.nic)
		heir.send(frame)
	}
	listener.expect()
}

// The router is not the gateway, and its subnet ends inside a byte.
func TestARouterMayClaimOnlyWhatLiesOutsideItsNetwork(t *testing.T) {
	a, _, _ := newHosts(t)
	nic := routerNIC(13)
	nic.Network.Subnet = netip.MustParsePrefix("100.64.0.0/22")
	router, listener := a.boot(nic), a.boot(routedNIC(2))
	for addr, want := range map[string]bool{"100.64.3.255": false, "100.64.4.0": true, "fe80::1": false} {
		_, claim := usesOf(netip.MustParseAddr(addr), nic, listener.nic)
		router.send(claim)
		if heard := listener.receive(0) != nil; heard != want {
			t.Errorf("the router claimed %s: heard is %v, want %v", addr, heard, want)
		}
	}
}

// Bug 561.
func TestVRRPMayComeFromAnInventedLinkLocalAddress(t *testing.T) {
	const vrrp, invented = 112, "fe80::9c41:7e02:b3d5:16a8"
	a, b, _ := newHosts(t)
	sender, listener := a.boot(routedNIC(10), b), b.boot(routedNIC(2), a)
	from := func(addr string, protocol byte) []byte {
		return packet6(sender.nic, netip.MustParseAddr(addr), protocol, []byte{0, 7, 0, 7, 0, 8, 0, 0})
	}
	sender.send(from(invented, unix.IPPROTO_UDP))
	for _, another := range []string{"fe80::1", listener.nic.MAC.LinkLocal().String(), listener.nic.IP6.String()} {
		sender.send(from(another, vrrp))
	}
	sender.send(from(invented, vrrp))
	listener.expect(copyFor(listener.nic, from(invented, vrrp)))
	a.expectCount("dropped_forged_ip", 4)
}
