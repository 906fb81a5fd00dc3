package keyed

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"lukechampine.com/adiantum/nh"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// NH takes its message in units of four 32-bit words. It makes four passes over them, and each
	// pass starts one unit further into the key.
	nhUnit   = 16
	nhPasses = 4

	nhKeyUnits = fleet.PageSize/nhUnit + nhPasses - 1
)

// An nhValue is the 64-bit sum of each pass, in little-endian order.
type nhValue = [8 * nhPasses]byte

// An nhKey is NH's key for messages of up to a page.
type nhKey struct {
	// low and high are the first and the last two words of each unit of bytes. NH multiplies a
	// unit's low words by its high ones, so vector code wants them in separate registers.
	low, high [nhKeyUnits]uint64
	bytes     [nhKeyUnits * nhUnit]byte
}

// fill makes the key from the cipher's stream in counter mode.
func (k *nhKey) fill(from cipher.Block) {
	cipher.NewCTR(from, make([]byte, aes.BlockSize)).XORKeyStream(k.bytes[:], k.bytes[:])
	for unit := range nhKeyUnits {
		k.low[unit] = binary.LittleEndian.Uint64(k.bytes[unit*nhUnit:])
		k.high[unit] = binary.LittleEndian.Uint64(k.bytes[unit*nhUnit+8:])
	}
}

// sumPortably computes NH on any CPU. The library uses AVX2 or SSE2 where it can.
func (k *nhKey) sumPortably(value *nhValue, data []byte) { nh.Sum(value, data, k.bytes[:]) }
