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
	nh  nhKey
	mac cipher.Block

	value nhValue
	state [aes.BlockSize]byte // of CBC-MAC
}

// Hasher takes a few microseconds.
func (k Key) Hasher() *Hasher {
	h := &Hasher{mac: newAES(k[aesKeySize:])}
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
// two places.
func (h *Hasher) Hash(place uint64, data []byte) uint64 {
	h.nh.sum(&h.value, data)
	return h.finish(place, len(data))
}

// CopyAndHash copies data, and returns the Hash of the copy, even if the data changes meanwhile.
func (h *Hasher) CopyAndHash(place uint64, into, data []byte) uint64 {
	h.nh.copyAndSum(&h.value, into[:len(data)], data)
	return h.finish(place, len(data))
}

func (h *Hasher) finish(place uint64, length int) uint64 {
	state := h.state[:]
	binary.BigEndian.PutUint64(state, place)
	binary.BigEndian.PutUint64(state[8:], uint64(length))
	h.mac.Encrypt(state, state)
	for at := 0; at < len(h.value); at += aes.BlockSize {
		subtle.XORBytes(state, state, h.value[at:][:aes.BlockSize])
		h.mac.Encrypt(state, state)
	}
	return binary.BigEndian.Uint64(state)
}
