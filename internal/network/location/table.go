package location

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Table holds the winning route of every key that it has heard of. The zero
// Table is empty. It is not safe for concurrent use.
//
// A Go map would take over 100 bytes a route. This takes 27, and has almost no
// pointers for the collector to follow: entries lie packed in the order they
// came, and are found through an open-addressed index. Keys are never removed.
type Table struct {
	chunks []*[chunkSize]entry
	count  uint32

	// A slot of index is zero, or an entry's number plus one above tagBits of
	// its key's hash. The tag saves fetching the entries of other keys.
	index []uint32

	digest Digest
}

const (
	chunkSize = 1560 // fills the allocator's 32 KiB class
	tagBits   = 6    // leaves numbers for 67 million keys
	tagMask   = 1<<tagBits - 1
)

// An entry is a Route in 21 bytes. An absent address is all zeros.
type entry struct {
	key      packedKey
	ip, host [4]byte
	sequence [4]byte
}

type packedKey struct {
	mac fleet.MAC
	vni [3]byte
}

// Len counts the keys, those of tombstones too.
func (t *Table) Len() int { return int(t.count) }

// Get returns the winning route of key, which may be a tombstone.
func (t *Table) Get(key Key) (Route, bool) {
	if e, _ := t.find(packKey(key), key.hash()); e != nil {
		return e.route(), true
	}
	return Route{}, false
}

// Wants reports whether Apply would take r.
func (t *Table) Wants(r Route) bool {
	old, known := t.Get(r.Key)
	return !known || r.Beats(old)
}

// Apply takes r if it beats the route that the table has, and reports whether it did.
func (t *Table) Apply(r Route) bool {
	if 5*int(t.count) >= 4*len(t.index) {
		t.grow()
	}
	key, hash := packKey(r.Key), r.Key.hash()
	e, slot := t.find(key, hash)
	if e == nil {
		e = t.add(slot, hash)
	} else if old := e.route(); r.Beats(old) {
		t.digest.Toggle(old)
	} else {
		return false
	}
	e.key, e.ip, e.host = key, packAddr(r.IP), packAddr(r.Host)
	binary.LittleEndian.PutUint32(e.sequence[:], r.Sequence)
	t.digest.Toggle(r)
	return true
}

// All yields every winning route, tombstones too.
func (t *Table) All() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for n := range t.count {
			if !yield(t.entry(n).route()) {
				return
			}
		}
	}
}

// Digest sums the table up.
func (t *Table) Digest() Digest { return t.digest }

func (t *Table) entry(n uint32) *entry { return &t.chunks[n/chunkSize][n%chunkSize] }

// find returns key's entry, or else the free slot that would point to it.
func (t *Table) find(key packedKey, hash uint64) (*entry, int) {
	if len(t.index) == 0 {
		return nil, 0
	}
	slot := t.home(hash)
	for ; t.index[slot] != 0; slot = t.next(slot) {
		if held := t.index[slot]; held&tagMask == uint32(hash)&tagMask {
			if e := t.entry(held>>tagBits - 1); e.key == key {
				return e, slot
			}
		}
	}
	return nil, slot
}

func (t *Table) add(slot int, hash uint64) *entry {
	if t.count%chunkSize == 0 {
		t.chunks = append(t.chunks, new([chunkSize]entry))
	}
	t.count++
	t.index[slot] = t.count<<tagBits | uint32(hash)&tagMask
	return t.entry(t.count - 1)
}

func (t *Table) grow() {
	t.index = make([]uint32, max(2*len(t.index), 640))
	for n := range t.count {
		hash := t.entry(n).key.unpack().hash()
		slot := t.home(hash)
		for t.index[slot] != 0 {
			slot = t.next(slot)
		}
		t.index[slot] = (n+1)<<tagBits | uint32(hash)&tagMask
	}
}

func (t *Table) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.index)) >> 32) }

func (t *Table) next(slot int) int {
	if slot++; slot == len(t.index) {
		return 0
	}
	return slot
}

func (e *entry) route() Route {
	return Route{e.key.unpack(), unpackAddr(e.ip), unpackAddr(e.host), binary.LittleEndian.Uint32(e.sequence[:])}
}

func packKey(k Key) packedKey {
	return packedKey{k.MAC, [3]byte{byte(k.VNI), byte(k.VNI >> 8), byte(k.VNI >> 16)}}
}

func (k *packedKey) unpack() Key {
	return Key{uint32(k.vni[0]) | uint32(k.vni[1])<<8 | uint32(k.vni[2])<<16, k.mac}
}

func packAddr(a netip.Addr) [4]byte {
	if !a.Is4() {
		return [4]byte{}
	}
	return a.As4()
}

func unpackAddr(a [4]byte) netip.Addr {
	if a == [4]byte{} {
		return netip.Addr{}
	}
	return netip.AddrFrom4(a)
}

// hash needs no secret seed, since only the ledger makes keys. Digests are
// built on it, so it must be the same in every process and every version.
func (k Key) hash() uint64 {
	mac := uint64(binary.LittleEndian.Uint16(k.MAC[:])) | uint64(binary.LittleEndian.Uint32(k.MAC[2:]))<<16
	return mix(mix(mac, uint64(k.VNI)), 0)
}

func mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd1b54a32d192ed03)
	return hi ^ lo
}
