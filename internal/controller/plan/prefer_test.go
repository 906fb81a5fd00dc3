package plan

import (
	"fmt"
	"maps"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAnOrderRanksItsDestinations(t *testing.T) {
	for name, c := range map[string]struct {
		sizes []fleet.Bytes // of the VMs, in GiB
		used  fleet.Bytes   // of 12 GiB on each host of r2 and r3
		want  map[string]int
	}{
		"the preferred hosts are filled exactly":   {[]fleet.Bytes{6, 6, 4, 4, 4}, 0, map[string]int{"r1": 5}},
		"the fewest VMs go elsewhere":              {[]fleet.Bytes{8, 8, 8, 2, 2, 2, 2}, 0, map[string]int{"r1": 6, "r2": 1}},
		"large VMs that fit nowhere else go first": {[]fleet.Bytes{12, 12, 2, 2, 2, 2}, 8, map[string]int{"r1": 2, "r2": 4}},
		"avoided hosts take only what is left":     {[]fleet.Bytes{12, 12, 2, 2, 2}, 10, map[string]int{"r1": 2, "r2": 2, "r3": 1}},
	} {
		w := newWorld(4, 2, 12*gib, 10*fleet.Gbit)
		w.job.Preferences = NewPreferences([]string{"r1"}, []string{"r3"})
		for _, h := range w.Fleet {
			if h.Cordoned = h.Rack == "r0"; h.Rack > "r1" {
				h.Used = c.used * gib
			}
		}
		for i, size := range c.sizes {
			w.move(w.run(quiet(fmt.Sprint("g", i), size*gib), 1, fmt.Sprint("r0h", i%2)), "")
		}
		if blockers := Place(w.Fleet, w.moves); len(blockers) > 0 {
			t.Fatalf("%s: %v", name, blockers)
		}
		got := map[string]int{}
		for _, m := range w.moves {
			got[w.Fleet[m.To].Rack]++
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: the VMs go to %v, want %v", name, got, c.want)
		}
	}
}

// BenchmarkPreferredRacks drains ten racks while so many others are empty and preferred.
func BenchmarkPreferredRacks(b *testing.B) {
	for _, racks := range []int{1, 8, 10} {
		w := tenRacks(10)
		w.job.Preferences = Preferences{}
		for rack := range racks {
			w.job.Preferences[fmt.Sprint("r", 90+rack)], w.job.Preferences[fmt.Sprint("r", 10+rack)] = Preferred, Avoided
			for _, name := range hostsOf(fmt.Sprint("r", 90+rack), 40) {
				w.Fleet[name].Used = 0
			}
		}
		b.Run(fmt.Sprint(racks), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(Admit(w.Fleet, nil, Clone(w.moves)).Estimate.Seconds(), "estimate-s")
			}
		})
	}
}
