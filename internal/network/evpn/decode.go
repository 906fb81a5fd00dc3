package evpn

import (
	"encoding/binary"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// DecodeUpdate appends the routes and tombstones in an UPDATE, and reports
// whether it is an End-of-RIB. On an error it appends nothing.
//
// A VM's IPv6 address is in a second type-2 route, right after the VM's first. The
// two make one Route, so that a table never has half of a move.
//
// It passes over all that cannot say where one of Ferry's VMs is: other families
// and route types, an IPv6 route on its own, Ethernet tags, and withdrawals that have no
// sequence. Nothing that outranks the sequence in plain EVPN, such as the
// sticky flag or the gateway community, is read at all.
func DecodeUpdate(routes []location.Route, body []byte) (all []location.Route, endOfRIB bool, err error) {
	var a attributes
	if err := a.decode(body); err != nil {
		return routes, false, err
	}
	all = routes
	sequence, sequenced := mobility(a.communities)
	withdrawn, withdraws := inFamily(a.unreach)
	if withdraws && sequenced {
		all, err = decodeRoutes(all, withdrawn, netip.Addr{}, sequence)
	}
	if reach, ok := inFamily(a.reach); ok && err == nil {
		all, err = decodeReach(all, reach, sequence)
	}
	if err != nil {
		return routes, false, err
	}
	return all, withdraws && len(withdrawn) == 0 && a.reach == nil, nil
}

func decodeReach(routes []location.Route, reach []byte, sequence uint32) ([]location.Route, error) {
	if len(reach) == 0 || len(reach) < 1+int(reach[0])+1 {
		return nil, malformed("next hop")
	}
	if reach[0] != 4 || [4]byte(reach[1:]) == [4]byte{} {
		return routes, nil
	}
	return decodeRoutes(routes, reach[1+4+1:], netip.AddrFrom4([4]byte(reach[1:])), sequence)
}

// attributes holds the values of those that matter, or nil for one that is absent.
type attributes struct{ reach, unreach, communities []byte }

func (a *attributes) decode(body []byte) error {
	_, rest, ok := cutLong(body) // IPv4 withdrawals
	if ok {
		rest, _, ok = cutLong(rest)
	}
	for ok && len(rest) > 0 {
		if len(rest) < 3 {
			return malformed("attribute")
		}
		var value []byte
		flags, attribute := rest[0], rest[1]
		if flags&flagLong != 0 {
			value, rest, ok = cutLong(rest[2:])
		} else {
			value, rest, ok = cut(rest[3:], int(rest[2]))
		}
		// Of a repeated attribute the first counts (RFC 7606, section 3).
		switch {
		case attribute == attrReach && a.reach == nil:
			a.reach = value
		case attribute == attrUnreach && a.unreach == nil:
			a.unreach = value
		case attribute == attrCommunities && a.communities == nil:
			a.communities = value
		}
	}
	if !ok {
		return malformed("attribute list")
	}
	return nil
}

func inFamily(value []byte) (rest []byte, ok bool) {
	if len(value) < len(family) || string(value[:len(family)]) != family {
		return nil, false
	}
	return value[len(family):], true
}

// mobility finds the first MAC Mobility community. Without one the sequence is 0.
func mobility(communities []byte) (sequence uint32, found bool) {
	for ; len(communities) >= 8; communities = communities[8:] {
		if string(communities[:2]) == communityMobility {
			return binary.BigEndian.Uint32(communities[4:]), true
		}
	}
	return 0, false
}

func decodeRoutes(routes []location.Route, list []byte, host netip.Addr, sequence uint32) ([]location.Route, error) {
	first := len(routes)
	for len(list) > 0 {
		if len(list) < 2 || len(list) < 2+int(list[1]) {
			return nil, malformed("route list")
		}
		routeType, route := list[0], list[2:2+int(list[1])]
		list = list[2+len(route):]
		if routeType != routeTypeMAC {
			continue
		}
		if len(route) < atIP || len(route) < atIP+int(route[atIPBits]/8)+labelSize {
			return nil, malformed("MAC route")
		}
		if route[atMACBits] != 48 || [4]byte(route[atTag:]) != [4]byte{} {
			continue
		}
		label := route[atIP+int(route[atIPBits]/8):]
		key := location.Key{VNI: uint32(label[0])<<16 | uint32(label[1])<<8 | uint32(label[2]), MAC: fleet.MAC(route[atMAC:])}
		switch bits := route[atIPBits]; {
		case bits == 0, bits == 32 && [4]byte(route[atIP:]) != [4]byte{}:
			routes = append(routes, location.Route{})
			r := &routes[len(routes)-1]
			r.Key = key
			r.Host = host
			r.Sequence = sequence
			if bits == 32 {
				r.IP = netip.AddrFrom4([4]byte(route[atIP:]))
			}
		case bits == 128 && len(routes) > first && routes[len(routes)-1].Key == key:
			routes[len(routes)-1].IP6 = netip.AddrFrom16([16]byte(route[atIP:]))
		}
	}
	return routes, nil
}

// cutLong splits off a field that follows its two-byte length.
func cutLong(b []byte) (field, rest []byte, ok bool) {
	if len(b) < 2 {
		return nil, nil, false
	}
	return cut(b[2:], int(binary.BigEndian.Uint16(b)))
}

func cut(b []byte, size int) (field, rest []byte, ok bool) {
	if len(b) < size {
		return nil, nil, false
	}
	return b[:size], b[size:], true
}
