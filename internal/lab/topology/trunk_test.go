package topology

import (
	"io"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// spread builds the test network on three machines, which are the nodes a, b and
// c of another. Rack r0 is split between the first two.
func spread(t *testing.T) (bed *testbed, machines *testbed) {
	machines = newTestbed(t, testPlan(fleet.Gbit, fleet.Gbit))
	names := []string{"a", "b", "c"}
	plan := testPlan(fleet.Gbit, fleet.Gbit)
	for i, part := range []int{0, 1, 2, 2, 1} {
		plan.Nodes[i].Part = part
	}
	plan.Parts.Addrs = []netip.Addr{machines.addrs["a"], machines.addrs["b"], machines.addrs["c"]}
	for part, name := range names {
		var err error
		plan.Parts.Self = part
		plan.Parts.Outside, err = machines.Namespace(name)
		must.Do(t, err)
		if next := newTestbed(t, plan); bed == nil {
			bed = next
		} else {
			bed.others = append(bed.others, next.Network)
		}
	}
	return bed, machines
}

func TestPartsMakeOneNetwork(t *testing.T) {
	bed, machines := spread(t)
	bed.expectLost("")

	parts := append(bed.others, bed.Network)
	for _, part := range parts {
		_, err := part.Cut([]string{"r0"}, []string{"c", "x"})
		must.Do(t, err)
		must.Do(t, part.PowerOff("r0"))
		must.Do(t, part.PowerOn("r0"))
	}
	bed.expectLost("ac ax bc bx")

	machine, err := machines.Namespace("a")
	must.Do(t, err)
	if links, err := machine.netlink.LinkList(); len(links) != 2 {
		t.Errorf("the machine has %d interfaces, %v; want only its own two", len(links), err)
	}
}

func TestOnlyTrafficBetweenRacksUsesASplitUplink(t *testing.T) {
	bed, _ := spread(t)
	for i, to := range []string{"b", "c"} {
		sender, receiver := bed.stream("a", to, 0)
		go sender.Write(make([]byte, fleet.MiB))
		_, err := io.CopyN(io.Discard, receiver, int64(fleet.MiB))
		must.Do(t, err)
		if out := bed.reading("r0").Out; out/fleet.MiB != fleet.Bytes(i) {
			t.Errorf("after 1MiB to %s, the uplink has carried %s", to, out)
		}
	}
}

func TestPartsCanShareAMachine(t *testing.T) {
	machine, err := NewNamespace()
	must.Do(t, err)
	t.Cleanup(func() { machine.Close() })
	plan := testPlan(fleet.Gbit, fleet.Gbit)
	plan.Nodes[1].Part, plan.Nodes[2].Part = 1, 1
	plan.Parts = Parts{Addrs: []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}, Outside: machine}
	bed := newTestbed(t, plan)
	plan.Parts.Self = 1
	bed.others = append(bed.others, newTestbed(t, plan).Network)
	bed.expectLost("")
}
