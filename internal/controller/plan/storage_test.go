package plan

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// cache has that share of each VM's memory on its disks, and all of it shrink so many times.
func cache(moves []*Transfer, share, ratio float64) []*Transfer {
	for _, m := range moves {
		p := m.Profile()
		p.OnDisk, p.Compression = scale(p.NonZero, share), precopy.Compression{Ratio: ratio, Cores: 4}
		m.SetProfile(p)
	}
	return moves
}

func TestADrainGainsWhatTheStorageAndTheDisksAllow(t *testing.T) {
	drain := func(share float64, storage fleet.Rate) float64 {
		w := newWorld(20, 10, 256*fleet.GiB, 25*fleet.Gbit)
		w.SetStorage(storage)
		w.drain(cache(w.run(quiet("web", 16*fleet.GiB), 120, hostsOf("r0", 10)...), share, 2.5))
		return Admit(w.Fleet, nil, w.moves).Estimate.Seconds()
	}
	plain := drain(0, 0)
	for _, test := range []struct {
		share   float64
		storage fleet.Rate
		want    float64 // by arithmetic: the uplink carries 60 Gb/s of memory
	}{
		{0.6, 0, 1},
		{0, 100 * fleet.Gbit, 1},
		{0.6, 20 * fleet.Gbit, 60 / (60 + 20*readsThatMatch)},
		{0.6, 60 * fleet.Gbit, 60 / (60 + 60*readsThatMatch)},
		{0.3, 200 * fleet.Gbit, 0.7},
	} {
		if got := drain(test.share, test.storage) / plain; got < 0.97*test.want || got > 1.1*test.want {
			t.Errorf("with %v on disk and %s of storage, the drain takes %.2f of its time, and should take %.2f", test.share, test.storage.Bits(), got, test.want)
		}
	}
}

func TestVMsThatCrowdIntoOneRackLoseNothingToReads(t *testing.T) {
	drain := func(storage fleet.Rate) time.Duration {
		w := newWorld(2, 10, 256*fleet.GiB, 25*fleet.Gbit)
		w.SetStorage(storage)
		w.drain(cache(w.run(quiet("web", 16*fleet.GiB), 120, hostsOf("r0", 10)...), 0.6, 2.5))
		return Admit(w.Fleet, nil, w.moves).Estimate
	}
	if with, without := drain(100*fleet.Gbit), drain(0); math.Abs(with.Seconds()/without.Seconds()-1) > 0.01 {
		t.Errorf("the drain takes %v with the storage, and %v without, although the way into r1 is its bottleneck", with, without)
	}
}

func TestReadsStayWithinTheStorageAndWhatPagesLeaveOfTheLinks(t *testing.T) {
	for _, storage := range []fleet.Rate{fleet.Gbit, 30 * fleet.Gbit, 1000 * fleet.Gbit} {
		w := newWorld(8, 6, 256*fleet.GiB, 10*fleet.Gbit)
		w.SetStorage(storage)
		for rack := range 2 {
			w.drain(cache(w.run(quiet(fmt.Sprint("web", rack), 4*fleet.GiB), 30, hostsOf(fmt.Sprint("r", rack), 6)...), 0.6, 2.5))
		}
		Place(w.Fleet, w.moves)
		sim, most := newSimulation(NewBook(w.Fleet, w.moves)), fleet.Rate(0)
		for sim.step() {
			var all fleet.Rate
			read := map[*link]fleet.Rate{}
			for _, r := range sim.active {
				all += r.Share.Storage
				for _, l := range r.inbound() {
					read[l] += r.Share.Storage
				}
			}
			most = max(most, all)
			for l, rate := range read {
				if rate > 1.001*l.rate {
					t.Fatalf("at %v, reads take %s of %s", sim.now, rate.Bits(), l)
				}
			}
		}
		if most > 1.001*storage || most < min(0.9*storage, 25*fleet.Gbit) {
			t.Errorf("of a storage of %s, the moves read up to %s", storage.Bits(), most.Bits())
		}
		for _, l := range sim.links {
			if math.Abs(float64(l.read)) > 1 {
				t.Errorf("%s of %s stays booked for reads", l.read.Bits(), l)
			}
		}
	}
}

func TestARefusalSaysWhatTheStorageWouldChange(t *testing.T) {
	admit := func(storage fleet.Rate, deadline time.Duration) Verdict {
		w := newWorld(20, 10, 256*fleet.GiB, 25*fleet.Gbit)
		w.SetStorage(storage)
		w.job.Deadline = deadline
		w.drain(cache(w.run(quiet("web", 16*fleet.GiB), 120, hostsOf("r0", 10)...), 0.6, 2.5))
		return Admit(w.Fleet, nil, w.moves)
	}
	if v := admit(0, 4*time.Minute); len(v.Blockers) != 1 || !strings.Contains(v.Blockers[0].Cure, "ferry storage --spare") {
		t.Errorf("with no storage stated, the verdict is %+v", v)
	}
	if v := admit(60*fleet.Gbit, 4*time.Minute); len(v.Blockers) != 0 {
		t.Errorf("with enough storage, the verdict is %+v", v)
	}
	if v := admit(fleet.Gbit, 4*time.Minute); len(v.Blockers) != 1 || !strings.Contains(v.Blockers[0].Detail, "from the storage, at") {
		t.Errorf("with too little storage, the verdict is %+v", v)
	}
}

// The VMs are those of scenarios/cached-rack.yaml. Alone, each would fill the way into its destination's rack with pages.
func TestMovesSendNoFasterThanKeepsThemInStepWithAnAmpleStorage(t *testing.T) {
	w := newWorld(4, 3, 8*fleet.GiB, 2*fleet.Gbit)
	w.SetStorage(8 * fleet.Gbit)
	r0 := hostsOf("r0", 3)
	w.drain(cache(w.run(kind{"db", 2 * fleet.GiB, 20 * fleet.MBps, 0.02, fleet.DefaultPolicy}, 3, r0...), 0.63, 2.85))
	w.drain(cache(w.run(kind{"files", 512 * fleet.MiB, 2 * fleet.MBps, 0.02, fleet.DefaultPolicy}, 6, r0...), 0.72, 2.85))
	w.drain(cache(w.run(kind{"heap", 512 * fleet.MiB, 5 * fleet.MBps, 0.04, fleet.DefaultPolicy}, 6, r0...), 0.09, 2.85))
	// With the uplinks into the three other racks always full, it would take 11.2 s.
	if takes := Admit(w.Fleet, nil, w.moves).Estimate; takes < 11*time.Second || takes > 12*time.Second {
		t.Errorf("the drain takes %v", takes)
	}
}

func TestReadsKeepOffBusyLinksUnlessARateIsStated(t *testing.T) {
	fullest := func(stated bool) (most float64) {
		w := newWorld(8, 6, 256*fleet.GiB, 10*fleet.Gbit)
		w.drain(cache(w.run(quiet("web", 4*fleet.GiB), 30, hostsOf("r0", 6)...), 0.6, 2.5))
		Place(w.Fleet, w.moves)
		book := NewBook(w.Fleet, w.moves)
		book.SetStorage(1000*fleet.Gbit, stated)
		flows := book.flows
		for _, f := range flows {
			f.Stage = Copying
		}
		divideStorage(book.storage, flows, book.headroomOf(flows))
		for _, f := range flows {
			for _, l := range f.inbound() {
				most = max(most, float64(l.read/l.measured))
			}
		}
		return most
	}
	if stated, unstated := fullest(true), fullest(false); stated < 0.9 || unstated == 0 || unstated > 1.001-unreadUnlessStated {
		t.Errorf("reads fill %.2f of a link at a stated rate, and %.2f without one", stated, unstated)
	}
}
