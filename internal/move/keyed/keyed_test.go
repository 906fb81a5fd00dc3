package keyed

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// With bare GMAC tags, a change to the data would change the hash in the same way
// in every place, and whatever else the data held.
func TestHashesAreNotLinear(t *testing.T) {
	hasher := NewKeys().Check.Hasher()
	seen := map[uint64]bool{}
	for place := range uint64(64) {
		for rest := range byte(64) {
			data := make([]byte, 4096)
			data[2000] = rest
			before := hasher.Hash(place, data)
			data[7] ^= 1
			after := hasher.Hash(place, data)
			for _, value := range []uint64{before, after, before ^ after} {
				if seen[value] {
					t.Fatalf("%x comes up twice", value)
				}
				seen[value] = true
			}
		}
	}
}

func TestEveryKeyIsItsOwn(t *testing.T) {
	first, second := NewKeys(), NewKeys()
	hashes := map[uint64]bool{}
	for _, key := range []Key{first.Patch, first.Check, second.Patch, second.Check} {
		hashes[key.Hasher().Hash(0, []byte("a page"))] = true
	}
	if len(hashes) != 4 || (Keys{Check: first.Check}).Valid() {
		t.Errorf("four keys give %d hashes, or a missing key is valid", len(hashes))
	}
}

func TestKeysTravelButAreNotPrinted(t *testing.T) {
	keys := NewKeys()
	var received Keys
	must.Do(t, json.Unmarshal(must.Get(json.Marshal(keys)), &received))
	if received != keys {
		t.Error("the keys changed on their way")
	}
	if printed := fmt.Sprintf("%v %+v %x %d", keys, keys, keys, keys); strings.ContainsAny(printed, "0123456789") {
		t.Errorf("the keys print as %s", printed)
	}
}

func BenchmarkHash(b *testing.B) {
	for _, size := range []int{256, 4096} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			hasher, data := NewKeys().Check.Hasher(), make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				hasher.Hash(1, data)
			}
		})
	}
}
