package keyed

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Under a bare universal hash, a change to the data would change the hash in the same way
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
			for _, value := range []uint64{before, after, before ^ after, before - after} {
				if seen[value] {
					t.Fatalf("%x comes up twice", value)
				}
				seen[value] = true
			}
		}
	}
}

// The proof is about NH as it is defined, and the library has it in assembly.
func TestTheLibraryComputesNH(t *testing.T) {
	for _, size := range []int{256, 4096} {
		hasher, data := NewKeys().Check.Hasher(), make([]byte, size)
		rand.Read(data)
		hasher.Hash(0, data)
		for pass := range 4 {
			word := func(at int) uint64 {
				return uint64(binary.LittleEndian.Uint32(data[at:]) + binary.LittleEndian.Uint32(hasher.nh.bytes[16*pass+at:]))
			}
			var want uint64
			for at := 0; at < size; at += 16 {
				want += word(at)*word(at+8) + word(at+4)*word(at+12)
			}
			if got := binary.LittleEndian.Uint64(hasher.value[8*pass:]); got != want {
				t.Errorf("pass %d over %d bytes gives %x, want %x", pass, size, got, want)
			}
		}
	}
}

// A move's two hosts may have different CPUs.
func FuzzEveryCPUComputesTheSameNH(f *testing.F) {
	source := mathrand.NewChaCha8([32]byte{})
	for size := 0; size <= 4096; size += nhUnit {
		random := make([]byte, size+size%61)
		must.Get(source.Read(random))
		f.Add(source.Uint64(), random, uint8(size%61))
	}
	f.Add(uint64(1), bytes.Repeat([]byte{0xff}, 4096), uint8(0))
	f.Fuzz(func(t *testing.T, seed uint64, data []byte, misalignment uint8) {
		var key Key
		binary.LittleEndian.PutUint64(key[:], seed)
		hasher := key.Hasher()
		data = data[min(int(misalignment), len(data)):]
		for _, multiple := range []int{nhUnit, 128} {
			message := data[:min(len(data), 4096)/multiple*multiple]
			var got, want nhValue
			hasher.nh.sum(&got, message)
			if hasher.nh.sumPortably(&want, message); got != want {
				t.Errorf("%d bytes give %x, want %x", len(message), got, want)
			}
			copied := make([]byte, len(message)+2)
			if hasher.CopyAndHash(7, copied[1:], message) != hasher.Hash(7, message) || !bytes.Equal(copied, slices.Concat([]byte{0}, message, []byte{0})) {
				t.Errorf("%d bytes are copied wrongly, or give another hash as they are copied", len(message))
			}
		}
	})
}

// These values are from commit 85a756e2. Its agents must reach the same digests as today's.
func TestTheHashIsThatOfEarlierReleases(t *testing.T) {
	hasher, data := Key{1, 31: 2}.Hasher(), bytes.Repeat([]byte("ferry"), 1000)
	for size, want := range map[int]uint64{256: 0x28efab92c07a3d88, 4096: 0xdf2e4efe03706f1} {
		if got := hasher.Hash(7, data[:size]); got != want {
			t.Errorf("%d bytes give %#x, want %#x", size, got, want)
		}
	}
}

func TestEveryKeyIsItsOwn(t *testing.T) {
	first, second := NewKeys(), NewKeys()
	hashes := map[uint64]bool{}
	for _, key := range []Key{first.Patch, first.Check, second.Patch, second.Check} {
		hashes[key.Hasher().Hash(0, make([]byte, 4096))] = true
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

func TestHashesThatAreFinishedTogetherAreTheSame(t *testing.T) {
	hasher, data := NewKeys().Check.Hasher(), bytes.Repeat([]byte("ferry"), 1000)
	for count := range MaxBegun + 1 {
		var want []uint64
		for i := range count {
			want = append(want, hasher.Hash(uint64(i), data[i:][:i*256]))
		}
		for i := range count {
			hasher.Begin(uint64(i), data[i:][:i*256])
		}
		if got := hasher.Finish(nil); !slices.Equal(got, want) {
			t.Errorf("together the hashes are %x, and alone %x", got, want)
		}
	}
}
