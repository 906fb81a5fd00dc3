package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func (w *world) arrivals(host string) (n int) {
	return len(filter(w.moves, func(m *Transfer) bool { return m.To == host }))
}

func TestASickHostGetsOnlyWhatSoundHostsCannotTake(t *testing.T) {
	tests := []struct {
		name             string
		sizes            []fleet.Bytes // in GiB; each of two sound hosts has 16
		deadline         time.Duration
		suspect, failing int // VMs
	}{
		{"there is room", []fleet.Bytes{4, 4, 4, 4, 4, 4}, time.Hour, 0, 0},
		{"there is room only for a tight packing", []fleet.Bytes{8, 8, 6, 5, 5}, time.Hour, 0, 0},
		{"one VM is too many", []fleet.Bytes{8, 8, 8, 8, 8}, time.Hour, 1, 0},
		{"three are", []fleet.Bytes{8, 8, 8, 8, 8, 8, 8}, time.Hour, 2, 1},
		{"the sound hosts' links would miss the deadline", []fleet.Bytes{8, 8, 8}, 10 * time.Second, 1, 0},
	}
	for _, test := range tests {
		w := newWorld(2, 4, 16*fleet.GiB, 0)
		w.job.Deadline = test.deadline
		w.Fleet["r1h0"].Health, w.Fleet["r1h1"].Health = Failing, Suspect
		for i, size := range test.sizes {
			w.drain(w.run(quiet(fmt.Sprint("g", i), size*fleet.GiB), 1, fmt.Sprint("r0h", i%4)))
		}
		for range 2 { // a plan must also hold when it is checked again
			if blockers := Place(w.Fleet, w.moves); len(blockers) > 0 || w.arrivals("r1h1") != test.suspect || w.arrivals("r1h0") != test.failing {
				t.Errorf("%s: %d VMs go to the suspect host and %d to the failing one, with the blockers %v", test.name, w.arrivals("r1h1"), w.arrivals("r1h0"), blockers)
			}
		}
	}
}

func TestSicknessTakesNoVMsRoomAway(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(2, 4, 16*fleet.GiB, 0)
		for i := range 8 + random.IntN(8) {
			w.drain(w.run(quiet(fmt.Sprint("g", i), fleet.Bytes(1+random.IntN(8))*fleet.GiB), 1, fmt.Sprint("r0h", i%4)))
		}
		afresh := Clone(w.moves)
		if len(Place(w.Fleet, w.moves)) > 0 {
			continue
		}
		for _, name := range hostsOf("r1", 4) {
			w.Fleet[name].Health = Health(random.IntN(3))
		}
		if blockers := append(Place(w.Fleet, w.moves), Place(w.Fleet, afresh)...); len(blockers) > 0 {
			t.Fatalf("seed %d: %+v", seed, blockers[0])
		}
	}
}

func TestQueuedMovesLeaveAHostThatFallsSick(t *testing.T) {
	w := newWorld(2, 2, 16*fleet.GiB, 0)
	w.drain(w.run(quiet("web", fleet.GiB), 8, "r0h0", "r0h1"))
	Place(w.Fleet, w.moves)
	before := w.arrivals("r1h0")
	w.Fleet["r1h0"].Health = Suspect
	if Place(w.Fleet, w.moves); before == 0 || w.arrivals("r1h1") != 8 {
		t.Errorf("r1h0 was to get %d VMs, and is still to get %d", before, w.arrivals("r1h0"))
	}
}

// Bug 172.
func TestAVMThatMayNotConvergeWaitsForTheOthers(t *testing.T) {
	halve := func(w *world, _ *Transfer) { w.Fleet["r0h0"].ShortOut.Uplink = 0.5 }
	converge := func(sent fleet.Bytes, converged bool) func(*world, *Transfer) {
		return func(_ *world, m *Transfer) { m.Stage, m.Sent, m.Converged = Converging, sent, converged }
	}
	tests := []struct {
		name             string
		change           func(*world, *Transfer)
		waits, displaced bool
	}{
		{"nothing is wrong", func(*world, *Transfer) {}, false, false},
		{"the uplink carries half", halve, true, false},
		{"it has failed before", func(_ *world, m *Transfer) { m.Setbacks = 1 }, true, false},
		{"it has failed once in a job that comes first", func(_ *world, m *Transfer) { m.Setbacks, m.Job = 1, &Job{Rank: -1} }, false, false},
		{"it has failed twice in such a job", func(_ *world, m *Transfer) { m.Setbacks, m.Job = 2, &Job{Rank: -1} }, true, false},
		{"its hot passes go as was forecast", converge(fleet.GiB/2, false), false, false},
		{"its hot passes do not end", converge(20*fleet.GiB, false), true, true},
		{"it only waits for its turn to pause", converge(20*fleet.GiB, true), false, false},
	}
	for _, test := range tests {
		w := newWorld(2, 2, 16*fleet.GiB, 10*fleet.Gbit)
		hot, calm := w.run(writer, maxStaged, "r0h0"), w.run(quiet("web", fleet.GiB), 4, "r0h0")
		w.drain(append(hot, calm...))
		Place(w.Fleet, w.moves)
		for _, m := range hot {
			m.Stage = Staged
			test.change(w, m)
		}
		var hotRate, calmRate fleet.Rate
		for _, g := range Schedule(w.Fleet, w.moves) {
			if g.Transfer.VM.Group == "web" {
				calmRate += g.Share.Rate
			} else {
				hotRate += g.Share.Rate
			}
		}
		if waits := hotRate == 0 && calmRate > 9*fleet.Gbit; waits != test.waits || hot[0].Displaced != test.displaced {
			t.Errorf("%s: the writers get %v and the others %v, and the first is displaced: %t", test.name, hotRate, calmRate, hot[0].Displaced)
		}
		if Schedule(w.Fleet, hot[:1]); hot[0].Displaced || hot[0].Expected.Rate < 9*fleet.Gbit {
			t.Errorf("%s: a writer that is alone gets %v", test.name, hot[0].Expected.Rate)
		}
	}
}

func TestWhenTimeIsShortTheMostVMsMove(t *testing.T) {
	w := newWorld(2, 4, 64*fleet.GiB, 10*fleet.Gbit)
	w.job.Deadline = 20 * time.Second // for 23 GiB
	w.drain(w.run(quiet("large", 16*fleet.GiB), 3, "r0h0", "r0h1", "r0h2"))
	w.drain(w.run(quiet("small", fleet.GiB), 20, "r0h0", "r0h1"))
	Place(w.Fleet, w.moves)
	if inTime := filter(Simulate(w.Fleet, w.moves), func(end time.Duration) bool { return end < w.job.Deadline }); len(inTime) != 20 {
		t.Errorf("%d VMs move in time", len(inTime))
	}
}

func TestAVMThatCannotFinishTakesNothingOfALinkThatFallsShort(t *testing.T) {
	w := newWorld(2, 2, 64*fleet.GiB, 10*fleet.Gbit)
	w.job.Deadline = 20 * time.Second
	w.Fleet["r0h0"].ShortOut.Uplink = 0.75
	large, small := w.run(quiet("large", 16*fleet.GiB), 1, "r0h0"), w.run(quiet("small", fleet.GiB), 1, "r0h1")
	w.drain(append(large, small...))
	Place(w.Fleet, w.moves)
	large[0].Stage, small[0].Stage = Copying, Converging
	if grants := Schedule(w.Fleet, w.moves); len(grants) != 1 || grants[0].Transfer != small[0] {
		t.Errorf("beside the small VM's last passes, the grants are %+v", grants)
	}
	if grants := Schedule(w.Fleet, large); len(grants) != 1 {
		t.Errorf("after them, the grants are %+v", grants)
	}
}

// Slow hosts make their uplink seem as slow as they are.
func TestOneSlowHostDoesNotCloseAWideUplink(t *testing.T) {
	w := newWorld(2, 40, 64*fleet.GiB, 400*fleet.Gbit)
	w.Fleet["r0h0"].ShortOut = Shortfall{Link: 0.75, Uplink: 0.75}
	w.drain(w.run(quiet("web", fleet.GiB), 2, "r0h0", "r0h1"))
	Place(w.Fleet, w.moves)
	w.moves[0].Stage, w.moves[1].Stage, w.moves[1].Setbacks = Copying, Staged, 1
	if !slices.ContainsFunc(Schedule(w.Fleet, w.moves), func(g Grant) bool { return g.Transfer == w.moves[1] && g.Share.Rate > 0 }) {
		t.Error("a VM that has failed once waits, although its hosts are idle and so is the uplink")
	}
}

// The busy hosts are slow, so they stay the ones with the most left to send.
func TestMovesThatWaitForBusyHostsKeepNoOtherHostIdle(t *testing.T) {
	w := newWorld(2, 40, 256*fleet.GiB, 400*fleet.Gbit)
	hosts := hostsOf("r0", 40)
	w.drain(w.run(quiet("busy", 16*fleet.GiB), 20*8, hosts[:20]...))
	w.drain(w.run(quiet("idle", 16*fleet.GiB), 20*4, hosts[20:]...))
	Place(w.Fleet, w.moves)
	setUp := map[string]int{}
	for _, m := range w.moves[:20*8] {
		if setUp[m.From]++; setUp[m.From] == 1 {
			m.Stage, m.Share.Rate = Copying, 9*fleet.Gbit
		} else if setUp[m.From] <= 1+minStaged {
			m.Stage = Staged
		}
	}
	for _, g := range Schedule(w.Fleet, w.moves) {
		setUp[g.Transfer.From]++
	}
	if len(setUp) != len(hosts) {
		t.Errorf("%d hosts have nothing to do, although half of the uplink is free", len(hosts)-len(setUp))
	}
}
