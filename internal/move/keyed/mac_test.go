package keyed

import (
	"crypto/rand"
	"slices"
	"testing"
)

func TestEveryCPUFinishesTheSameHashes(t *testing.T) {
	key, data := NewKeys().Check, make([]byte, 256)
	own, portable := key.Hasher(), key.Hasher()
	portable.roundKeys = nil
	for count := range 2 * MaxBegun {
		for place := range uint64(count % (MaxBegun + 1)) {
			rand.Read(data)
			own.Begin(place, data)
			portable.Begin(place, data)
		}
		if got, want := own.Finish(nil), portable.Finish(nil); !slices.Equal(got, want) {
			t.Errorf("the hashes are %x, want %x", got, want)
		}
	}
}
