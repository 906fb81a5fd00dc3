package rollout

import (
	"net/netip"
	"slices"
	"testing"
)

// The controller adds the control machines' addresses to each order. These two are no hosts, and stand in r1 and r2.
func TestNoTwoRacksAreClosedAtOnceThatMayHoldControlMachines(t *testing.T) {
	w := newWorld(t, 8, 2)
	wish := &order{Id: "night", All: true, AtOnce: 3, ControlPlane: []string{"192.0.2.1", "192.0.2.2"}}
	if _, err := New(wish, "ann", w.view(), w.now); err == nil {
		t.Error("the order is accepted, although nobody has said where the machines stand")
	}
	for _, harmless := range []*order{{All: true, ControlPlane: wish.ControlPlane}, {All: true, AtOnce: 3, ControlPlane: append([]string{"none"}, wish.ControlPlane...)}} {
		if _, err := New(harmless, "ann", w.view(), w.now); err != nil {
			t.Error(err)
		}
	}
	w.v.ControlRacks = map[netip.Addr]string{netip.MustParseAddr("192.0.2.1"): "r1", netip.MustParseAddr("192.0.2.2"): "r2"}
	w.start(wish).until("the end", func() bool {
		if slices.Contains(w.closed(), "r1") && slices.Contains(w.closed(), "r2") {
			t.Fatal("r1 and r2 are closed at once")
		}
		return w.Over()
	})
}

func TestAControlMachineIsFoundByItsRacksSubnet(t *testing.T) {
	w, most := newWorld(t, 8, 2), 0
	for i := range w.v.Hosts {
		w.v.Hosts[i].Addr = netip.AddrFrom4([4]byte{10, 0, byte(i / 2), byte(1 + i%2)})
	}
	w.v.ControlRacks = map[netip.Addr]string{netip.MustParseAddr("10.0.99.1"): "control"}
	w.start(&order{AtOnce: 3, ControlPlane: []string{"10.0.1.200", "10.0.2.200", "10.0.99.1"}}).until("the end", func() bool {
		if most = max(most, len(w.closed())); slices.Contains(w.closed(), "r1") && slices.Contains(w.closed(), "r2") {
			t.Fatal("r1 and r2 are closed at once")
		}
		return w.Over()
	})
	w.expect("the most racks at once, and the commands", []int{most, len(w.ran)}, "[3 8]")
}
