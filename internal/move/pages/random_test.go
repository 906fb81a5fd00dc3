package pages

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestOnlyRandomPagesLookRandom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	words := map[string]func() uint64{
		"random":          random.Uint64,
		"kernel pointers": func() uint64 { return 0xffff888000000000 | random.Uint64N(1<<30)&^7 },
		"small integers": func() uint64 {
			return uint64(uint32(random.Int32N(200)-100))<<32 | uint64(uint32(random.Int32N(200)-100))
		},
		"text": func() uint64 { return random.Uint64() & 0x7f7f7f7f7f7f7f7f },
	}
	for name, word := range words {
		wrong := 0
		for range 1000 {
			var data []byte
			for len(data) < page {
				data = binary.LittleEndian.AppendUint64(data, word())
			}
			if looksRandom(data) != (name == "random") {
				wrong++
			}
		}
		if wrong > 5 {
			t.Errorf("%d of 1000 pages of %s are misjudged", wrong, name)
		}
	}
}
