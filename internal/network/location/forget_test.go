package location

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestATableThatForgetsAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	subnet := netip.MustParsePrefix("fd00::/64")
	var table Table
	model := map[Key]Route{}
	for step := range 60_000 {
		n := random.IntN(3 * chunkSize)
		key := Key{VNI: 7, MAC: fleet.MAC{2, 0, 0, 0, byte(n >> 8), byte(n)}}
		old, known := model[key]
		if shrinking := step/15_000%2 == 1; shrinking || random.IntN(4) == 0 {
			if table.Forget(Route{Key: key, Sequence: old.Sequence + 1}) || known && !table.Forget(old) {
				t.Fatalf("step %d: the table has not forgotten just %s", step, old)
			}
			delete(model, key)
		} else {
			ip6s := []netip.Addr{{}, key.MAC.Address6(subnet), netip.AddrFrom16([16]byte{0xfd, 15: byte(step)})}
			model[key] = Route{Key: key, IP6: ip6s[random.IntN(3)], Sequence: old.Sequence + 1}
			table.Apply(model[key])
		}
		if step%500 != 0 {
			continue
		}
		var digest Digest
		for key, want := range model {
			digest.Toggle(want)
			if got, _ := table.Get(key); got != want {
				t.Fatalf("step %d: the table has %+v, want %+v", step, got, want)
			}
		}
		if table.Len() != len(model) || table.Digest() != digest {
			t.Fatalf("step %d: the table has %d routes, want %d; or its digest is wrong", step, table.Len(), len(model))
		}
	}
}
