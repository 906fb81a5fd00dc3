package evpn

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/network/location"
)

const (
	routeTypeFlood     = 3
	attrPMSITunnel     = 22
	ingressReplication = 6 // a kind of PMSI tunnel (RFC 6514, section 5)
)

// A FloodRoute says that a host wants a copy of a tenant's broadcasts and multicasts. It is
// an EVPN type-3 route (RFC 7432, section 7.3). Only third parties are sent these: Ferry's own
// hosts flood by the type-2 routes.
type FloodRoute struct {
	VNI  uint32
	Host netip.Addr
}

// Compare orders routes by tenant, and then by host.
func (r FloodRoute) Compare(other FloodRoute) int {
	return cmp.Or(cmp.Compare(r.VNI, other.VNI), r.Host.Compare(other.Host))
}

// AppendFloodRoutes appends an UPDATE for each route.
func (s Sender) AppendFloodRoutes(b []byte, routes []FloodRoute) []byte {
	for _, r := range routes {
		b = appendUpdate(b, func(b []byte) []byte { return s.appendFloodAttributes(b, r) })
	}
	return b
}

// AppendFloodWithdrawals appends the UPDATEs that end routes.
func AppendFloodWithdrawals(b []byte, routes []FloodRoute) []byte {
	for some := range slices.Chunk(routes, listSize/ipv4Size) {
		b = appendUpdate(b, func(b []byte) []byte { return appendFloodList(b, attrUnreach, nil, some...) })
	}
	return b
}

func (s Sender) appendFloodAttributes(b []byte, r FloodRoute) []byte {
	host := r.Host.AsSlice()
	b = append(b, flagTransitive, attrOrigin, 1, 0)
	b = append(b, flagTransitive, attrASPath, 0)
	b = append(b, flagTransitive, attrLocalPref, 4, 0, 0, 0, 100)
	if s.Cluster.IsValid() {
		b = append(append(b, flagOptional, attrOriginatorID, 4), host...)
		b = append(append(b, flagOptional, attrClusterList, 4), s.Cluster.AsSlice()...)
	}
	b = appendFloodList(b, attrReach, slices.Concat([]byte{4}, host, []byte{0}), r)
	b = append(b, flagOptional|flagTransitive, attrCommunities, 2*8)
	b = s.appendTarget(b, r.VNI)
	b = append(b, communityVXLAN...)
	b = append(b, flagOptional|flagTransitive, attrPMSITunnel, 2+labelSize+4, 0, ingressReplication)
	return append(append(b, byte(r.VNI>>16), byte(r.VNI>>8), byte(r.VNI)), host...)
}

func appendFloodList(b []byte, attribute byte, nextHop []byte, routes ...FloodRoute) []byte {
	const routeSize = 8 + 4 + 1 + 4 // a distinguisher, a tag, and an address after its length
	b = append(b, flagOptional|flagLong, attribute)
	b = binary.BigEndian.AppendUint16(b, uint16(len(family)+len(nextHop)+len(routes)*(2+routeSize)))
	b = append(append(b, family...), nextHop...)
	for _, r := range routes {
		b = append(b, routeTypeFlood, routeSize)
		b = appendDistinguisher(b, location.Route{Key: location.Key{VNI: r.VNI}, Host: r.Host})
		b = append(append(b, 0, 0, 0, 0, 32), r.Host.AsSlice()...)
	}
	return b
}
