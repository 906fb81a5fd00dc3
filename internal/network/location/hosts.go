package location

import (
	"net/netip"
	"slices"
)

// A HostList is the addresses of the registered hosts, as the ledger had them at one
// revision. It is never changed, so it can be shared. The zero HostList is empty.
type HostList struct {
	Incarnation string // the store's; revisions are comparable only within one
	Revision    int64
	addrs       []uint32 // in order, each once
}

// A HostChanges turns one HostList into another.
type HostChanges struct {
	Incarnation    string
	Revision       int64
	Added, Removed []netip.Addr
}

// Contains reports whether a host has that address.
func (l HostList) Contains(addr netip.Addr) bool {
	_, found := slices.BinarySearch(l.addrs, packAddr(addr))
	return found
}

// ChangesTo returns what turns l into next.
func (l HostList) ChangesTo(next HostList) HostChanges {
	c := HostChanges{Incarnation: next.Incarnation, Revision: next.Revision}
	for old, now := l.addrs, next.addrs; len(old)+len(now) > 0; {
		switch {
		case len(now) == 0 || len(old) > 0 && old[0] < now[0]:
			c.Removed, old = append(c.Removed, unpackAddr(old[0])), old[1:]
		case len(old) == 0 || now[0] < old[0]:
			c.Added, now = append(c.Added, unpackAddr(now[0])), now[1:]
		default:
			old, now = old[1:], now[1:]
		}
	}
	return c
}

// Apply returns the list after the changes. It passes over addresses that are not IPv4.
func (l HostList) Apply(c HostChanges) HostList {
	added, removed := packSorted(c.Added), packSorted(c.Removed)
	addrs := make([]uint32, 0, len(l.addrs)+len(added))
	for _, addr := range l.addrs {
		for ; len(added) > 0 && added[0] <= addr; added = added[1:] {
			addrs = append(addrs, added[0])
		}
		if _, gone := slices.BinarySearch(removed, addr); !gone {
			addrs = append(addrs, addr)
		}
	}
	return HostList{c.Incarnation, c.Revision, slices.Compact(append(addrs, added...))}
}

func packSorted(addrs []netip.Addr) (packed []uint32) {
	for _, addr := range addrs {
		if number := packAddr(addr); number != 0 {
			packed = append(packed, number)
		}
	}
	slices.Sort(packed)
	return packed
}
