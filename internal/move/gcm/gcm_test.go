package gcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// compare checks one message against crypto/cipher, and then flips one bit of it.
func compare(t *testing.T, seed []byte, length, flipped int) {
	var key [KeySize]byte
	var nonce Nonce
	var state [32]byte
	copy(state[:], seed)
	copy(key[:], state[:])
	copy(nonce[:], state[KeySize:])
	prefix := make([]byte, state[31]%64) // shifts the alignment
	message := make([]byte, length)
	rand.NewChaCha8(state).Read(message)
	copy(message, seed)

	c := must.Get(New(key))
	want := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key[:])))).Seal(bytes.Clone(prefix), nonce[:], message, nil)
	sealed := c.Seal(prefix, &nonce, message)
	if !bytes.Equal(sealed, want) {
		t.Fatalf("%d bytes are not sealed as crypto/cipher seals them", length)
	}
	if opened, err := c.Open(&nonce, want[len(prefix):]); err != nil || !bytes.Equal(opened, message) {
		t.Fatalf("%d bytes did not come back: %v", length, err)
	}
	sealed = sealed[len(prefix):]
	sealed[flipped/8%len(sealed)] ^= 1 << (flipped % 8)
	if opened, err := c.Open(&nonce, sealed); !errors.Is(err, ErrForged) || opened != nil || !bytes.Equal(sealed[:length], make([]byte, length)) {
		t.Fatalf("%d bytes with bit %d flipped were not refused and wiped: %v", length, flipped, err)
	}
}

func TestEveryLengthMatchesTheStandardLibrary(t *testing.T) {
	for length := range 5 * chunkSize {
		compare(t, fmt.Appendf(nil, "%-31d%c", length, length%64), length, 31*length)
	}
	for _, length := range []int{128 << 10, longestWide, longestWide + 1} {
		compare(t, bytes.Repeat([]byte{0xff}, 32), length, length)
	}
}

func TestEveryBitIsAuthenticated(t *testing.T) {
	const length = shortestWide + 37
	for bit := range 8 * (length + TagSize) {
		compare(t, nil, length, bit)
	}
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	f.Add([]byte("a key and a nonce, and then some text"), uint32(70_000), uint32(9))
	f.Fuzz(func(t *testing.T, seed []byte, length, flipped uint32) {
		compare(t, seed, int(length%(132<<10)), int(flipped))
	})
}

// Otherwise a mistake in the assembly would only turn it off, and the other tests would pass.
func TestTheSelfTestPassesOnlyARightCipher(t *testing.T) {
	if want := cpuHasWide && !fips140.Enabled(); usesWide != want {
		t.Fatalf("the assembly is in use: %v, want %v", usesWide, want)
	}
	if c := must.Get(New([KeySize]byte{})); c.wide != nil {
		if c.wide.powers[7].low ^= 1; c.passesSelfTest() {
			t.Error("a cipher with a wrong table passed")
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	for _, size := range []int{1 << 10, 4 << 10, 128 << 10} {
		for _, wide := range []bool{false, usesWide} {
			b.Run(fmt.Sprintf("%d/wide=%v", size, wide), func(b *testing.B) {
				c, nonce := must.Get(newCipher([KeySize]byte{}, wide)), new(Nonce)
				message, out := make([]byte, size), make([]byte, 4, 2*size)
				b.SetBytes(int64(size))
				for b.Loop() {
					c.Seal(out, nonce, message)
				}
			})
		}
	}
}
