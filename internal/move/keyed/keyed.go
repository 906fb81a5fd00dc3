// Package keyed hashes a VM's memory so that its tenant cannot choose bytes that collide.
//
// Hashes decide which bytes a move sends, and whether two memories are the same. A tenant
// chooses those bytes and can read this code, so each hash is a pseudorandom function of a
// place and its contents, under a key that only the move's two hosts know:
//
//	hash(place, data) = the first 64 bits of AES-CBC-MAC(k2, place, length, NH(k1, data))
//
// This is the construction of UMAC (Black, Halevi, Krawczyk, Krovetz and Rogaway, 1999). NH
// gives two different pages the same value with a probability of 2^-128, but only while nobody
// sees a value: values would give the key away, and changes to two pages could cancel in a sum.
// CBC-MAC, which is a pseudorandom function on messages of one length (Bellare, Kilian and
// Rogaway, 1994), hides them. A hash, or a sum of hashes, then shows nothing about the keys and
// may be published, and two different memories have the same sum with a probability of about 2^-64.
package keyed

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/tallowmere/ferry/internal/move/gcm"
)

// Keys are the secrets of one move. Its source makes them, and tells only its destination.
type Keys struct {
	// Patch decides which bytes are sent, and Check whether two memories are the same. They
	// are independent, so that a collision which hid a change would not also pass the check.
	Patch Key `json:"patch"`
	Check Key `json:"check"`
}

// NewKeys returns fresh random keys.
func NewKeys() (keys Keys) {
	rand.Read(keys.Patch[:])
	rand.Read(keys.Check[:])
	return keys
}

// Valid reports whether both keys have been set.
func (k Keys) Valid() bool { return k.Patch != Key{} && k.Check != Key{} }

// A Key is two keys of AES. The first makes NH's long key, and the second is CBC-MAC's.
type Key [2 * aesKeySize]byte

const aesKeySize = 16

// Format keeps a key out of anything that is printed.
func (Key) Format(out fmt.State, _ rune) { fmt.Fprint(out, "(secret)") }

// MarshalText is for the other host of the move, and for the keeper of a released copy.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return fmt.Errorf("a key has %d hexadecimal digits, and not %d", hex.EncodedLen(len(k)), len(text))
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// A Hasher hashes with one key. It is not safe for concurrent use.
type Hasher struct {
	nh        nhKey
	mac       cipher.Block
	roundKeys *gcm.RoundKeys // of mac; nil unless this host uses VAES

	value nhValue

	blocks macBlocks
	begun  int
}

const blocksPerMessage = 3

// macBlocks has the blocks of CBC-MAC's message, for each hash that has been begun. The first is then the state.
type macBlocks [blocksPerMessage][MaxBegun * aes.BlockSize]byte

// Hasher takes a few microseconds.
func (k Key) Hasher() *Hasher {
	h := &Hasher{mac: newAES(k[aesKeySize:]), roundKeys: gcm.ExpandForVAES([aesKeySize]byte(k[aesKeySize:]))}
	h.nh.fill(newAES(k[:aesKeySize]))
	return h
}

func newAES(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // aesKeySize is one of AES's
	}
	return block
}

// Hash takes a multiple of 16 bytes, up to a page. The same data has unrelated hashes in
// two places. No other hash may have been begun.
func (h *Hasher) Hash(place uint64, data []byte) uint64 {
	h.Begin(place, data)
	return h.finishOne()
}

// CopyAndHash copies data, and returns the Hash of the copy, even if the data changes meanwhile.
func (h *Hasher) CopyAndHash(place uint64, into, data []byte) uint64 {
	h.nh.copyAndSum(&h.value, into[:len(data)], data)
	h.queue(place, len(data))
	return h.finishOne()
}

// MaxBegun is how many hashes may be begun before Finish.
const MaxBegun = 16

// Begin reads the data for a Hash. Finishing several together is faster, because each block of
// CBC-MAC waits for the one before, and the CPU can overlap those of different hashes.
func (h *Hasher) Begin(place uint64, data []byte) {
	h.nh.sum(&h.value, data)
	h.queue(place, len(data))
}

func (h *Hasher) queue(place uint64, length int) {
	at := h.begun * aes.BlockSize
	binary.BigEndian.PutUint64(h.blocks[0][at:], place)
	binary.BigEndian.PutUint64(h.blocks[0][at+8:], uint64(length))
	for word := range nhPasses { // a wider load would wait for NH's narrow stores
		binary.NativeEndian.PutUint64(h.blocks[1+word/2][at+word%2*8:], binary.NativeEndian.Uint64(h.value[word*8:]))
	}
	h.begun++
}

// Finish appends the hashes that have been begun, in order.
func (h *Hasher) Finish(hashes []uint64) []uint64 {
	if h.roundKeys != nil {
		chainVAES(h.roundKeys, &h.blocks)
	} else {
		h.chainPortably()
	}
	for i := range h.begun {
		hashes = append(hashes, binary.BigEndian.Uint64(h.blocks[0][i*aes.BlockSize:]))
	}
	h.begun = 0
	return hashes
}

// chainPortably replaces the first block of each message by the message's CBC-MAC.
func (h *Hasher) chainPortably() {
	states := h.blocks[0][:h.begun*aes.BlockSize]
	for i := range h.blocks {
		if i > 0 {
			subtle.XORBytes(states, states, h.blocks[i][:])
		}
		for at := 0; at < len(states); at += aes.BlockSize {
			h.mac.Encrypt(states[at:], states[at:])
		}
	}
}

func (h *Hasher) finishOne() uint64 {
	var room [1]uint64
	return h.Finish(room[:0])[0]
}
