package forwarder

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

func rightOf(vni uint32, holder, addr byte) location.Right {
	return location.Right{Key: location.KeyOf(nicOf(vni, holder)), Addr: netip.AddrFrom4([4]byte{100, 65, 0, addr})}
}

func TestTheKernelFollowsEveryChangeOfRights(t *testing.T) {
	a, b, _ := newHosts(t)
	random := rand.New(rand.NewPCG(1, 1))
	some := func() (rights []location.Right) {
		for range random.IntN(8) {
			rights = append(rights, rightOf(1+random.Uint32N(3), byte(random.IntN(2)), byte(random.IntN(2))))
		}
		return rights
	}
	for step := range 500 {
		rights := location.SortRights(append(some(), []location.Right{{Addr: b.addr}}[:random.IntN(2)]...))
		must.Do(t, a.SetRights(rights))
		has := map[kernelRight]bool{}
		must.Do(t, each(a.kernel.Rights, func(right kernelRight, _ uint8) { has[right] = true }))
		if !maps.Equal(has, entriesOf(rights, nil)) {
			t.Fatalf("at step %d the kernel has %v for %v", step, has, rights)
		}
		if step%5 == 0 {
			must.Do(t, a.AddRights(some()))
		}
	}
}

// Routes wait for a change of rights, and reading 20,000 back takes 130 ms. An entry that would not outlast that shows it.
func TestAChangeOfRightsDoesNotReadTheOthersBack(t *testing.T) {
	a, _, _ := newHosts(t)
	must.Do(t, a.SetRights(nil))
	planted := holderOf(rightOf(2, 1, 1))
	must.Do(t, a.kernel.Rights.Put(planted, uint8(1)))
	must.Do(t, a.SetRights([]location.Right{rightOf(1, 1, 1)}))
	if a.kernel.Rights.Lookup(planted, new(uint8)) != nil {
		t.Error("the kernel's whole list was read")
	}
}
