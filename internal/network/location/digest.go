package location

import "encoding/binary"

// Buckets is the number of parts in which tables are compared. Their sums fit
// in one BGP message.
const Buckets = 1000

// A Digest has a checksum for each bucket of a table. Two tables need exchange
// only the buckets whose sums differ.
type Digest [Buckets]uint32

// Toggle adds r to the digest, or takes it out again.
func (d *Digest) Toggle(r Route) {
	ip, host := packAddr(r.IP), packAddr(r.Host)
	place := uint64(binary.LittleEndian.Uint32(ip[:]))<<32 | uint64(binary.LittleEndian.Uint32(host[:]))
	d[r.Bucket()] ^= uint32(mix(r.Key.hash()+uint64(r.Sequence), place))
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
func (r Route) Bucket() int {
	if r.Deleted() {
		return int(r.Key.hash() % Buckets)
	}
	host := packAddr(r.Host)
	return int(binary.BigEndian.Uint32(host[:]) % Buckets)
}
