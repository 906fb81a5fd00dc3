package rollout

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// The controller adds the control machines' addresses to each order. These two are no hosts, and stand in r1 and r2.
func TestNoTwoRacksAreClosedAtOnceThatMayHoldControlMachines(t *testing.T) {
	bug := knownbug.Expect(t, 851, `^r1 and r2 are closed at once`)
	defer bug.End()
	w := newWorld(t, 8, 2)
	wish := &order{Id: "night", All: true, AtOnce: 3, ControlPlane: []string{"192.0.2.1", "192.0.2.2"}}
	if _, err := New(wish, "ann", w.view(), w.now); err != nil {
		t.Log("the order is refused:", err)
		return
	}
	w.start(wish).until("the end", func() bool {
		if slices.Contains(w.closed(), "r1") && slices.Contains(w.closed(), "r2") {
			bug.Fatal("r1 and r2 are closed at once")
		}
		return w.Over()
	})
}

func TestAControlMachineIsFoundByItsRacksSubnet(t *testing.T) {
	w, most := newWorld(t, 8, 2), 0
	for i := range w.v.Hosts {
		w.v.Hosts[i].Addr = netip.AddrFrom4([4]byte{10, 0, byte(i / 2), byte(1 + i%2)})
	}
	w.start(&order{AtOnce: 3, ControlPlane: []string{"10.0.1.200", "10.0.2.200", "10.0.99.1"}}).until("the end", func() bool {
		if most = max(most, len(w.closed())); slices.Contains(w.closed(), "r1") && slices.Contains(w.closed(), "r2") {
			t.Fatal("r1 and r2 are closed at once")
		}
		return w.Over()
	})
	w.expect("the most racks at once, and the commands", []int{most, len(w.ran)}, "[3 8]")
}
