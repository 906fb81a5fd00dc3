package reflector

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
)

var nic = fleet.NIC{VNI: 7, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}, IP: netip.MustParseAddr("100.64.0.1")}

func addrNamed(name string) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, name[0]}) }

func registryOfThree() registry {
	g := newRegistry()
	u := ledger.Update{Reset: true, Incarnation: "first"}
	for _, name := range []string{"A", "B", "C"} {
		u.Hosts = append(u.Hosts, fleet.Host{Name: name, Addr: addrNamed(name)})
	}
	g.update(u)
	return g
}

// A step is "HOST SEQUENCE STATE [OTHER HOST]" for the mirror coming to have that record,
// or "HOST SEQUENCE says [AT]" for an advertisement.
func TestWhichRoutesTheLedgerBearsOut(t *testing.T) {
	tests := []struct{ name, story, want string }{
		{"a settled record is a route", "A 1 settled", "A@1"},
		{"the source's stands while a move is open", "A 1 open B", "A@1"},
		{"until the destination speaks, which it does before it settles", "A 1 open B, B 2 says", "A@1 B@2"},
		{"a mirror that is behind only delays it", "A 1 settled, B 2 says, A 1 open B", "A@1 A@1 B@2"},
		{"a route that the mirror overtakes is dropped", "A 1 settled, B 2 says, A 3 settled, A 3 open B", "A@1 A@3 A@3"},
		{"or the source speaks for it", "A 1 open B, A 2 says B", "A@1 B@2"},
		{"but for no other host, and at no other sequence", "A 1 open B, A 2 says C, A 1 says B, A 3 says B", "A@1"},
		{"and only while the move is open", "A 1 aborted B, A 2 says B, A 1 open B", "A@1 A@1"},
		{"a host cannot claim another's VM", "A 1 open B, C 2 says, C 1 says", "A@1"},
		{"nor speak for another host", "A 1 open B, C 2 says B", "A@1"},
		{"nor skip a sequence", "A 1 open B, B 3 says, A 9 says", "A@1"},
		{"nor take a move that was aborted", "A 1 aborted B, B 2 says", "A@1"},
		{"nor invent a VM", "A 1 says", ""},
		{"nor bring back a deleted one", "A 2 deleted, A 1 says, A 2 says, A 3 says", "-@2"},
		{"a MAC can be used again", "A 2 deleted, B 3 settled", "-@2 B@3"},
		{"a restored store's record waits for its host", "A 1 restored, B 2 says, A 1 says", "A@1"},
		{"whose claim then jumps", "A 1 restored, B 900 says, B 900 settled", "B@900 B@900"},
	}
	for _, tt := range tests {
		g := registryOfThree()
		var got []string
		for step := range strings.SplitSeq(tt.story, ", ") {
			for _, r := range playOn(&g, step) {
				name := "-"
				if !r.Deleted() {
					name = string(r.Host.As4()[3])
				}
				got = append(got, fmt.Sprintf("%s@%d", name, r.Sequence))
			}
		}
		if strings.Join(got, " ") != tt.want {
			t.Errorf("%s: after %s, passed on %v, want %q", tt.name, tt.story, got, tt.want)
		}
	}
}

func playOn(g *registry, step string) (facts []location.Route) {
	vm := fleet.VM{Spec: fleet.Spec{NIC: nic}, Incarnation: g.incarnation}
	fmt.Sscan(step, &vm.Host, &vm.Sequence, &vm.Move.State, &vm.Move.To)
	vm.Move.From = vm.Move.To
	u := ledger.Update{Incarnation: g.incarnation, VMs: []fleet.VM{vm}}
	switch vm.Move.State {
	case "says":
		claim := location.At(nic, addrNamed(vm.Move.To+vm.Host), vm.Sequence)
		if g.hear(addrNamed(vm.Host), claim) == accepted {
			facts = append(facts, claim)
		}
		return facts
	case "deleted":
		u.VMs, u.Tombstones = nil, []ledger.Tombstone{{NIC: nic, Sequence: vm.Sequence}}
	case "restored":
		u.Reset, u.Incarnation = true, "second"
	}
	facts, _ = g.update(u)
	return facts
}

func TestAHostCanParkOnlySoMuch(t *testing.T) {
	g := registryOfThree()
	for i := range uint32(3 * maxParked) {
		invented := nic
		invented.VNI = i / 2
		g.hear(addrNamed("A"), location.At(invented, addrNamed("A"), i))
	}
	if len(g.parked) != maxParked || g.hear(addrNamed("B"), location.At(nic, addrNamed("B"), 1)) != parked {
		t.Errorf("%d routes are parked, and another host has no room", len(g.parked))
	}
}

func TestHostsOutlastAStoreThatForgetsThemButNotTheirRemoval(t *testing.T) {
	g := registryOfThree()
	if _, removed := g.update(ledger.Update{Reset: true, Incarnation: "wiped"}); len(removed) > 0 {
		t.Errorf("a wiped store removed %v", removed)
	}
	_, removed := g.update(ledger.Update{Incarnation: "wiped", RemovedHosts: []string{"B"}})
	if !slices.Equal(removed, []netip.Addr{addrNamed("B")}) || g.hosts.Registered(addrNamed("B")) || !g.hosts.Registered(addrNamed("A")) {
		t.Errorf("removing B removed %v, and left %v", removed, g.hosts)
	}
}

func TestTheLogKeepsItsEndAndOldViewsStayWhole(t *testing.T) {
	first := newLog().append([]byte("abc"))
	second := first.append(make([]byte, logSize-1))
	if got, ok := first.between(2, math.MaxUint64); string(got) != "bc" || !ok {
		t.Errorf("the old view gives %q", got)
	}
	if _, ok := second.between(2, math.MaxUint64); ok {
		t.Error("the log has grown past its size")
	}
	if got, ok := second.between(3, 4); string(got) != "c" || !ok {
		t.Errorf("the new view gives %q", got)
	}
}

func TestEachJoinedInterfaceOfADomainHasARoute(t *testing.T) {
	second := fleet.NIC{VNI: 8, MAC: nic.MAC, IP: nic.IP}
	joined := fleet.Spec{Name: "joined", NIC: nic, Hypervisor: fleet.Libvirt, Domain: fleet.Domain{More: fleet.AttachmentsOf(fleet.Attachment{NIC: second})}}
	bridged := fleet.Spec{Name: "bridged", NIC: fleet.NIC{MAC: nic.MAC}, Hypervisor: fleet.Libvirt}
	g := registryOfThree()
	facts, _ := g.update(ledger.Update{
		Incarnation: "first", Tombstones: []ledger.Tombstone{{Name: "released", NIC: bridged.NIC, Sequence: 2}},
		VMs: []fleet.VM{{Spec: joined, Host: "A", Sequence: 3, Incarnation: "first"}, {Spec: bridged, Host: "A", Sequence: 3, Incarnation: "first"}},
	})
	if want := []location.Route{location.At(nic, addrNamed("A"), 3), location.At(second, addrNamed("A"), 3)}; !slices.Equal(facts, want) {
		t.Errorf("the routes are %v, want %v", facts, want)
	}
}
