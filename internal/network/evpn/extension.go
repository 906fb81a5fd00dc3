package evpn

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/network/location"
)

// Ferry's own messages pass only between two Speakers that both say Ferry.
//
//	endpoint                      reflector
//	Catchup(digest)           →
//	                          ←   UPDATEs for the buckets that differ, End-of-RIB
//	                              or, once:
//	                          ←   UPDATEs for the latest routes in those buckets, Recompare
//	Catchup(digest)           →
//
//	                          ←   Recompare, if the endpoint has fallen far behind
//
//	                          ←   Confirm(mark)
//	Confirmed(mark)           →   all that came before it is installed
//
//	                          ←   Audit(digest)
//	Holding(bucket, routes)…  →   for the buckets that differ
//	Audited                   →
//
//	                          ←   Hosts(added, removed)…, from an empty list at first
//	                          ←   Rights(added, removed)…, likewise
//	                          ←   Outlived, if the store has begun again since the reflector started; likewise
//	                          ←   Dropped(sequence): no route will follow that a tombstone up to it has ended; likewise
const (
	Catchup Type = 240 + iota
	Confirm
	Confirmed
	Audit
	Holding
	Audited
	Hosts
	Recompare
	Rights
	Outlived
	Dropped
)

// AppendOutlived appends an Outlived.
func AppendOutlived(b []byte) []byte { return appendHeader(b, Outlived, 0) }

// AppendRecompare appends a Recompare.
func AppendRecompare(b []byte) []byte { return appendHeader(b, Recompare, 0) }

// AppendDigest appends a Catchup or an Audit.
func AppendDigest(b []byte, t Type, d *location.Digest) []byte {
	b = appendHeader(b, t, 4*len(d))
	for _, sum := range d {
		b = binary.BigEndian.AppendUint32(b, sum)
	}
	return b
}

// DecodeDigest reads a Catchup or an Audit.
func DecodeDigest(body []byte) (*location.Digest, error) {
	d := new(location.Digest)
	if len(body) != 4*len(d) {
		return nil, malformed("digest")
	}
	for i := range d {
		d[i] = binary.BigEndian.Uint32(body[4*i:])
	}
	return d, nil
}

// AppendMark appends a Confirm, a Confirmed or a Dropped, or an Audited, whose mark is the
// number of buckets that differ.
func AppendMark(b []byte, t Type, mark uint64) []byte {
	return binary.BigEndian.AppendUint64(appendHeader(b, t, 8), mark)
}

// DecodeMark reads what AppendMark wrote.
func DecodeMark(body []byte) (uint64, error) {
	if len(body) != 8 {
		return 0, malformed("mark")
	}
	return binary.BigEndian.Uint64(body), nil
}

// AppendHolding appends the Holding messages that list one bucket of a table:
// at least one, even if the bucket is empty. The body of each is the bucket's
// number, and then that of an UPDATE.
func AppendHolding(b []byte, bucket int, routes []location.Route) []byte {
	updates := AppendRoutes(nil, routes, netip.Addr{})
	if len(routes) == 0 {
		updates = AppendEndOfRIB(nil)
	}
	for len(updates) > 0 {
		m, size, _ := Next(updates)
		b = binary.BigEndian.AppendUint16(appendHeader(b, Holding, 2+len(m.Body)), uint16(bucket))
		b, updates = append(b, m.Body...), updates[size:]
	}
	return b
}

// DecodeHolding reads a Holding.
func DecodeHolding(body []byte) (bucket int, routes []location.Route, err error) {
	if len(body) < 2 || binary.BigEndian.Uint16(body) >= location.Buckets {
		return 0, nil, malformed("holding")
	}
	routes, _, err = DecodeUpdate(nil, body[2:])
	return int(binary.BigEndian.Uint16(body)), routes, err
}

// A Hosts message has a byte that is 1 in the last message of a change, the revision, the
// incarnation and the added addresses (each after its length), and the removed addresses.
const hostsPerMessage = 900

// AppendHosts appends the Hosts messages that carry one change to the list of hosts.
func AppendHosts(b []byte, c location.HostChanges) []byte {
	for last := byte(0); last == 0; {
		added := c.Added[:min(len(c.Added), hostsPerMessage)]
		removed := c.Removed[:min(len(c.Removed), hostsPerMessage-len(added))]
		if c.Added, c.Removed = c.Added[len(added):], c.Removed[len(removed):]; len(c.Added)+len(c.Removed) == 0 {
			last = 1
		}
		body := binary.BigEndian.AppendUint64([]byte{last}, uint64(c.Revision))
		body = append(binary.BigEndian.AppendUint16(body, uint16(len(c.Incarnation))), c.Incarnation...)
		body = binary.BigEndian.AppendUint16(body, uint16(4*len(added)))
		for _, addr := range slices.Concat(added, removed) {
			body = append(body, addr.AsSlice()...)
		}
		b = append(appendHeader(b, Hosts, len(body)), body...)
	}
	return b
}

// DecodeHosts reads a Hosts, and reports whether it is the last of its change.
func DecodeHosts(body []byte) (c location.HostChanges, last bool, err error) {
	head, rest, _ := cut(body, 1+8)
	incarnation, rest, _ := cutLong(rest)
	added, removed, ok := cutLong(rest)
	if !ok || len(added)%4 != 0 || len(removed)%4 != 0 {
		return c, false, malformed("list of hosts")
	}
	addrs := func(packed []byte) (all []netip.Addr) {
		for addr := range slices.Chunk(packed, 4) {
			all = append(all, netip.AddrFrom4([4]byte(addr)))
		}
		return all
	}
	revision := int64(binary.BigEndian.Uint64(head[1:]))
	return location.HostChanges{Incarnation: string(incarnation), Revision: revision, Added: addrs(added), Removed: addrs(removed)}, head[0] == 1, nil
}
