package evpn

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/network/location"
)

// Path attributes, and their flags.
const (
	attrOrigin       = 1
	attrASPath       = 2
	attrLocalPref    = 5
	attrOriginatorID = 9
	attrClusterList  = 10
	attrReach        = 14
	attrUnreach      = 15
	attrCommunities  = 16 // extended ones

	flagOptional   = 0x80
	flagTransitive = 0x40
	flagLong       = 0x10 // its length takes two bytes
)

const (
	family       = "\x00\x19\x46" // AFI 25 (L2VPN), SAFI 70 (EVPN)
	routeTypeMAC = 2

	communityTarget   = "\x00\x02"                         // then a two-byte AS and a number
	communityVXLAN    = "\x03\x0c\x00\x00\x00\x00\x00\x08" // encapsulation
	communityMobility = "\x06\x00"                         // then flags, a zero, and the sequence

	// Where the fields of a type-2 route lie (RFC 7432, section 7.2).
	atTag, atMACBits, atMAC, atIPBits, atIP = 18, 22, 23, 29, 30

	labelSize = 3

	// A route takes ipv4Size, and ipv6Size more if it has an IPv6 address. A list of
	// listSize leaves room for an UPDATE's attributes.
	ipv4Size = 2 + atIP + 4 + labelSize
	ipv6Size = 2 + atIP + 16 + labelSize
	listSize = 100 * ipv4Size
)

// A Sender is what a route's attributes say of who sends it.
type Sender struct {
	Cluster netip.Addr // a reflector's id; zero for a host that advertises its own routes
	AS      uint32
}

// appendTarget appends the route target that speakers derive from their AS and a VNI. As FRR does,
// it takes the low 16 bits of a longer AS.
func (s Sender) appendTarget(b []byte, vni uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(append(b, communityTarget...), uint16(s.AS)), vni)
}

// AppendRoutes is Sender.AppendRoutes between Ferry's own nodes.
func AppendRoutes(b []byte, routes []location.Route, cluster netip.Addr) []byte {
	return Sender{cluster, AS}.AppendRoutes(b, routes)
}

// AppendRoutes appends UPDATEs for routes, which it sorts so that those with one
// host, tenant and sequence can share a message.
//
// A tombstone goes as a withdrawal that carries the MAC Mobility community,
// which only Ferry understands.
func (s Sender) AppendRoutes(b []byte, routes []location.Route) []byte {
	slices.SortFunc(routes, compareAttributes)
	for len(routes) > 0 {
		n := 1
		for n < len(routes) && n < listSize/ipv4Size && compareAttributes(routes[0], routes[n]) == 0 {
			n++
		}
		n = fitting(routes[:n])
		b = appendUpdate(b, func(b []byte) []byte { return s.appendAttributes(b, routes[:n]) })
		routes = routes[n:]
	}
	return b
}

func compareAttributes(a, b location.Route) int {
	return cmp.Or(a.Host.Compare(b.Host), cmp.Compare(a.VNI, b.VNI), cmp.Compare(a.Sequence, b.Sequence))
}

// fitting returns how many of the first routes fit in one UPDATE.
func fitting(routes []location.Route) int {
	size := 0
	for n := range routes {
		size += ipv4Size
		if routes[n].IP6.IsValid() {
			size += ipv6Size
		}
		if size > listSize {
			return n
		}
	}
	return len(routes)
}

// AppendWithdrawal appends ordinary withdrawals, which say that the hosts of
// routes no longer have those VMs.
func AppendWithdrawal(b []byte, routes ...location.Route) []byte {
	for len(routes) > 0 {
		n := fitting(routes)
		b = appendUpdate(b, func(b []byte) []byte { return appendRouteList(b, attrUnreach, nil, routes[:n]) })
		routes = routes[n:]
	}
	return b
}

// AppendEndOfRIB appends the mark that follows a whole table (RFC 4724).
func AppendEndOfRIB(b []byte) []byte {
	return appendUpdate(b, func(b []byte) []byte { return appendRouteList(b, attrUnreach, nil, nil) })
}

func appendUpdate(b []byte, attributes func([]byte) []byte) []byte {
	start := len(b)
	b = append(appendHeader(b, Update, 0), 0, 0, 0, 0) // no IPv4 withdrawals; the attributes' length
	first := len(b)
	b = attributes(b)
	binary.BigEndian.PutUint16(b[start+len(marker):], uint16(len(b)-start))
	binary.BigEndian.PutUint16(b[first-2:], uint16(len(b)-first))
	return b
}

func (s Sender) appendAttributes(b []byte, routes []location.Route) []byte {
	shared := routes[0]
	b = append(b, flagTransitive, attrOrigin, 1, 0)
	b = append(b, flagTransitive, attrASPath, 0)
	b = append(b, flagTransitive, attrLocalPref, 4, 0, 0, 0, 100)
	if shared.Deleted() {
		b = appendRouteList(b, attrUnreach, nil, routes)
	} else {
		host := shared.Host.As4()
		if s.Cluster.IsValid() {
			b = append(append(b, flagOptional, attrOriginatorID, 4), host[:]...)
			b = append(append(b, flagOptional, attrClusterList, 4), s.Cluster.AsSlice()...)
		}
		b = appendRouteList(b, attrReach, []byte{4, host[0], host[1], host[2], host[3], 0}, routes)
	}
	b = append(b, flagOptional|flagTransitive, attrCommunities, 3*8)
	b = s.appendTarget(b, shared.VNI)
	b = append(b, communityVXLAN...)
	return binary.BigEndian.AppendUint32(append(b, communityMobility+"\x00\x00"...), shared.Sequence)
}

func appendRouteList(b []byte, attribute byte, nextHop []byte, routes []location.Route) []byte {
	b = append(b, flagOptional|flagLong, attribute, 0, 0)
	first := len(b)
	b = append(append(b, family...), nextHop...)
	for _, r := range routes {
		b = appendRoute(b, r, r.IP.AsSlice())
		if r.IP6.IsValid() { // EVPN has a route for each address
			b = appendRoute(b, r, r.IP6.AsSlice())
		}
	}
	binary.BigEndian.PutUint16(b[first-2:], uint16(len(b)-first))
	return b
}

func appendRoute(b []byte, r location.Route, ip []byte) []byte {
	b = append(b, routeTypeMAC, byte(atIP+len(ip)+labelSize))
	b = appendDistinguisher(b, r)
	b = append(b, make([]byte, 10+4)...) // no Ethernet segment, and no tag
	b = append(append(b, 48), r.MAC[:]...)
	b = append(append(b, byte(8*len(ip))), ip...)
	return append(b, byte(r.VNI>>16), byte(r.VNI>>8), byte(r.VNI))
}

// appendDistinguisher appends HOST:NUMBER (RFC 7432, section 7.9), so that to
// other speakers a VM's old and new locations are two routes. Ferry ignores it.
//
// Two tenants' routes must differ too, and the number holds only 16 of a VNI's 24 bits. So the
// VNI's first byte is folded into the host's, which nearly all fleets' hosts have in common.
func appendDistinguisher(b []byte, r location.Route) []byte {
	var host [4]byte
	if !r.Deleted() {
		host = r.Host.As4()
	}
	host[0] ^= byte(r.VNI >> 16)
	return binary.BigEndian.AppendUint16(append(append(b, 0, 1), host[:]...), uint16(r.VNI^r.VNI>>8))
}
