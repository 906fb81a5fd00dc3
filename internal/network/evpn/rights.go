package evpn

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A Rights message is laid out as a Hosts is. In place of each address it has a VNI, a MAC and an
// IPv6 address, into which one of IPv4 is mapped.
const (
	rightSize        = 4 + 6 + 16
	rightsPerMessage = 140
)

// AppendRights appends the Rights messages that carry one change to the list of rights.
func AppendRights(b []byte, c location.RightChanges) []byte {
	for last := byte(0); last == 0; {
		added := c.Added[:min(len(c.Added), rightsPerMessage)]
		removed := c.Removed[:min(len(c.Removed), rightsPerMessage-len(added))]
		if c.Added, c.Removed = c.Added[len(added):], c.Removed[len(removed):]; len(c.Added)+len(c.Removed) == 0 {
			last = 1
		}
		body := binary.BigEndian.AppendUint64([]byte{last}, uint64(c.Revision))
		body = append(binary.BigEndian.AppendUint16(body, uint16(len(c.Incarnation))), c.Incarnation...)
		body = binary.BigEndian.AppendUint16(body, uint16(rightSize*len(added)))
		for _, r := range slices.Concat(added, removed) {
			addr := r.Addr.As16()
			body = append(append(binary.BigEndian.AppendUint32(body, r.VNI), r.MAC[:]...), addr[:]...)
		}
		b = append(appendHeader(b, Rights, len(body)), body...)
	}
	return b
}

// DecodeRights reads a Rights, and reports whether it is the last of its change.
func DecodeRights(body []byte) (c location.RightChanges, last bool, err error) {
	head, rest, _ := cut(body, 1+8)
	incarnation, rest, _ := cutLong(rest)
	added, removed, ok := cutLong(rest)
	if !ok || len(added)%rightSize != 0 || len(removed)%rightSize != 0 {
		return c, false, malformed("list of rights")
	}
	rights := func(packed []byte) (all []location.Right) {
		for r := range slices.Chunk(packed, rightSize) {
			key := location.Key{VNI: binary.BigEndian.Uint32(r), MAC: fleet.MAC(r[4:])}
			all = append(all, location.Right{Key: key, Addr: netip.AddrFrom16([16]byte(r[4+6:])).Unmap()})
		}
		return all
	}
	revision := int64(binary.BigEndian.Uint64(head[1:]))
	return location.RightChanges{Incarnation: string(incarnation), Revision: revision, Added: rights(added), Removed: rights(removed)}, head[0] == 1, nil
}
