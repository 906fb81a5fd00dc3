package guest

import (
	"encoding/binary"
	"math/bits"
)

// A random is a generator of the wyrand family. Its whole state is one word, so
// it can live in guest memory, and it costs one multiplication for eight bytes.
type random uint64

// Uint64 makes it a source for math/rand/v2.
func (r *random) Uint64() uint64 {
	*r += 0x9e3779b97f4a7c15
	hi, lo := bits.Mul64(uint64(*r), uint64(*r)^0xd1b54a32d192ed03)
	return hi ^ lo
}

// below returns a number from 0 to n-1.
func (r *random) below(n int) int {
	hi, _ := bits.Mul64(r.Uint64(), uint64(n))
	return int(hi)
}

// fill overwrites b. The race detector cannot see guest memory anyway, and
// would make this ten times slower.
//
//go:norace
func (r *random) fill(b []byte) {
	local := *r // in a register
	for ; len(b) >= 32; b = b[32:] {
		binary.LittleEndian.PutUint64(b, local.Uint64())
		binary.LittleEndian.PutUint64(b[8:], local.Uint64())
		binary.LittleEndian.PutUint64(b[16:], local.Uint64())
		binary.LittleEndian.PutUint64(b[24:], local.Uint64())
	}
	for i := range b {
		b[i] = byte(local.Uint64())
	}
	*r = local
}

// mix derives a new seed from a seed and what it is for.
func mix(seed, use uint64) uint64 {
	first := random(seed)
	second := random(first.Uint64() + use*0xbf58476d1ce4e5b9)
	return second.Uint64()
}

// What seeds are derived for.
const (
	forBursts = iota
	forDrift
	forWindow
	forRanks
	forKinds
	forContents
	forWriters
	forCache
	forExtents
	forDisk
)

// shuffle maps i to its place in a random order of 0 to n-1, with no table: a
// Feistel network permutes the next power of four, until it lands below n.
func shuffle(i, n int, key uint64) int {
	half := (bits.Len(uint(n-1)) + 1) / 2
	mask := uint64(1)<<half - 1
	for x := uint64(i); ; {
		left, right := x>>half, x&mask
		for round := range uint64(4) {
			r := random(key + (right<<2|round)*0xbf58476d1ce4e5b9)
			left, right = right, left^r.Uint64()&mask
		}
		if x = left<<half | right; x < uint64(n) {
			return int(x)
		}
	}
}
