package plan

import (
	"fmt"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallowmere/ferry/internal/fleet"
)

func (w *world) inPods(racksEach int, uplink fleet.Rate) *world {
	for _, h := range w.Fleet {
		var rack int
		fmt.Sscanf(h.Rack, "r%d", &rack)
		h.Pod, h.PodUplink = fmt.Sprint("p", rack/racksEach), uplink
	}
	return w
}

func TestRacksAreDecidedApartUnlessTheyCompete(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*world)
		lanes  int
		rate   fleet.Rate // of the whole drain
		limit  string
	}{
		"apart":                  {func(*world) {}, 3, 300 * fleet.Gbit, "r0's uplink"},
		"under one cap":          {func(w *world) { w.job.Limit = 150 * fleet.Gbit }, 1, 150 * fleet.Gbit, "the job's bandwidth cap"},
		"leaving their pod":      {func(w *world) { w.inPods(3, 120*fleet.Gbit) }, 1, 120 * fleet.Gbit, "pod p0's uplink"},
		"in a pod that has room": {func(w *world) { w.inPods(50, 30*fleet.Gbit) }, 3, 300 * fleet.Gbit, "r0's uplink"},
	} {
		t.Run(name, func(t *testing.T) {
			w := tenRacks(3)
			test.change(w)
			v := Admit(w.Fleet, nil, w.moves)
			if ratio := v.Estimate.Seconds() / test.rate.Time(v.Bytes).Seconds(); len(v.Blockers) > 0 || ratio < 1 || ratio > 1.1 || v.Bottleneck != test.limit {
				t.Errorf("the drain takes %.2f times as long as it would at %s, limited by %s, with %d blockers", ratio, test.rate.Bits(), v.Bottleneck, len(v.Blockers))
			}
			if lanes := len(NewBook(w.Fleet, w.moves).lanes); lanes != test.lanes {
				t.Errorf("the book has %d lanes, want %d", lanes, test.lanes)
			}
		})
	}
}

// A plan that counts only the VMs' memory sends two of them out of the pod, and takes 12.3 s.
func TestAPlanCountsWhatIsSentAgainOverAPodsUplink(t *testing.T) {
	w := newWorld(8, 4, 64*gib, 0).inPods(4, 14*fleet.Gbit)
	for _, h := range w.Fleet {
		h.Link, h.Uplink = 25*fleet.Gbit, 25*fleet.Gbit
	}
	hot := w.run(kind{"hot", 4 * gib, 1500 * fleet.MBps, 0.9, fleet.Policy{MaxSilence: time.Second, MaxSlowdown: 0.5}}, 6, "r0h0", "r1h0", "r2h0")
	w.drain(hot)
	if v := Admit(w.Fleet, nil, w.moves); len(v.Blockers) > 0 || v.Estimate > 11*time.Second {
		t.Errorf("the drain takes %v, with %d blockers", v.Estimate, len(v.Blockers))
	}
}

func TestNoSingleHostDecidesItsPod(t *testing.T) {
	w := newWorld(2, 3, 8*gib, 0).inPods(1, 5*fleet.Gbit)
	w.Fleet["r0h1"].Pod, w.Fleet["r0h2"].PodUplink = "p1", fleet.Mbit
	w.drain(w.run(quiet("web", gib), 3, "r0h1"))
	if v := Admit(w.Fleet, nil, w.moves); v.BottleneckRate != 5*fleet.Gbit {
		t.Errorf("the drain is limited by %s at %s", v.Bottleneck, v.BottleneckRate.Bits())
	}
}

func TestAChangeDecidesOnlyItsOwnRack(t *testing.T) {
	w := tenRacks(3)
	Place(w.Fleet, w.moves)
	b := NewBook(w.Fleet, w.moves)
	starts := b.Schedule(true, math.MaxInt32)
	for _, g := range starts {
		g.Transfer.Stage = Staging // and each lacks its share, so any decision would grant one
		b.Update(g.Transfer)
	}
	if b.Schedule(false, math.MaxInt32); len(b.Schedule(false, math.MaxInt32)) > 0 {
		t.Fatal("a lane was decided although nothing has changed")
	}
	changed := starts[0].Transfer
	changed.Stage = Staged
	b.Update(changed)
	racks := map[string]bool{}
	for _, g := range b.Schedule(false, math.MaxInt32) {
		racks[w.Fleet[g.Transfer.From].Rack] = true
	}
	if len(racks) != 1 || !racks[w.Fleet[changed.From].Rack] {
		t.Errorf("a change on %s has brought grants in %v", changed.From, racks)
	}
}

func TestOverloadStartsFewerMoves(t *testing.T) {
	for name, fate := range map[string]func(*Transfer){
		"no move gets set up":      func(m *Transfer) { m.Stage = Staging },
		"no source can be reached": func(m *Transfer) { m.Stage, m.OutOfTouch = Paused, true },
	} {
		w := tenRacks(4)
		for _, h := range w.Fleet {
			h.Uplink = 0
		}
		Place(w.Fleet, w.moves)
		b, started := NewBook(w.Fleet, w.moves), 0
		for range 10 {
			for _, g := range b.Schedule(true, math.MaxInt32) {
				if g.Transfer.Stage == Queued {
					started++
					fate(g.Transfer)
					b.Update(g.Transfer)
				}
			}
		}
		if started == 0 || started > 4*40*minStaged || name == "no move gets set up" && started > maxStaging {
			t.Errorf("%d moves have started while %s", started, name)
		}
	}
}

// A book that has followed any changes must have booked what a new one does.
func TestNoBookingLeaks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(4, 2, 8*gib, 12*fleet.Gbit)
		w.drain(w.run(quiet("web", gib), 8, "r0h0", "r0h1", "r1h0"))
		w.drain(w.run(kind{"db", gib, fleet.MBps, 0.5, spread}, 3, "r0h0", "r1h0", "r1h1"))
		Place(w.Fleet, w.moves)
		b := NewBook(w.Fleet, w.moves)
		for range rapid.IntRange(1, 60).Draw(t, "changes") {
			for _, g := range b.Schedule(false, math.MaxInt32) {
				if m := g.Transfer; m.Stage != Queued || rapid.Bool().Draw(t, "starts") {
					m.Stage, m.Share = max(m.Stage, Staging), g.Share
				}
				b.Update(g.Transfer)
			}
			m := rapid.SampledFrom(w.moves).Draw(t, "move")
			switch {
			case m.Stage == Queued:
			case m.Stage == Paused:
				from, to := *w.Fleet[m.From], *w.Fleet[m.To]
				from.Used, to.Used = from.Used-m.VM.Memory, to.Used+m.VM.Memory
				b.SetHost(&from)
				b.SetHost(&to)
				m.Requeue()
				m.To = ""
			case rapid.IntRange(0, 9).Draw(t, "fate") == 9:
				m.Requeue()
			default:
				m.Stage, m.Sent = m.Stage+1, m.Sent+100*fleet.MiB
			}
			b.Update(m)
		}
		describe := func(n *node) string {
			return fmt.Sprint(n.free, n.joined["db"], n.in.backlog, n.out.backlog, len(n.arrivals))
		}
		fresh := NewBook(w.Fleet, w.moves)
		for name := range w.Fleet {
			if got, want := describe(b.node(name)), describe(fresh.node(name)); got != want {
				t.Fatalf("%s has the bookings %s, want %s", name, got, want)
			}
		}
		for _, m := range w.moves {
			b.Remove(m)
		}
		for _, l := range b.links {
			if l != b.none && math.Abs(float64(l.given)) > 1 {
				t.Fatalf("%v of %v is given to no move", l.given, l)
			}
		}
	})
}

// Ten racks need 140 handovers a second on average. Their smallest VMs alone would make 460.
func TestABigDrainSpreadsItsHandoversEvenly(t *testing.T) {
	w := tenRacks(10)
	w.job.Pace = 160
	if v := Admit(w.Fleet, nil, w.moves); v.Estimate.Seconds() > 1.1*v.WireBound.Seconds() {
		t.Errorf("the drain takes %v, and its wire bound is %v", v.Estimate, v.WireBound)
	}
}

func TestASlowControlPlaneLetsMoreMovesShareOnlyAWideUplink(t *testing.T) {
	given := func(uplink fleet.Rate, delay time.Duration) (sum fleet.Rate) {
		w := newWorld(4, 16, 64*gib, 0)
		var sources []string
		for name, h := range fleet.InOrder(w.Fleet) {
			if h.Link, h.Uplink = 25*fleet.Gbit, uplink; h.Rack == "r0" {
				sources = append(sources, name)
			}
		}
		w.drain(w.run(quiet("web", gib), 64, sources...))
		Place(w.Fleet, w.moves)
		b := NewBook(w.Fleet, w.moves)
		b.SetDelay(delay)
		for _, g := range b.Schedule(true, math.MaxInt32) {
			sum += g.Share.Rate
		}
		return sum
	}
	const wide, narrow = 100 * fleet.Gbit, 40 * fleet.Gbit
	prompt, slow, stalled := given(wide, 0), given(wide, 100*time.Millisecond), given(wide, time.Minute)
	if slow < 1.3*prompt || stalled > 2*prompt {
		t.Errorf("a wide uplink gives out %s, %s and %s as the delay grows", prompt.Bits(), slow.Bits(), stalled.Bits())
	}
	if prompt, slow := given(narrow, 0), given(narrow, 100*time.Millisecond); slow != prompt {
		t.Errorf("a narrow uplink gives out %s, and %s with a delay", prompt.Bits(), slow.Bits())
	}
}
