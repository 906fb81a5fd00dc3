package location

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAForkActsAsACloneAndLeavesItsBaseAlone(t *testing.T) {
	const keys = 3 * chunkSize
	routeOf := func(n int, sequence uint32) Route {
		return Route{Key: Key{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, byte(n >> 8), byte(n)}}, Host: netip.AddrFrom4([4]byte{10, 0, 0, 1}), Sequence: sequence}
	}
	same := func(a, b *Table) bool {
		for r := range a.All() {
			inA, _ := a.Get(r.Key)
			if inB, _ := b.Get(r.Key); inA != r || inB != r {
				return false
			}
		}
		return a.Digest() == b.Digest() && slices.Equal(a.index, b.index)
	}
	for seed := range uint64(50) {
		random, base := rand.New(rand.NewPCG(seed, 0)), new(Table)
		for n := range random.IntN(keys) {
			base.Apply(routeOf(n, 1))
		}
		before, clone, fork := base.Clone(), base.Clone(), base.Fork()
		for range 1 << random.IntN(13) {
			r := routeOf(random.IntN(keys), 1+random.Uint32N(2))
			change := []func(*Table, Route) bool{(*Table).Apply, (*Table).Forget}[random.IntN(2)]
			change(clone, r)
			change(fork, r)
		}
		if !same(clone, fork) || !same(before, base) {
			t.Errorf("seed %d: the fork is right: %v; the base is unchanged: %v", seed, same(clone, fork), same(before, base))
		}
	}
}
