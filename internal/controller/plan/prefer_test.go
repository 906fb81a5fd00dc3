package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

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

func TestARolloutsDrainKeepsTheFleetEven(t *testing.T) {
	for name, c := range map[string]struct {
		preferred []string
		used      map[string]fleet.Bytes // of 12 GiB, where that is not 6
		maxFill   float64
		want      string
	}{
		"VMs stay in their rack":          {nil, nil, 0, "map[r0h1:3 r0h2:3]"},
		"unless that is full":             {nil, map[string]fleet.Bytes{"r0h1": 12, "r0h2": 10, "r1h0": 12, "r1h1": 12}, 0, "map[r0h2:2 r1h2:4]"},
		"or a host elsewhere is done":     {[]string{"r1h0"}, nil, 0, "map[r1h0:6]"},
		"done hosts end up equally full":  {[]string{"r0h1+r0h2"}, map[string]fleet.Bytes{"r0h2": 0}, 0, "map[r0h2:6]"},
		"no host is filled over max_fill": {nil, map[string]fleet.Bytes{"r0h1": 9, "r1h0": 9, "r1h1": 9}, 0.75, "map[r0h2:3 r1h2:3]"},
		"even if VMs are then left":       {nil, nil, 0.6, "map[:1 r0h1:1 r0h2:1 r1h0:1 r1h1:1 r1h2:1]"},
	} {
		w := newWorld(2, 3, 12*gib, 10*fleet.Gbit)
		w.job.Preferences, w.job.KeepsEven, w.job.MaxFill = NewPreferences(c.preferred, nil), true, c.maxFill
		for _, h := range w.Fleet {
			h.Used, h.Cordoned = 6*gib, h.Name == "r0h0"
			if used, differs := c.used[h.Name]; differs {
				h.Used = used * gib
			}
		}
		for i := range 6 {
			w.move(w.run(quiet(fmt.Sprint("g", i), gib), 1, "r0h0"), "")
		}
		Place(w.Fleet, w.moves)
		got := map[string]int{}
		for _, m := range w.moves {
			got[m.To]++
		}
		if fmt.Sprint(got) != c.want {
			t.Errorf("%s: the VMs go to %v, want %v", name, got, c.want)
		}
	}
}

// BenchmarkAPartOfAStripe admits four hosts' drain beside those of so many other racks.
func BenchmarkAPartOfAStripe(b *testing.B) {
	for _, racks := range []int{1, 30, 100} {
		w, jobs := tenRacks(racks), map[string]*Job{}
		w.moves = filter(w.moves, func(m *Transfer) bool { return slices.Contains(hostsOf(w.Fleet[m.From].Rack, 4), m.From) })
		for _, h := range w.Fleet {
			h.Cordoned, h.Used = false, 24*gib
		}
		for _, m := range w.moves {
			from := w.Fleet[m.From]
			if from.Cordoned = true; jobs[from.Rack] == nil {
				jobs[from.Rack] = &Job{Deadline: time.Hour, KeepsEven: true}
			}
			m.Job = jobs[from.Rack]
		}
		booked, wanted := w.moves[120:], w.moves[:120]
		Place(w.Fleet, booked)
		b.Run(fmt.Sprint(racks), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(Admit(w.Fleet, Clone(booked), Clone(wanted)).Estimate.Seconds(), "estimate-s")
			}
		})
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
