package evpn

import (
	"encoding/binary"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// DecodeUpdate gives take each route and tombstone in an UPDATE, and stops at
// its first error. It reports whether the message is an End-of-RIB.
//
// It passes over all that cannot say where one of Ferry's VMs is: other
// families and route types, IPv6, Ethernet tags, and withdrawals that have no
// sequence. Nothing that outranks the sequence in plain EVPN, such as the
// sticky flag or the gateway community, is read at all.
func DecodeUpdate(body []byte, take func(location.Route) error) (endOfRIB bool, err error) {
	var a attributes
	if err := a.decode(body); err != nil {
		return false, err
	}
	sequence, sequenced := mobility(a.communities)
	if withdrawn, ok := inFamily(a.unreach); ok {
		endOfRIB = len(withdrawn) == 0 && a.reach == nil
		if sequenced {
			if err := decodeRoutes(withdrawn, location.Route{Sequence: sequence}, take); err != nil {
				return false, err
			}
		}
	}
	reach, ok := inFamily(a.reach)
	if !ok {
		return endOfRIB, nil
	}
	if len(reach) == 0 || len(reach) < 1+int(reach[0])+1 {
		return false, malformed("next hop")
	}
	if reach[0] != 4 || [4]byte(reach[1:]) == [4]byte{} {
		return false, nil
	}
	return false, decodeRoutes(reach[1+4+1:], location.Route{Host: netip.AddrFrom4([4]byte(reach[1:])), Sequence: sequence}, take)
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

// decodeRoutes fills in r, which has the host and sequence, for each route in list.
func decodeRoutes(list []byte, r location.Route, take func(location.Route) error) error {
	for len(list) > 0 {
		if len(list) < 2 || len(list) < 2+int(list[1]) {
			return malformed("route list")
		}
		routeType, route := list[0], list[2:2+int(list[1])]
		list = list[2+len(route):]
		if routeType != routeTypeMAC {
			continue
		}
		if len(route) < atIP || len(route) < atIP+int(route[atIPBits]/8)+labelSize {
			return malformed("MAC route")
		}
		if route[atMACBits] != 48 || [4]byte(route[atTag:]) != [4]byte{} {
			continue
		}
		label := route[atIP:]
		switch route[atIPBits] {
		case 0:
			r.IP = netip.Addr{}
		case 32:
			r.IP, label = netip.AddrFrom4([4]byte(label)), label[4:]
		default:
			continue
		}
		r.MAC = fleet.MAC(route[atMAC:])
		r.VNI = uint32(label[0])<<16 | uint32(label[1])<<8 | uint32(label[2])
		if r.IP.IsUnspecified() {
			continue
		}
		if err := take(r); err != nil {
			return err
		}
	}
	return nil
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
