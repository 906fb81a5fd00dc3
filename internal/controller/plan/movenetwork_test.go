package plan

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAMoveIsBookedOnTheLinksThatItCrosses(t *testing.T) {
	for _, test := range []struct {
		equipped []string
		rate     fleet.Rate
		limit    string
	}{
		{[]string{"r0h0", "r1h0"}, 40 * fleet.Gbit, "r0h0's link for moves"},
		{[]string{"r0h0"}, 5 * fleet.Gbit, "r0h0's link"},
		{[]string{"r1h0"}, 5 * fleet.Gbit, "r0h0's link"},
	} {
		w := newWorld(2, 1, 256*gib, 0)
		for _, h := range w.Fleet {
			h.Link, h.Uplink = 10*fleet.Gbit, 0
		}
		w.Fleet["r0h0"].Out = 5 * fleet.Gbit // tenants load only the main link
		for i, name := range test.equipped {
			w.Fleet[name].MoveNetwork = fleet.MoveNetwork{Addr: netip.MustParseAddr("172.16.0.1"), Link: fleet.Rate(40+i) * fleet.Gbit}
		}
		w.drain(w.run(kind{"idle", 16 * gib, 0, 0.9, fleet.Policy{MaxSilence: time.Second}}, 8, "r0h0"))
		v := Admit(w.Fleet, nil, w.moves)
		if ratio := v.Estimate.Seconds() / test.rate.Time(v.Bytes).Seconds(); len(v.Blockers) > 0 || ratio < 1 || ratio > 1.2 || v.Bottleneck != test.limit {
			t.Errorf("with a second link on %v, the drain takes %.2f times as long as at %s, limited by %s, with the blockers %v", test.equipped, ratio, test.rate.Bits(), v.Bottleneck, v.Blockers)
		}
	}
}
