package location

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// An entry is a Route in 21 bytes: MAC 6, VNI 3, IP 4, host 4 and sequence 4. Its IPv6
// address is in the table's ip6s.
type entry [21]byte

// A packedKey and a place are a Route in numbers, which stay in registers. An
// absent address is 0.
type (
	packedKey struct {
		low uint64 // the MAC, and two bytes of the VNI
		top uint8
	}
	place struct{ ip, host, sequence uint32 }
)

var le = binary.LittleEndian

func (e *entry) key() packedKey { return packedKey{le.Uint64(e[:]), e[8]} }
func (e *entry) place() place   { return place{le.Uint32(e[9:]), le.Uint32(e[13:]), le.Uint32(e[17:])} }

func (e *entry) setKey(k packedKey) {
	le.PutUint64(e[:], k.low)
	e[8] = k.top
}

func (e *entry) setPlace(p place) {
	le.PutUint32(e[9:], p.ip)
	le.PutUint32(e[13:], p.host)
	le.PutUint32(e[17:], p.sequence)
}

func (e *entry) route() Route {
	p := e.place()
	return Route{Key: Key{le.Uint32(e[5:]) >> 8, [6]byte(e[:])}, IP: unpackAddr(p.ip), Host: unpackAddr(p.host), Sequence: p.sequence}
}

func (k *Key) pack() packedKey {
	return packedKey{uint64(le.Uint32(k.MAC[:])) | uint64(le.Uint16(k.MAC[4:]))<<32 | uint64(k.VNI)<<48, uint8(k.VNI >> 16)}
}

func (r *Route) place() place { return place{packAddr(r.IP), packAddr(r.Host), r.Sequence} }

func packAddr(a netip.Addr) uint32 {
	if !a.Is4() {
		return 0
	}
	four := a.As4()
	return binary.BigEndian.Uint32(four[:])
}

func unpackAddr(a uint32) netip.Addr {
	if a == 0 {
		return netip.Addr{}
	}
	var four [4]byte
	binary.BigEndian.PutUint32(four[:], a)
	return netip.AddrFrom4(four)
}

func (k *Key) hash() uint64 { return k.pack().hash() }

// hash needs no secret seed, since only the ledger makes keys. Digests are
// built on it, so it must be the same in every process and every version.
func (k packedKey) hash() uint64 { return mix(mix(k.low, uint64(k.top)), 0) }

func mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd1b54a32d192ed03)
	return hi ^ lo
}
