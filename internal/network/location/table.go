package location

import (
	"iter"
	"net/netip"
	"slices"
)

// A Table holds the winning route of every key that it has heard of. The zero
// Table is empty. It is not safe for concurrent use.
//
// A Go map would take over 100 bytes a route. This takes 27, and has almost no
// pointers for the collector to follow: entries lie packed in the order they
// came, and are found through an open-addressed index.
type Table struct {
	chunks []*[chunkSize]entry
	count  uint32

	// A slot of index is zero, or an entry's number plus one above tagBits of
	// its key's hash. The tag saves fetching the entries of other keys.
	index []uint32

	base *Table // whose chunks and index this one may share; see Fork

	ip6s   ip6s
	digest Digest
	sink   uint32 // keeps the compiler from dropping prefetch's reads
}

const (
	chunkSize = 1560 // fills the allocator's 32 KiB class
	tagBits   = 6    // leaves numbers for 67 million keys
	tagMask   = 1<<tagBits - 1
)

// Len counts the keys, those of tombstones too.
func (t *Table) Len() int { return int(t.count) }

// Get returns the winning route of key, which may be a tombstone.
func (t *Table) Get(key Key) (Route, bool) {
	if e, slot := t.find(key.pack(), key.hash()); e != nil {
		return t.route(t.number(slot)), true
	}
	return Route{}, false
}

// Wants reports whether Apply would take r.
func (t *Table) Wants(r Route) bool {
	old, known := t.Get(r.Key)
	return !known || r.Beats(old)
}

// Apply takes r if it beats the route that the table has, and reports whether it did.
func (t *Table) Apply(r Route) (taken bool) {
	_ = t.apply(&r, r.Key.hash(), func(Route) error { // only this function could fail
		taken = true
		return nil
	})
	return taken
}

// ApplyAll applies each route in turn, but takes none before install has agreed
// to it. It stops at install's first error.
func (t *Table) ApplyAll(routes []Route, install func(Route) error) error {
	var hashes [32]uint64
	for some := range slices.Chunk(routes, len(hashes)) {
		for i := range some {
			hashes[i] = some[i].Key.hash()
		}
		t.prefetch(hashes[:len(some)])
		for i := range some {
			if err := t.apply(&some[i], hashes[i], install); err != nil {
				return err
			}
		}
	}
	return nil
}

// prefetch reads what finding those hashes will read. A table is idle between
// moves, so each find misses the cache twice; here the misses overlap.
func (t *Table) prefetch(hashes []uint64) {
	if len(t.index) == 0 {
		return
	}
	var sink uint32
	for _, hash := range hashes {
		sink += t.index[t.home(hash)]
	}
	var likely [32]uint32
	for i, hash := range hashes {
		likely[i] = t.index[t.probe(t.home(hash), hash)]
	}
	for _, held := range likely[:len(hashes)] {
		if held != 0 {
			sink += uint32(t.entry(held>>tagBits - 1)[10])
		}
	}
	t.sink = sink
}

func (t *Table) apply(r *Route, hash uint64, install func(Route) error) error {
	if 5*int(t.count) >= 4*len(t.index) {
		t.grow()
	}
	key := r.Key.pack()
	e, slot := t.find(key, hash)
	var oldIP6 netip.Addr
	if e != nil {
		old := t.route(t.number(slot))
		if !r.Beats(old) {
			return nil
		}
		oldIP6 = old.IP6
	}
	if err := install(*r); err != nil {
		return err
	}
	if e == nil {
		e = t.add(slot, hash)
		e.setKey(key)
	} else {
		e = t.ownEntry(t.number(slot))
		t.digest.toggle(hash, e.place(), oldIP6)
	}
	p := r.place()
	e.setPlace(p)
	if r.IP6 != oldIP6 {
		t.ip6s.set(t.number(slot), r.Key, r.IP6)
	}
	t.digest.toggle(hash, p, r.IP6)
	return nil
}

// Forget removes a route if it is the table's, and reports whether it was. Any older one could then win.
func (t *Table) Forget(r Route) bool {
	hash := r.Key.hash()
	e, slot := t.find(r.Key.pack(), hash)
	if e == nil || t.route(t.number(slot)) != r {
		return false
	}
	t.digest.toggle(hash, e.place(), r.IP6)
	n, last := t.number(slot), t.route(t.count-1)
	_, lastSlot := t.find(last.Key.pack(), last.Key.hash())

	// The last entry fills the gap.
	t.ownIndex()
	*t.ownEntry(n) = *t.entry(t.count - 1)
	t.index[lastSlot] = (n+1)<<tagBits | t.index[lastSlot]&tagMask
	if t.ip6s.usual != nil {
		t.ip6s.set(n, last.Key, last.IP6)
		t.ip6s.set(t.count-1, last.Key, netip.Addr{})
	}
	if t.count--; t.count%chunkSize == 0 {
		t.chunks[len(t.chunks)-1] = nil
		t.chunks = t.chunks[:len(t.chunks)-1]
	}
	t.vacate(slot)
	return true
}

// vacate frees a slot, and files again those after it whose search may have passed over it.
func (t *Table) vacate(slot int) {
	t.index[slot] = 0
	for slot = t.next(slot); t.index[slot] != 0; slot = t.next(slot) {
		held, free := t.index[slot], t.home(t.entry(t.number(slot)).key().hash())
		t.index[slot] = 0
		for t.index[free] != 0 {
			free = t.next(free)
		}
		t.index[free] = held
	}
}

// TombstonesUpTo lists the tombstones that are no higher than sequence.
func (t *Table) TombstonesUpTo(sequence uint32) (tombstones []Route) {
	for r := range t.All() {
		if r.Deleted() && r.Sequence <= sequence {
			tombstones = append(tombstones, r)
		}
	}
	return tombstones
}

// All yields every winning route, tombstones too.
func (t *Table) All() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for n := range t.count {
			if !yield(t.route(n)) {
				return
			}
		}
	}
}

// Clone returns a copy that shares nothing with t.
func (t *Table) Clone() *Table {
	clone := *t
	clone.index, clone.chunks = slices.Clone(t.index), slices.Clone(t.chunks)
	clone.base, clone.ip6s = nil, t.ip6s.clone()
	for i, chunk := range t.chunks {
		clone.chunks[i] = new(*chunk)
	}
	return &clone
}

// Digest sums the table up.
func (t *Table) Digest() Digest { return t.digest }

func (t *Table) entry(n uint32) *entry { return &t.chunks[n/chunkSize][n%chunkSize] }

func (t *Table) route(n uint32) Route {
	r := t.entry(n).route()
	if t.ip6s.usual != nil {
		r.IP6 = t.ip6s.get(n, r.Key)
	}
	return r
}

// number is that of the entry which a slot points to.
func (t *Table) number(slot int) uint32 { return t.index[slot]>>tagBits - 1 }

// find returns key's entry, or else the free slot that would point to it.
func (t *Table) find(key packedKey, hash uint64) (*entry, int) {
	if len(t.index) == 0 {
		return nil, 0
	}
	slot := t.probe(t.home(hash), hash)
	for ; t.index[slot] != 0; slot = t.probe(t.next(slot), hash) {
		if e := t.entry(t.number(slot)); e.key() == key {
			return e, slot
		}
	}
	return nil, slot
}

// probe returns the first slot from this one on that is free, or has hash's tag.
func (t *Table) probe(slot int, hash uint64) int {
	for t.index[slot] != 0 && t.index[slot]&tagMask != uint32(hash)&tagMask {
		slot = t.next(slot)
	}
	return slot
}

func (t *Table) add(slot int, hash uint64) *entry {
	if t.count%chunkSize == 0 {
		t.chunks = append(t.chunks, new([chunkSize]entry))
	}
	t.ownIndex()
	t.count++
	t.index[slot] = t.count<<tagBits | uint32(hash)&tagMask
	return t.ownEntry(t.count - 1)
}

// grow takes long strides while the index is small, since each one reads every key.
func (t *Table) grow() {
	t.index = make([]uint32, max(640, min(4*len(t.index), len(t.index)*3/2+100<<10)))
	clear(t.index) // a fresh page that is read before it is written faults twice
	for n := range t.count {
		hash := t.entry(n).key().hash()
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
