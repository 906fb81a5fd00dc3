// Package keyed hashes a VM's memory so that its tenant cannot choose bytes that collide.
//
// Hashes decide which bytes a move sends, and whether two memories are the same. A tenant
// chooses those bytes and can read this code, so each hash is a pseudorandom function of a
// place and its contents, under a key that only the move's two hosts know:
//
//	hash(place, data) = the first 64 bits of AES(k2, GMAC(k1, nonce = place, data))
//
// GMAC gives two different pages the same tag with a probability of about 2^-120 (McGrew and
// Viega, 2004), but only while nobody sees a tag. Tags are linear in the data: two of them
// give the key away, and changes to two pages could cancel in a sum. AES therefore hides each
// tag, as in GCM-SIV. A hash, or a sum of hashes, then shows nothing about the keys and may be
// published, and two different memories have the same sum with a probability of about 2^-64.
package keyed

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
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

// A Key is GMAC's key, and then AES's.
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
	gmac cipher.AEAD
	hide cipher.Block

	nonce [12]byte
	tag   [aes.BlockSize]byte
}

// Hasher takes about a microsecond.
func (k Key) Hasher() *Hasher {
	gmac, err := cipher.NewGCM(newAES(k[:aesKeySize]))
	if err != nil {
		panic(err) // AES has the block size that GCM needs
	}
	return &Hasher{gmac: gmac, hide: newAES(k[aesKeySize:])}
}

func newAES(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // aesKeySize is one of AES's
	}
	return block
}

// Hash depends on the place too, so the same data has unrelated hashes in two places.
func (h *Hasher) Hash(place uint64, data []byte) uint64 {
	binary.BigEndian.PutUint64(h.nonce[:], place)
	tag := h.gmac.Seal(h.tag[:0], h.nonce[:], nil, data)
	h.hide.Encrypt(tag, tag)
	return binary.BigEndian.Uint64(tag)
}
