package evpn

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"pgregory.net/rapid"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

var (
	cluster = netip.MustParseAddr("10.0.2.1")
	nic     = fleet.NIC{VNI: 0x010203, MAC: fleet.MAC{2, 0, 0, 0, 0, 9}, IP: netip.MustParseAddr("100.64.0.9")}
	moved   = location.At(nic, netip.MustParseAddr("10.1.0.2"), 7)
)

// movedOnTheWire is that route as a reflector sends it.
const movedOnTheWire = `
	ffffffffffffffffffffffffffffffff 0082 02   0000 006b
	40 01 01 00   40 02 00   40 05 04 00000064   80 09 04 0a010002   80 0a 04 0a000201
	90 0e 0030 0019 46 04 0a010002 00
		02 25 00010b0100020301 00000000000000000000 00000000 30 020000000009 20 64400009 010203
	c0 10 18 0002fc0000010203 030c000000000008 0600000000000007`

func unhex(t testing.TB, text string) []byte {
	b, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAMoveOnTheWire(t *testing.T) {
	want := unhex(t, movedOnTheWire)
	if got := AppendRoutes(nil, []location.Route{moved}, cluster); !slices.Equal(got, want) {
		t.Errorf("encoded as\n%x, want\n%x", got, want)
	}
	if got, _, err := DecodeUpdate(nil, want[HeaderSize:]); err != nil || !slices.Equal(got, []location.Route{moved}) {
		t.Errorf("decoded as %v, %v", got, err)
	}
}

// Other speakers would take two tenants' routes with one distinguisher for the same route.
func TestNoTwoTenantsShareADistinguisher(t *testing.T) {
	taken := make([]bool, 1<<24)
	route := moved
	var rd []byte
	for route.VNI = range uint32(1 << 24) {
		rd = appendDistinguisher(rd[:0], route)
		varying := int(rd[2])<<16 | int(rd[6])<<8 | int(rd[7])
		if taken[varying] {
			t.Fatalf("VNI %d has the distinguisher of a lower one: %x", route.VNI, rd)
		}
		taken[varying] = true
	}
}

func TestUpdatesThatSayNothingOrAreBroken(t *testing.T) {
	tests := []struct {
		name, old, new string // a change to movedOnTheWire
		broken         bool
	}{
		{"another family", "0019 46", "0001 01", false},
		{"no next hop", "46 04 0a010002 00", "46 04 00000000 00", false},
		{"an unknown type of route", "02 25", "63 25", false},
		{"an Ethernet tag", "00000000 30", "00000005 30", false},
		{"a route longer than its list", "02 25", "02 26", true},
		{"an address longer than its route", "20 64400009", "80 64400009", true},
		{"a next hop longer than its attribute", "46 04", "46 ff", true},
		{"an attribute longer than the message", "c0 10 18", "c0 10 19", true},
	}
	for _, tt := range tests {
		routes, _, err := DecodeUpdate(nil, unhex(t, strings.Replace(movedOnTheWire, tt.old, tt.new, 1))[HeaderSize:])
		if len(routes) > 0 || (err != nil) != tt.broken {
			t.Errorf("%s: decoded as %v, %v", tt.name, routes, err)
		}
	}
	if routes, end, err := DecodeUpdate(nil, AppendWithdrawal(nil, moved)[HeaderSize:]); len(routes) > 0 || end || err != nil {
		t.Errorf("a plain withdrawal decoded as %v, %v, %v", routes, end, err)
	}
	if _, end, err := DecodeUpdate(nil, AppendEndOfRIB(nil)[HeaderSize:]); !end || err != nil {
		t.Errorf("End-of-RIB decoded as %v, %v", end, err)
	}
}

// viaGoBGP is what DecodeUpdate should make of a message, by a codec that we did not write.
func viaGoBGP(message []byte) (routes []location.Route, err error) {
	parsed, err := bgp.ParseBGPMessage(message)
	if err != nil {
		return nil, err
	}
	var reach, unreach []bgp.PathNLRI
	var host netip.Addr
	var sequences []uint32
	seen := map[bgp.BGPAttrType]bool{}
	for _, attribute := range parsed.Body.(*bgp.BGPUpdate).PathAttributes {
		if seen[attribute.GetType()] {
			continue
		}
		seen[attribute.GetType()] = true
		switch a := attribute.(type) {
		case *bgp.PathAttributeMpReachNLRI:
			if a.Nexthop.Is4() && !a.Nexthop.IsUnspecified() {
				reach, host = a.Value, a.Nexthop
			}
		case *bgp.PathAttributeMpUnreachNLRI:
			unreach = a.Value
		case *bgp.PathAttributeExtendedCommunities:
			for _, community := range a.Value {
				if mobility, ok := community.(*bgp.MacMobilityExtended); ok {
					sequences = append(sequences, mobility.Sequence)
				}
			}
		}
	}
	if len(sequences) > 0 {
		routes = macRoutes(unreach, netip.Addr{}, sequences[0])
	}
	return append(routes, macRoutes(reach, host, append(sequences, 0)[0])...), nil
}

func macRoutes(list []bgp.PathNLRI, host netip.Addr, sequence uint32) (routes []location.Route) {
	for _, item := range list {
		nlri, ok := item.NLRI.(*bgp.EVPNNLRI)
		if !ok {
			continue
		}
		r, ok := nlri.RouteTypeData.(*bgp.EVPNMacIPAdvertisementRoute)
		if !ok || r.ETag != 0 || r.MacAddressLength != 48 {
			continue
		}
		route := location.At(fleet.NIC{VNI: r.Labels[0], MAC: fleet.MAC(r.MacAddress), IP: r.IPAddress}, host, sequence)
		if last := len(routes) - 1; route.IP.Is6() && last >= 0 && routes[last].Key == route.Key {
			routes[last].IP6 = route.IP
		} else if !route.IP.Is6() && !route.IP.IsUnspecified() {
			routes = append(routes, route)
		}
	}
	return routes
}

func TestGoBGPReadsWhatFerryWrites(t *testing.T) {
	addrs := rapid.SampledFrom([]netip.Addr{{}, moved.Host, moved.IP})
	rapid.Check(t, func(t *rapid.T) {
		var routes []location.Route
		for range rapid.IntRange(0, 5).Draw(t, "runs") {
			r := location.Route{Host: addrs.Draw(t, "host"), IP: addrs.Draw(t, "ip"), Sequence: rapid.Uint32().Draw(t, "sequence")}
			r.IP6 = rapid.SampledFrom([]netip.Addr{{}, netip.MustParseAddr("fd00::9")}).Draw(t, "ip6")
			r.VNI = rapid.Uint32Max(1<<24-1).Draw(t, "vni")
			for i := range rapid.SampledFrom([]int{1, 2, 43, 44, 100, 250}).Draw(t, "length") {
				r.MAC = fleet.MAC{5: byte(i)}
				routes = append(routes, r)
			}
		}
		var ours, theirs []location.Route
		for stream := AppendRoutes(nil, routes, addrs.Draw(t, "cluster")); len(stream) > 0; {
			m, size, err := Next(stream)
			if err != nil || len(Cut(stream, size+HeaderSize)) != size {
				t.Fatalf("a message of %d bytes: %v", size, err)
			}
			some, theirErr := viaGoBGP(stream[:size])
			ours, _, err = DecodeUpdate(ours, m.Body)
			if err := errors.Join(err, theirErr); err != nil {
				t.Fatal(err)
			}
			theirs, stream = append(theirs, some...), stream[size:]
		}
		if !slices.Equal(ours, routes) || !slices.Equal(theirs, routes) {
			t.Fatalf("wrote %v\nread %v\nGoBGP read %v", routes, ours, theirs)
		}
	})
}

func FuzzUpdateAgainstGoBGP(f *testing.F) {
	other := moved
	other.IP, other.MAC[0] = netip.Addr{}, 6
	other.IP6 = netip.MustParseAddr("fd00::9")
	for _, seed := range [][]byte{
		AppendRoutes(nil, []location.Route{moved, other}, cluster),
		AppendRoutes(nil, []location.Route{location.Tombstone(nic, 8)}, cluster),
		AppendWithdrawal(nil, moved),
		AppendEndOfRIB(nil),
	} {
		f.Add(seed[HeaderSize:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		ours, _, err := DecodeUpdate(nil, body)
		if len(body) > MaxSize-HeaderSize {
			return
		}
		theirs, theirErr := viaGoBGP(append(appendHeader(nil, Update, len(body)), body...))
		if err == nil && theirErr == nil && !slices.Equal(ours, theirs) {
			t.Errorf("read %v, and GoBGP read %v", ours, theirs)
		}
		if err != nil && len(ours) > 0 {
			t.Errorf("read %v from a broken update: %v", ours, err)
		}
	})
}

func FuzzStream(f *testing.F) {
	open, _ := AppendOpen(nil, Speaker{ID: cluster, Hold: time.Minute, Ferry: true})
	f.Add(AppendKeepalive(open))
	f.Add(AppendNotification(nil, Rejected("no")))
	f.Add(AppendMark(AppendDigest(nil, Audit, new(location.Digest)), Confirm, 7))
	f.Add(AppendHolding(nil, 3, []location.Route{moved}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for m, size, _ := Next(stream); size > 0; m, size, _ = Next(stream) {
			DecodeOpen(m.Body)
			DecodeNotification(m.Body)
			DecodeDigest(m.Body)
			DecodeMark(m.Body)
			if bucket, _, _ := DecodeHolding(m.Body); bucket >= location.Buckets {
				t.Errorf("there is no bucket %d", bucket)
			}
			stream = stream[size:]
		}
	})
}

func TestOpen(t *testing.T) {
	for _, want := range []Speaker{{cluster, time.Minute, false, false, 4200000001}, {cluster, 9 * time.Second, true, true, AS}} {
		open, _ := AppendOpen(nil, want)
		if got, err := DecodeOpen(open[HeaderSize:]); got != want || err != nil {
			t.Errorf("%v came back as %v, %v", want, got, err)
		}
	}
	evpn := []bgp.OptionParameterInterface{bgp.NewOptionParameterCapability([]bgp.ParameterCapabilityInterface{bgp.NewCapMultiProtocol(bgp.RF_EVPN)})}
	for cure, open := range map[string]bgp.BGPOpen{
		"put it in another":      {Version: 4, MyAS: 0, HoldTime: 9, ID: cluster, OptParams: evpn},
		"give it 3s or more":     {Version: 4, MyAS: AS, HoldTime: 0, ID: cluster, OptParams: evpn},
		"activate its l2vpn evp": {Version: 4, MyAS: AS, HoldTime: 9, ID: cluster},
	} {
		body, _ := open.Serialize()
		if _, err := DecodeOpen(body); !strings.Contains(fmt.Sprint(err), cure) {
			t.Errorf("refused with %q, want %q", err, cure)
		}
	}
}

func BenchmarkDecodeUpdate(b *testing.B) {
	body, routes := unhex(b, movedOnTheWire)[HeaderSize:], make([]location.Route, 1)
	for b.Loop() {
		DecodeUpdate(routes[:0], body)
	}
}

func BenchmarkDecodeUpdateWithGoBGP(b *testing.B) {
	message := unhex(b, movedOnTheWire)
	for b.Loop() {
		bgp.ParseBGPMessage(message)
	}
}
