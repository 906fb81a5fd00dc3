package location

import "net/netip"

// Buckets is the number of parts in which tables are compared. Their sums fit
// in one BGP message.
const Buckets = 1000

// A Digest has a checksum for each bucket of a table. Two tables need exchange
// only the buckets whose sums differ.
type Digest [Buckets]uint32

// Toggle adds r to the digest, or takes it out again.
func (d *Digest) Toggle(r Route) { d.toggle(r.Key.hash(), r.place(), r.IP6) }

func (d *Digest) toggle(hash uint64, p place, ip6 netip.Addr) {
	sum := mix(hash+uint64(p.sequence), uint64(p.ip)<<32|uint64(p.host))
	if ip6.IsValid() {
		ip := ip6.As16()
		sum = mix(sum, mix(le.Uint64(ip[:]), le.Uint64(ip[8:])))
	}
	d[bucket(hash, p.host)] ^= uint32(sum)
}

// Differs lists the buckets in which d and other disagree.
func (d *Digest) Differs(other *Digest) []int {
	var buckets []int
	for i := range d {
		if d[i] != other[i] {
			buckets = append(buckets, i)
		}
	}
	return buckets
}

// Bucket is the part of a table that r is compared in. It goes by host, since
// only routes to one host can share a BGP update: a bucket then travels in a
// third of the bytes.
func (r Route) Bucket() int { return bucket(r.Key.hash(), packAddr(r.Host)) }

func bucket(hash uint64, host uint32) int {
	if host == 0 {
		return int(hash % Buckets)
	}
	return int(host % Buckets)
}
