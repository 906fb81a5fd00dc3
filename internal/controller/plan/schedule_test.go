package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

var writer = kind{"writer", 512 * fleet.MiB, 900 * fleet.MBps, 1, unthrottled}

// The bound here is the busiest link's time for all that is sent, resent pages
// too: it is the schedule that is on trial, and not the copy engine.
func TestScheduleKeepsTheBottleneckFull(t *testing.T) {
	tests := []struct {
		name       string
		world      *world
		ask        func(*world)
		bottleneck string
		within     float64
	}{
		{"a tenth of a rack behind a thin uplink", newWorld(4, 4, 16*fleet.GiB, 13*fleet.Gbit),
			func(w *world) { w.rackOfAll(4, 1) }, "r0's uplink", 1.03},
		{"a whole rack into one other, nearly full", newWorld(2, 40, 13*fleet.GiB, 133*fleet.Gbit),
			func(w *world) { w.rackOfAll(40, 1) }, "r0's uplink", 1.03},
		{"every host's link is a bottleneck, at both ends", newWorld(2, 4, 16*fleet.GiB, 0),
			func(w *world) { w.rackOfAll(4, 1) }, "r0h0's link", 1.03},
		{"sixteen writers take turns", newWorld(2, 4, 16*fleet.GiB, 0),
			func(w *world) { w.move(w.run(writer, 16, "r0h0"), "r1") }, "r0h0's link", 1.02},
		{"the fullest host never waits for the uplink", newWorld(3, 4, 32*fleet.GiB, 15*fleet.Gbit), func(w *world) {
			w.drain(w.run(quiet("many", 512*fleet.MiB), 26, "r0h3"))
			w.drain(w.run(quiet("few", 512*fleet.MiB), 12, "r0h0", "r0h1", "r0h2"))
		}, "r0h3's link", 1.06},
		{"one giant starts before the crowd", newWorld(3, 4, 32*fleet.GiB, 20*fleet.Gbit), func(w *world) {
			w.drain(w.run(quiet("small", 256*fleet.MiB), 60, "r0h0", "r0h1", "r0h2"))
			w.drain(w.run(quiet("giant", 16*fleet.GiB), 1, "r0h3"))
		}, "r0h3's link", 1.163}, // with two seconds to check its memory
		{"cold pages fill the gaps around hot sets", newWorld(2, 4, 64*fleet.GiB, 15*fleet.Gbit), func(w *world) {
			w.drain(w.run(kind{"big", 2 * fleet.GiB, 900 * fleet.MBps, 0.1, unthrottled}, 24, hostsOf("r0", 4)...))
		}, "r0's uplink", 1.05},
		{"many sources fill one destination", newWorld(2, 4, 64*fleet.GiB, 0),
			func(w *world) { w.move(w.run(quiet("web", 256*fleet.MiB), 40, hostsOf("r0", 4)...), "r1h0") }, "r1h0's link", 1.02},
		{"tiny VMs are staged far enough ahead", newWorld(2, 1, 64*fleet.GiB, 0),
			func(w *world) { w.drain(w.run(quiet("tiny", 16*fleet.MiB), 200, "r0h0")) }, "r0h0's link", 1.05},
		{"a job's cap is a link like any other", newWorld(4, 4, 16*fleet.GiB, 0), func(w *world) {
			w.job.Limit = 4 * fleet.Gbit
			w.drain(w.run(quiet("web", 256*fleet.MiB), 40, hostsOf("r0", 4)...))
		}, "the job's bandwidth cap", 1.02},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			w := test.world
			test.ask(w)
			v := Admit(w.Fleet, nil, w.moves)
			if len(v.Blockers) > 0 {
				t.Fatalf("refused: %+v", v.Blockers[0])
			}
			n := newNetwork(w.Fleet)
			var bound float64
			for _, m := range w.moves {
				path := n.pathOf(m)
				path.add(m.Cost().Bytes())
				alone := newNetwork(w.Fleet).pathOf(m)
				alone.add(m.Cost().Bytes())
				bound = max(bound, path.busyFor(0), alone.busyFor(0)+m.profile.RereadTime().Seconds())
			}
			ratio := v.Estimate.Seconds() / bound
			t.Logf("%v: %.3f times the bound, %.3f times the wire bound", v.Estimate, ratio, v.Estimate.Seconds()/v.WireBound.Seconds())
			if ratio < 0.99 || ratio > test.within {
				t.Errorf("takes %.3f times its bound, want 1 to %v", ratio, test.within)
			}
			if v.Bottleneck != test.bottleneck {
				t.Errorf("the bottleneck is %s, want %s", v.Bottleneck, test.bottleneck)
			}
		})
	}
}

func TestAnEstimateAllowsForTheReflectors(t *testing.T) {
	w := newWorld(3, 4, 4*gib, 20*fleet.Gbit)
	w.job.Pace = 8
	w.drain(w.run(quiet("web", 64*fleet.MiB), 120, hostsOf("r0", 4)...))
	if v := Admit(w.Fleet, nil, w.moves); v.Estimate.Round(time.Second) != 15*time.Second || !strings.Contains(v.Bottleneck, "reflectors") {
		t.Errorf("120 moves at 8 a second take %v, and the bottleneck is %s", v.Estimate, v.Bottleneck)
	}
}

func TestShares(t *testing.T) {
	web := quiet("web", gib)
	type flow struct {
		kind  kind
		from  string
		stage Stage
		was   fleet.Rate // its share so far
		lags  fleet.Rate
		want  string // its next share in Gbit, and ! if it may finish
	}
	const link = 10 * fleet.Gbit
	tests := []struct {
		name  string
		flows []flow // behind an uplink of 13Gbit
	}{
		{"one leads, and one fills the uplink and a quarter more", []flow{
			{web, "r0h0", Copying, link, 0, "10!"}, {web, "r0h1", Staged, 0, 0, "6!"}, {web, "r0h2", Staged, 0, 0, "0"}}},
		{"writers take turns", []flow{
			{writer, "r0h0", Converging, link, 0, "10!"}, {writer, "r0h1", Staged, 0, 0, "0"}}},
		{"a cold pass waits for a writer on its link", []flow{
			{web, "r0h0", Copying, link, 0, "0"}, {writer, "r0h0", Staged, 0, 0, "10!"}}},
		{"but not for one that is still being set up", []flow{
			{web, "r0h0", Copying, link, 0, "10!"}, {writer, "r0h0", Staging, 0, 0, "0"}}},
		{"last passes are not interrupted", []flow{
			{web, "r0h0", Converging, link, 0, "10!"}, {writer, "r0h0", Staged, 0, 0, "0"}}},
		{"the next move begins beside them", []flow{
			{web, "r0h0", Converging, link, 0, "10!"}, {web, "r0h0", Staged, 0, 0, "10!"}}},
		{"a move that has been handed over holds no link", []flow{
			{writer, "r0h0", Paused, 0, 0, "0"}, {writer, "r0h0", Staged, 0, 0, "10!"}}},
		{"a stalled move leaves the uplink to others", []flow{
			{web, "r0h0", Copying, link, 1, "10!"}, {web, "r0h1", Staged, 0, 0, "10!"}}},
		{"if all are slow, no more begin", []flow{
			{web, "r0h0", Copying, link, link / 4, "10!"}, {web, "r0h1", Copying, link / 2, link / 8, "6!"}, {web, "r0h2", Staged, 0, 0, "0"}}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			w := newWorld(2, 4, 16*gib, 13*fleet.Gbit)
			for i, f := range test.flows {
				w.drain(w.run(f.kind, 1, f.from))
				m := w.moves[i]
				m.To, m.Stage, m.Share, m.LagRate = fmt.Sprint("r1h", i), f.stage, Share{Rate: f.was, Finish: f.was > 0}, f.lags
			}
			// With so much still to come, no host's own link is critical.
			for _, m := range w.run(web, 12, hostsOf("r0", 4)...) {
				m.To, m.Held, w.moves = "r1"+m.From[2:], true, append(w.moves, m)
			}
			for _, g := range Schedule(w.Fleet, w.moves) {
				g.Transfer.Share = g.Share
			}
			for i, f := range test.flows {
				got := fmt.Sprintf("%.0f", w.moves[i].Share.Rate/fleet.Gbit)
				if w.moves[i].Share.Finish {
					got += "!"
				}
				if got != f.want {
					t.Errorf("move %d gets %s, want %s", i, got, f.want)
				}
			}
		})
	}
}

// BenchmarkAdmitARack plans 1,200 VMs of 4 to 32 GiB onto 3,960 hosts.
func BenchmarkAdmitARack(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		w := newWorld(100, 40, 512*fleet.GiB, 133*fleet.Gbit)
		w.job.Deadline = time.Hour
		w.rackOfAll(40, 16)
		for i, name := range hostsOf("r1", 40) {
			w.Fleet[name].In = fleet.Rate(i) * fleet.MBps
		}
		b.StartTimer()
		if v := Admit(w.Fleet, nil, w.moves); len(v.Blockers) > 0 {
			b.Fatalf("refused: %+v", v.Blockers[0])
		}
	}
}

// Such moves of 1 GiB took 1.3 s longer than their bytes alone explain.
func TestAnUnpreparedDomainsEstimateCountsItsLocalWork(t *testing.T) {
	estimate := func(relayed bool) time.Duration {
		w := newWorld(2, 1, 8*gib, 2.5*fleet.Gbit)
		w.drain(w.run(quiet("db", gib), 1, "r0h0"))
		w.moves[0].Relayed = relayed
		return Admit(w.Fleet, nil, w.moves).Estimate
	}
	if more := estimate(true) - estimate(false); more < time.Second || more > 2*time.Second {
		t.Errorf("a domain is estimated to take %v longer than any other VM", more)
	}
}
