// Package gcm is AES-128-GCM (NIST SP 800-38D), with 96-bit nonces and no additional data.
//
// Its results are those of crypto/cipher, bit for bit. On a CPU with AVX-512 and VAES, long messages
// go through one loop of assembly, which must first pass a self-test. Short messages, other CPUs
// and FIPS mode use crypto/cipher itself. See journal/cipher.md.
//
// Keys and nonces are left to package records.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"slices"
)

// Sizes in bytes.
const (
	KeySize   = 16
	NonceSize = 12
	TagSize   = 16
)

// A Nonce must never be used for two messages under one key.
type Nonce [NonceSize]byte

// ErrForged means that a message was not sealed with this key and nonce, or has been changed.
var ErrForged = errors.New("the message fails authentication")

// A Cipher seals and opens messages under one key. It is not safe for concurrent use.
type Cipher struct {
	standard cipher.AEAD
	wide     *wide // nil if this host does not use it
}

// New returns the cipher for a key.
func New(key [KeySize]byte) (*Cipher, error) { return newCipher(key, usesWide) }

func newCipher(key [KeySize]byte, wide bool) (*Cipher, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	c := new(Cipher)
	if wide {
		c.wide = newWide(&key, block)
	}
	c.standard, err = cipher.NewGCM(block)
	return c, err
}

// Seal appends the encrypted message and its tag to out, which must not overlap the message.
func (c *Cipher) Seal(out []byte, nonce *Nonce, message []byte) []byte {
	if !c.wide.takes(len(message)) {
		return c.standard.Seal(out, nonce[:], message, nil)
	}
	start := len(out)
	out = slices.Grow(out, len(message)+TagSize)[:start+len(message)]
	tag := c.wide.seal(out[start:], nonce, message)
	return append(out, tag[:]...)
}

// Open decrypts what Seal made, in place. If it fails, no decrypted byte is left there.
func (c *Cipher) Open(nonce *Nonce, sealed []byte) (message []byte, err error) {
	length := len(sealed) - TagSize
	if !c.wide.takes(length) {
		if message, err = c.standard.Open(sealed[:0], nonce[:], sealed, nil); err != nil {
			return nil, ErrForged
		}
		return message, nil
	}
	if !c.wide.open(nonce, sealed[:length], sealed[length:]) {
		clear(sealed[:length])
		return nil, ErrForged
	}
	return sealed[:length], nil
}
