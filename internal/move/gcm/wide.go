package gcm

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

const (
	blockSize   = 16
	chunkBlocks = 32
	chunkSize   = chunkBlocks * blockSize // what one turn of the assembly's loop takes

	// The standard library is faster below shortestWide. Above longestWide, it keeps GCM's own
	// limit on a message's length, and lets the scheduler in.
	shortestWide = 2 * chunkSize
	longestWide  = 1 << 20
)

type (
	block [blockSize]byte
	chunk [chunkSize]byte
)

// wide is GCM on top of encryptAndHash, which knows only whole chunks. No branch or address here
// or in the assembly depends on the key or the text.
type wide struct {
	powers    [chunkBlocks]element // of the hash key, highest first
	halves    [chunkBlocks]element // each power's halves XORed, for Karatsuba's method
	roundKeys [11]block

	// These belong to the message that is under way.
	counter, hash, tagMask block

	aes cipher.Block
}

func newWide(key *[KeySize]byte, aes cipher.Block) *wide {
	w := &wide{aes: aes}
	expandKey(&w.roundKeys, key)
	var hashKey block
	aes.Encrypt(hashKey[:], hashKey[:])
	h := element{low: binary.BigEndian.Uint64(hashKey[8:]), high: binary.BigEndian.Uint64(hashKey[:])}.timesX()
	for i, power := chunkBlocks-1, h; i >= 0; i, power = i-1, power.dot(h) {
		w.powers[i], w.halves[i] = power, element{low: power.low ^ power.high}
	}
	return w
}

// RoundKeys is an expanded key of AES-128.
type RoundKeys = [11]block

// ExpandForVAES is for other packages' assembly. It returns nil unless this host uses this package's.
func ExpandForVAES(key [KeySize]byte) *RoundKeys {
	if !usesWide {
		return nil
	}
	keys := new(RoundKeys)
	expandKey(keys, &key)
	return keys
}

func (w *wide) takes(length int) bool {
	return w != nil && shortestWide <= length && length <= longestWide
}

// seal hashes each chunk while it encrypts the next. Zeros before the first change no hash.
func (w *wide) seal(out []byte, nonce *Nonce, message []byte) (tag block) {
	w.begin(nonce)
	whole := len(message) / chunkSize * chunkSize
	var spare chunk
	w.run(out[:chunkSize], message, spare[:])
	w.run(out[chunkSize:whole], message[chunkSize:], out)
	copy(spare[:], message[whole:])
	w.run(spare[:], spare[:], out[whole-chunkSize:])
	copy(out[whole:], spare[:])
	return w.finish(out[whole:], len(message))
}

func (w *wide) open(nonce *Nonce, text, tag []byte) (genuine bool) {
	w.begin(nonce)
	whole := len(text) / chunkSize * chunkSize
	w.run(text[:whole], text, text)
	rest := w.counter
	want := w.finish(text[whole:], len(text))
	if whole < len(text) {
		var spare chunk
		copy(spare[:], text[whole:])
		w.counter = rest
		w.run(spare[:], spare[:], spare[:])
		copy(text[whole:], spare[:])
	}
	return subtle.ConstantTimeCompare(want[:], tag) == 1
}

func (w *wide) begin(nonce *Nonce) {
	w.hash, w.counter = block{}, block{blockSize - 1: 1}
	copy(w.counter[:], nonce[:])
	w.aes.Encrypt(w.tagMask[:], w.counter[:])
	w.counter[blockSize-1] = 2
}

// finish hashes the ciphertext after the last whole chunk and then the lengths, and returns the tag.
// It fills their chunks with zeros from the front, and adds the hash so far to the first real block.
func (w *wide) finish(rest []byte, length int) (tag block) {
	var last [2 * chunkSize]byte
	first := (len(last) - blockSize - len(rest)) / blockSize * blockSize
	copy(last[first:], rest)
	binary.BigEndian.PutUint64(last[len(last)-8:], 8*uint64(length))
	subtle.XORBytes(last[first:], last[first:], w.hash[:])
	w.hash = block{}
	chunks := last[first/chunkSize*chunkSize:]
	w.run(chunks, chunks, chunks)
	subtle.XORBytes(tag[:], w.hash[:], w.tagMask[:])
	return tag
}

// run fills out, which is one or more whole chunks, with in XOR the key stream. It also adds as
// much of hashed to the hash. It reads each chunk of in and of hashed before it writes that of out.
func (w *wide) run(out, in, hashed []byte) {
	_, _ = in[len(out)-1], hashed[len(out)-1]
	encryptAndHash(w, (*chunk)(out), (*chunk)(in), (*chunk)(hashed), len(out)/chunkSize)
}

// An element is one of POLYVAL's field. GHASH is POLYVAL on reversed bytes, under the key times x
// (RFC 8452, appendix A), and POLYVAL's order of bits is the processor's.
type element struct{ low, high uint64 }

func (a element) timesX() element {
	overflow := -(a.high >> 63)
	return element{a.low<<1 ^ overflow&1, a.high<<1 ^ a.low>>63 ^ overflow&(0xc2<<56)}
}

// dot is a times b, divided by x to the 128th.
func (a element) dot(b element) (sum element) {
	for range 128 {
		take := -(b.low & 1)
		sum = element{sum.low ^ a.low&take, sum.high ^ a.high&take}
		sum = element{sum.low>>1 ^ sum.high<<63, sum.high>>1 ^ -(sum.low&1)&(0xe1<<56)}
		b = element{b.low>>1 ^ b.high<<63, b.high >> 1}
	}
	return sum
}
