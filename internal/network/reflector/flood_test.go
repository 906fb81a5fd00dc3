package reflector

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The third party is P, and V is a VTEP without a key. In an event, a letter is a VM: a and b are of its server's tenant, and
// x is not. After = comes the VM's new host, or - if it is deleted; after > comes the destination
// of its open move. A dot is the overlap passing.
func TestWhichFloodRoutesAThirdPartyIsSent(t *testing.T) {
	tests := []struct{ name, events, want string }{
		{"one for each host, however many VMs it has", "s=P a=A b=A . a=- .", "+A . ."},
		{"none for a tenant that it does not serve", "s=P x=A x>B .", "."},
		{"all of them when it begins to serve a tenant", "a=A b=B s=P", "+A +B"},
		{"those of a VTEP for which it may speak", "a=A x=B s=V", "+A +V"},
		{"none after its last server has gone", "s=P a=A s=- .", "+A . -A"},
		{"a destination is flooded to before the VM arrives", "s=P a=A a>B", "+A +B"},
		{"a source is flooded to for a while after", "s=P a=A a>B a>- a=B .", "+A +B . -A"},
		{"an aborted move", "s=P a=A a>B a>- .", "+A +B . -B"},
		{"a VM that comes back in time", "s=P a=A a=B a=A .", "+A +B . -B"},
	}
	for _, tt := range tests {
		s := newPlainSpeaker(addrNamed("P"), evpn.Sender{})
		s.floods.noteKeyless([]netip.Addr{addrNamed("V")})
		now := time.Now()
		var told []string
		for sequence, event := range strings.Fields(tt.events) {
			if event == "." {
				now = now.Add(routeOverlap)
				told = append(told, ".")
			} else if route := routeOfEvent(event, sequence); event[1] == '=' {
				s.translate(evpn.AppendRoutes(nil, []location.Route{route}, netip.Addr{}), now)
			} else {
				s.floods.noteArrivals(map[evpn.FloodRoute]bool{{VNI: route.VNI, Host: route.Host}: true})
			}
			told = append(told, retellFloodRoutes(t, s.floods.updates(&s.told, now))...)
		}
		if got := strings.Join(told, " "); got != tt.want {
			t.Errorf("%s: %s became %q, want %q", tt.name, tt.events, got, tt.want)
		}
	}
}

const servedVNI = 0x010203

func routeOfEvent(event string, sequence int) location.Route {
	route := location.At(fleet.NIC{VNI: servedVNI, MAC: fleet.MAC{2, 0, 0, 0, 0, event[0]}}, addrNamed(event[2:]), uint32(sequence+1))
	if event[0] == 'x' {
		route.VNI++
	}
	if event[2] == '-' {
		route.Host = netip.Addr{}
	}
	return route
}

// retellFloodRoutes reads a stream with GoBGP, and names each type-3 route by its host.
func retellFloodRoutes(t *testing.T, stream []byte) (told []string) {
	note := func(sign string, list []bgp.PathNLRI) {
		for _, item := range list {
			r := item.NLRI.(*bgp.EVPNNLRI).RouteTypeData.(*bgp.EVPNMulticastEthernetTagRoute)
			told = append(told, fmt.Sprintf("%s%c", sign, r.IPAddress.As4()[3]))
		}
	}
	for len(stream) > 0 {
		m, err := bgp.ParseBGPMessage(stream)
		must.Do(t, err)
		for _, attribute := range m.Body.(*bgp.BGPUpdate).PathAttributes {
			switch a := attribute.(type) {
			case *bgp.PathAttributeMpReachNLRI:
				note("+", a.Value)
			case *bgp.PathAttributeMpUnreachNLRI:
				note("-", a.Value)
			case *bgp.PathAttributePmsiTunnel:
				if a.TunnelType != bgp.PMSI_TUNNEL_TYPE_INGRESS_REPL || a.Label != servedVNI {
					t.Errorf("a type-3 route has the tunnel %s", a)
				}
			}
		}
		stream = stream[m.Header.Len:]
	}
	return told
}

func TestAHostCannotAskForATenantsFloods(t *testing.T) {
	claim := evpn.Sender{}.AppendFloodRoutes(nil, []evpn.FloodRoute{{VNI: servedVNI, Host: addrNamed("A")}})
	m, _, err := evpn.Next(claim)
	must.Do(t, err)
	if routes, _, err := evpn.DecodeUpdate(nil, m.Body); len(routes) > 0 || err != nil {
		t.Errorf("a type-3 route was read as %v, %v; want it passed over", routes, err)
	}
}

func TestArrivalsAreTheOpenMoves(t *testing.T) {
	g := newRegistry()
	vm := fleet.VM{Spec: fleet.Spec{Name: "db", NIC: nic}, Host: "A", Sequence: 1, Move: fleet.Move{From: "A", To: "B", State: fleet.Open}}
	hosts := []fleet.Host{{Name: "A", Addr: addrNamed("A")}, {Name: "B", Addr: addrNamed("B")}}
	g.update(ledger.Update{Hosts: hosts, VMs: []fleet.VM{vm}})
	if arrivals := g.arrivals(); len(arrivals) != 1 || !arrivals[evpn.FloodRoute{VNI: nic.VNI, Host: addrNamed("B")}] {
		t.Errorf("during a move to B, the arrivals are %v", arrivals)
	}
	vm.Move.State = fleet.Aborted
	g.update(ledger.Update{VMs: []fleet.VM{vm}})
	if arrivals := g.arrivals(); len(arrivals) > 0 {
		t.Errorf("after the move, the arrivals are %v", arrivals)
	}
}
