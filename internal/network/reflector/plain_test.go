package reflector

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// Routes are HOST@SEQUENCE, with - for a tombstone and ' for another IP. A bar
// parts the batches in which they are sent, and a dot is the overlap passing.
func TestWhatAThirdPartyIsTold(t *testing.T) {
	tests := []struct{ name, routes, want string }{
		{"a move is made before it is broken", "A@1 | B@2 | .", "+A +B . -A"},
		{"a VM that comes back in time is not withdrawn", "A@1 | B@2 | A@3 | .", "+A +B +A . -B"},
		{"a tombstone leaves no old route to fall back on", "A@1 | B@2 | -@3 | .", "+A +B -A -B ."},
		{"a download cannot undo a move that overtook it", "B@2 | A@1", "+B"},
		{"there and back in one batch withdraws nothing", "A@1 | B@2 A@3 | .", "+A +A ."},
		{"a host that it never heard of is not withdrawn", "A@1 | B@2 C@3 | .", "+A +C . -A"},
		{"a tombstone withdraws the last route", "A@1 | -@2 | A@1", "+A -A"},
		{"a tombstone of nothing is nothing", "-@2", ""},
		{"a MAC is used again with another IP", "A@1 | -@2 A@3'", "+A -A +A'"},
	}
	for _, tt := range tests {
		s, now := newPlainSpeaker(addrNamed("P"), evpn.Sender{}), time.Now()
		var told []string
		for batch := range strings.SplitSeq(tt.routes, "|") {
			told = append(told, retell(t, s.withdrawals(now))...)
			if batch == " ." {
				now = now.Add(routeOverlap)
				told = append(append(told, "."), retell(t, s.withdrawals(now))...)
				continue
			}
			var routes []location.Route
			for word := range strings.FieldsSeq(batch) {
				r := location.At(nic, addrNamed(word), uint32(word[2]-'0'))
				if word[0] == '-' {
					r.Host = netip.Addr{}
				}
				if strings.HasSuffix(word, "'") {
					r.IP = r.IP.Next()
				}
				routes = append(routes, r)
			}
			told = append(told, retell(t, s.translate(evpn.AppendRoutes(nil, routes, netip.Addr{}), now))...)
		}
		if got := strings.Join(told, " "); got != tt.want {
			t.Errorf("%s: %s became %q, want %q", tt.name, tt.routes, got, tt.want)
		}
	}
}

// retell names each route in a stream by its distinguisher, as other speakers do.
func retell(t *testing.T, stream []byte) (told []string) {
	note := func(sign string, list []bgp.PathNLRI) {
		for _, item := range list {
			r := item.NLRI.(*bgp.EVPNNLRI).RouteTypeData.(*bgp.EVPNMacIPAdvertisementRoute)
			word := fmt.Sprintf("%s%c", sign, r.RD.(*bgp.RouteDistinguisherIPAddressAS).Admin.As4()[3])
			if r.IPAddress != nic.IP {
				word += "'"
			}
			told = append(told, word)
		}
	}
	for len(stream) > 0 {
		m, err := bgp.ParseBGPMessage(stream)
		if err != nil {
			t.Fatal(err)
		}
		for _, attribute := range m.Body.(*bgp.BGPUpdate).PathAttributes {
			switch a := attribute.(type) {
			case *bgp.PathAttributeMpReachNLRI:
				note("+", a.Value)
			case *bgp.PathAttributeMpUnreachNLRI:
				note("-", a.Value)
			}
		}
		stream = stream[m.Header.Len:]
	}
	return told
}
