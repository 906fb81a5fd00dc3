package location

import (
	"maps"
	"net/netip"
	"slices"
)

// ip6s holds the IPv6 addresses of a table's entries, by the entries' numbers.
//
// Nearly every address is the one that its MAC gives itself in its tenant's /64. Such an
// address takes one bit here, and so does having none. Any other takes a place in a map.
type ip6s struct {
	usual   []uint64                // a bit for each entry
	subnets map[uint32]netip.Prefix // by VNI; never changed once set
	chosen  map[uint32][16]byte
}

func (s *ip6s) get(n uint32, key Key) netip.Addr {
	if int(n/64) < len(s.usual) && s.usual[n/64]&(1<<(n%64)) != 0 {
		return key.MAC.Address6(s.subnets[key.VNI])
	}
	if ip, ok := s.chosen[n]; ok {
		return netip.AddrFrom16(ip)
	}
	return netip.Addr{}
}

func (s *ip6s) set(n uint32, key Key, ip netip.Addr) {
	if s.subnets == nil {
		s.subnets = make(map[uint32]netip.Prefix)
		s.chosen = make(map[uint32][16]byte)
	}
	for len(s.usual) <= int(n/64) {
		s.usual = append(s.usual, 0)
	}
	s.usual[n/64] &^= 1 << (n % 64)
	delete(s.chosen, n)
	if !ip.IsValid() {
		return
	}
	subnet, known := s.subnets[key.VNI]
	if !known {
		subnet, _ = ip.Prefix(64)
	}
	if ip == key.MAC.Address6(subnet) {
		s.subnets[key.VNI] = subnet
		s.usual[n/64] |= 1 << (n % 64)
	} else {
		s.chosen[n] = ip.As16()
	}
}

func (s *ip6s) clone() ip6s {
	return ip6s{slices.Clone(s.usual), maps.Clone(s.subnets), maps.Clone(s.chosen)}
}
