package pages

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// writeAsGuest writes through the hypervisor's mapping, which tracking sees.
func writeAsGuest(t testing.TB, region memory.Region, index int, data []byte) {
	process := must.Get(os.OpenFile(fmt.Sprintf("/proc/%d/mem", region.Pid), os.O_WRONLY, 0))
	defer process.Close()
	must.Get(process.WriteAt(data, int64(region.Base)+int64(index)*page))
}

// A rewrite takes two pages of random bytes, and returns what a tenant writes there before its
// VM is copied, and what it writes afterwards.
type rewrite func(random []byte) (before, after []byte)

// againstXXH3 cancels part of XXH3's fixed secret, so that the hash of the data from that
// offset on depends only on the sum of two words.
func againstXXH3(offset int) rewrite {
	return func(before []byte) (_, after []byte) {
		copy(before[offset:], "\xb8\xfe\x6c\x39")
		copy(before[offset+64:], "\x7c\x01\x81\x2c")
		binary.LittleEndian.PutUint32(before[offset+4:], 1000)
		binary.LittleEndian.PutUint32(before[offset+68:], 1)
		after = bytes.Clone(before)
		binary.LittleEndian.PutUint32(after[offset+4:], 1)
		binary.LittleEndian.PutUint32(after[offset+68:], 1000)
		return before, after
	}
}

// swapping defeats a hash, or a sum of hashes, that ignores where things are.
func swapping(size int) rewrite {
	return func(before []byte) (_, after []byte) {
		after = bytes.Clone(before)
		copy(after, before[size:2*size])
		copy(after[size:], before[:size])
		return before, after
	}
}

// flippingTwice defeats a hash, or a sum of hashes, that is linear.
func flippingTwice(apart int) rewrite {
	return func(before []byte) (_, after []byte) {
		after = bytes.Clone(before)
		after[0] ^= 0x80
		after[apart] ^= 0x80
		return before, after
	}
}

func TestATenantCannotHideARewrite(t *testing.T) {
	rewrites := map[string]rewrite{"XXH3, in a page": againstXXH3(0), "XXH3, in a block": againstXXH3(blockSize)}
	for _, size := range []int{8, 16, blockSize, page} {
		rewrites[fmt.Sprintf("swapping %d bytes", size)] = swapping(size)
		rewrites[fmt.Sprintf("flipping bits %d bytes apart", size)] = flippingTwice(size)
	}
	for name, rewrite := range rewrites {
		t.Run(name, func(t *testing.T) {
			random := make([]byte, 2*page)
			rand.NewChaCha8([32]byte{}).Read(random)
			before, after := rewrite(random)

			p := join(t, standin(4*fleet.MiB, fleet.Workload{}))
			writeAsGuest(t, p.from.Memory(), 500, before)
			must.Do(t, p.sender.Cold(t.Context(), func() {}))
			first := p.sender.Digest()
			writeAsGuest(t, p.from.Memory(), 500, after)
			must.Do(t, p.sender.CatchUp(t.Context()))
			p.finish(t)
			if p.sender.Digest() == first {
				t.Error("two different memories have the same digest")
			}
		})
	}
}
