package pages

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// An encoding is how one page travels.
type encoding uint16

const (
	raw     encoding = iota
	delta            // XORed with its last version, and then compressed with S2
	patched          // only the blocks that differ from its last version: see patch.go
)

// maxEncodedSize is the most that an encoded page may take. Past that, decoding
// costs more than the bytes saved.
const maxEncodedSize = page * 3 / 4

// An encoder turns one channel's hot pages into deltas.
type encoder struct {
	// Versions of hot pages as they were last sent. The first to be written get
	// the slots, and keep them.
	cache []byte
	slots map[uint32]int

	xor [page]byte
	out [2 * page]byte
}

// encode returns data itself, or something shorter that is valid until the next
// call.
func (e *encoder) encode(index uint32, data []byte) (encoding, []byte) {
	if last, known := e.slot(index); last != nil {
		subtle.XORBytes(e.xor[:], last, data)
		copy(last, data)
		if known && !looksRandom(e.xor[:]) {
			if small := s2.Encode(e.out[:], e.xor[:]); len(small) <= maxEncodedSize {
				return delta, small
			}
		}
	}
	return raw, data
}

// slot returns the page's place in the cache, if it has or can get one, and
// whether that holds its last version.
func (e *encoder) slot(index uint32) (slot []byte, known bool) {
	n, known := e.slots[index]
	if !known {
		if n = len(e.slots); n*page >= len(e.cache) {
			return nil, false
		}
		e.slots[index] = n
	}
	return e.cache[n*page:][:page], known
}

// startCache keeps the cache off Go's heap, so that it is given back at once and
// never doubles the collector's goal. Without the memory, pages go whole.
func (e *encoder) startCache(size fleet.Bytes) {
	e.dropCache() // a move is planned again if its policy changes
	cache, err := unix.Mmap(-1, 0, int(size)/page*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		unix.Madvise(cache, unix.MADV_HUGEPAGE)
		e.cache, e.slots = cache, map[uint32]int{}
	}
}

func (e *encoder) dropCache() {
	if e.cache != nil {
		unix.Munmap(e.cache)
		e.cache, e.slots = nil, nil
	}
}

// looksRandom samples 128 bytes. In random or encrypted data about half have their top bit set, and
// hardly any is 0 or 0xff. Text and numbers fail the first test, and the kernel's pointers the second.
func looksRandom(data []byte) bool {
	const tops = 0x8080808080808080
	set, extremes := 0, 0
	for at := 0; at < page; at += page/16 + 8 { // so that records of any size show several fields
		word := binary.LittleEndian.Uint64(data[at:])
		set += bits.OnesCount64(word & tops)
		folded := word ^ (word&tops>>7)*0xff // in which both extremes are zero
		extremes += bits.OnesCount64(^(folded + ^uint64(tops)) & tops)
	}
	return fewestRandomBits <= set && set <= mostRandomBits && extremes <= mostRandomExtremes
}

// decompress fills one page.
func decompress(into, small []byte) error {
	if n, err := s2.DecodedLen(small); err != nil || n != page {
		return errors.New("an encoded page is not one page long")
	}
	_, err := s2.Decode(into, small)
	return err
}
