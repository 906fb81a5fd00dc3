package forwarder

import (
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAVMCannotBreakIn(t *testing.T) {
	attacker, stranger := nicOf(7, 66), nicOf(8, 77)
	asClient := func(mac fleet.MAC, ip netip.Addr) fleet.NIC { return fleet.NIC{MAC: mac, IP: ip} }
	honest := datagram(attacker, vm, 0)
	tests := []struct {
		name    string
		frame   []byte
		dropped string
	}{
		{"another's MAC", datagram(asClient(client.MAC, attacker.IP), vm, 0), "forged_mac"},
		{"another's IP", datagram(asClient(attacker.MAC, client.IP), vm, 0), "forged_ip"},
		{"posing as a handed-over frame", datagram(client, attacker, 0), "forged_mac"},
		{"ARP that claims another's IP", isAt(asClient(attacker.MAC, client.IP), vm), "forged_ip"},
		{"ARP that gives its IP to another", ethernet(attacker.MAC, vm.MAC, unix.ETH_P_ARP, arp(arpReply, asClient(client.MAC, attacker.IP), vm)), "forged_mac"},
		{"a forged IP behind a VLAN tag", ethernet(attacker.MAC, vm.MAC, unix.ETH_P_8021Q, []byte{0, 0}, datagram(client, vm, 0)[12:]), "protocol"},
		{"a VLAN tag", ethernet(attacker.MAC, vm.MAC, unix.ETH_P_8021Q, []byte{0, 8}, honest[12:]), "protocol"},
		{"IPv6, where nothing is checked", ethernet(attacker.MAC, vm.MAC, unix.ETH_P_IPV6, make([]byte, 40)), "protocol"},
		{"an IP header cut short", honest[:26], "malformed"},
		{"ARP cut short", isAt(attacker, vm)[:30], "malformed"},
		{"a broadcast from another's IP", slices.Concat(broadcast[:], datagram(asClient(attacker.MAC, client.IP), vm, 0)[6:]), "forged_ip"},
		{"announcing another's IP", whoHas(asClient(attacker.MAC, client.IP), client.IP), "forged_ip"},
		{"probing for its own IP", whoHas(asClient(attacker.MAC, netip.IPv4Unspecified()), attacker.IP), "broadcast"},
		{"another tenant's VM on its host", datagram(attacker, stranger, 0), "no_route"},
		{"its host's own address", datagram(attacker, asClient(fleet.MAC{2, 0, 0, 0, 0, 200}, netip.MustParseAddr("10.0.0.1")), 0), "no_route"},
	}
	a, b, _ := newHosts(t)
	intruder := a.boot(attacker, b)
	victim := b.boot(vm, a)
	bystanders := []*guest{intruder, victim, a.boot(client, b), a.boot(stranger, b), a.boot(nicOf(8, 1), b)}
	for _, tt := range tests {
		t.Log(tt.name)
		before := a.count(Dropped + tt.dropped)
		intruder.send(tt.frame)
		a.expectCount(Dropped+tt.dropped, before+1)
	}
	a.expectCount(Dropped, uint64(len(tests)))

	// Asking for another tenant's VM gets no answer, and only its own tenant hears it ask.
	question := whoHas(attacker, stranger.IP)
	intruder.send(question)
	victim.expect(copyFor(vm, question))
	bystanders[2].expect(copyFor(client, question))

	// Of the two VMs with vm's addresses, only its own tenant's hears the truth.
	intruder.send(honest)
	victim.expect(honest)
	for _, g := range bystanders {
		g.expect()
	}
}

func TestVXLANFromAnUnknownHostIsDropped(t *testing.T) {
	a, _, outsider := newHosts(t)
	victim, intruder := a.boot(vm, outsider), outsider.boot(client)

	must.Do(t, a.Expel(outsider.addr))
	intruder.send(datagram(client, vm, 1))
	a.expectCount("dropped_unknown_host", 1)
	victim.expect()

	must.Do(t, a.Install(location.At(client, outsider.addr, 1)))
	intruder.send(datagram(client, vm, 2))
	victim.expect(datagram(client, vm, 2))
}

func TestAClosedPortCannotSend(t *testing.T) {
	a, _, _ := newHosts(t)
	victim, deleted := a.boot(vm), a.boot(client)
	must.Do(t, deleted.Close())
	deleted.send(datagram(client, vm, 0))
	a.expectCount("dropped_unknown_port", 1)
	victim.expect()
}

// Whatever a VM sends, its neighbour hears only frames with its true addresses.
func FuzzAVMSendsOnlyAsItself(f *testing.F) {
	f.Add(datagram(client, vm, 0))
	f.Add(isAt(client, vm))
	f.Add(whoHas(client, vm.IP))
	f.Add(datagram(vm, vm, 0))
	a, _, _ := newHosts(f)
	victim, sender := a.boot(vm), a.boot(client)
	f.Fuzz(func(t *testing.T, frame []byte) {
		sender.tap.Write(frame) // the TAP itself refuses a runt
		got := victim.receive(0)
		if got == nil {
			return
		}
		source := 26
		if got[13] == unix.ETH_P_ARP&0xff {
			source = 28
		}
		if fleet.MAC(got[6:12]) != client.MAC || [4]byte(got[source:]) != client.IP.As4() {
			t.Errorf("the neighbour was sent %x", got)
		}
	})
}
