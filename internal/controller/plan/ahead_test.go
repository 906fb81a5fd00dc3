package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// prepare admits a job that copies r0's VMs ahead.
func (w *world) prepare(t *testing.T, moves []*Transfer) Verdict {
	t.Helper()
	w.job.Ahead = true
	for _, h := range w.Fleet {
		h.DrainPrepared = h.Rack == "r0"
	}
	v := Admit(w.Fleet, nil, moves)
	if len(v.Blockers) > 0 {
		t.Fatalf("the preparation is refused: %+v", v.Blockers[0])
	}
	return v
}

func setPrepared(moves []*Transfer, left fleet.Bytes) {
	for _, m := range moves {
		m.SetPrepared(left)
	}
}

func TestAPreparationKeepsToItsCapAndNeverFinishes(t *testing.T) {
	w := newWorld(3, 4, 64*fleet.GiB, 13*fleet.Gbit)
	w.job.Limit = fleet.Gbit
	// The writers could never finish under the cap, but they will not have to.
	writer := kind{"db", fleet.GiB, 500 * fleet.MBps, 0.5, unthrottled}
	moves := slices.Concat(w.run(quiet("web", fleet.GiB), 20, "r0h0", "r0h1", "r0h2"), w.run(writer, 2, "r0h3"))
	if v := w.prepare(t, moves); v.Estimate < fleet.Gbit.Time(20*fleet.GiB) || v.Estimate > fleet.Gbit.Time(26*fleet.GiB) {
		t.Errorf("the estimate is %v", v.Estimate)
	}
	for done := range len(moves) + 1 {
		var sum fleet.Rate
		for _, grant := range Schedule(w.Fleet, moves) {
			grant.Transfer.Share, grant.Transfer.Stage = grant.Share, max(grant.Transfer.Stage, Staged)
		}
		for _, m := range moves {
			if sum += m.Share.Rate; m.Share.Finish || w.Fleet[m.To].Rack == "r0" {
				t.Fatalf("%s goes to %s with %+v", m.VM.Name, m.To, m.Share)
			}
		}
		if sum > w.job.Limit || sum < w.job.Limit/2 {
			t.Fatalf("with %d VMs prepared, the shares add up to %v", done, sum.Bits())
		}
		if i := slices.IndexFunc(moves, func(m *Transfer) bool { return !m.Prepared() && m.Share.Rate > 0 }); i >= 0 {
			moves[i].SetPrepared(10 * fleet.MiB)
		}
	}
}

func TestAnUrgentMoveTakesAPreparationsLinksAndOnlyTheRoomItNeeds(t *testing.T) {
	w := newWorld(2, 2, 4*fleet.GiB, 0)
	ahead := w.run(quiet("web", fleet.GiB), 7, "r0h0", "r0h1")
	urgent := w.run(quiet("app", fleet.GiB), 1, "r1h0")[0]
	urgent.Job, urgent.Within = &Job{Deadline: time.Minute}, "r1h1"
	w.prepare(t, ahead)
	setPrepared(ahead, fleet.MiB)

	if v := Admit(w.Fleet, ahead, []*Transfer{urgent}); len(v.Blockers) > 0 || v.Estimate > 2*time.Second {
		t.Fatalf("the urgent move gets %+v", v)
	}
	evicted := filter(ahead, func(m *Transfer) bool { return m.Evicted })
	if len(evicted) != 1 || evicted[0].To != "r1h1" {
		t.Fatalf("%d copies were evicted, want one on r1h1", len(evicted))
	}
	all := append(ahead, urgent)
	if slices.ContainsFunc(Schedule(w.Fleet, all), func(g Grant) bool { return g.Transfer == urgent }) {
		t.Error("the urgent move began before its room was free")
	}
	evicted[0].Requeue()
	if blockers := Place(w.Fleet, all); len(blockers) > 0 || evicted[0].To != "r1h0" {
		t.Fatalf("the evicted copy should get the room that the urgent move leaves, and goes to %q; %+v", evicted[0].To, blockers)
	}
	urgent.Stage = Staged
	for _, grant := range Schedule(w.Fleet, all) {
		grant.Transfer.Share = grant.Share
	}
	for _, m := range ahead {
		if m.To == "r1h1" && m.Share.Rate > 0 || urgent.Share.Rate < 9*fleet.Gbit {
			t.Errorf("%s is refreshed at %v, and the urgent move gets %v", m.VM.Name, m.Share.Rate, urgent.Share.Rate)
		}
	}
}

func TestAPreparationDoesNotTakeAnothersRoom(t *testing.T) {
	w := newWorld(3, 1, 4*fleet.GiB, 0)
	first := w.run(quiet("web", fleet.GiB), 3, "r0h0")
	second := w.run(quiet("app", fleet.GiB), 3, "r1h0")
	w.prepare(t, first)
	job := &Job{Deadline: time.Hour, Ahead: true}
	for _, m := range second {
		m.Job = job
	}
	w.Fleet["r1h0"].DrainPrepared = true
	if v := Admit(w.Fleet, first, second); len(v.Blockers) == 0 {
		t.Error("6 GiB of copies were admitted to 4 GiB")
	}
}

func TestAPreparedDrainIsForecastFromWhatIsLeft(t *testing.T) {
	w := newWorld(4, 4, 64*fleet.GiB, 13*fleet.Gbit)
	moves := w.run(quiet("web", fleet.GiB), 100, "r0h0", "r0h1", "r0h2", "r0h3")
	bound := w.prepare(t, moves).WireBound
	if now := DrainNow(w.Fleet, moves); now.Time < bound {
		t.Errorf("with no copies the drain takes %v, below its wire bound of %v", now.Time, bound)
	}
	if later := DrainOncePrepared(w.Fleet, moves, time.Minute); later.Time > bound/3 {
		t.Errorf("once prepared the drain takes %v, and its wire bound is %v", later.Time, bound)
	}
	setPrepared(moves, 100*fleet.MiB)
	if now := DrainNow(w.Fleet, moves); now.Time < bound*9/100 || now.Time > bound*13/100 {
		t.Errorf("with a tenth left the drain takes %v, and its wire bound is %v", now.Time, bound)
	}
}

func TestAPreparedDrainTakesItsHeavyWritersLast(t *testing.T) {
	w := newWorld(4, 4, 64*fleet.GiB, 13*fleet.Gbit)
	writer := w.run(kind{"cache", 256 * fleet.MiB, 800 * fleet.MBps, 0.8, fleet.DefaultPolicy}, 1, "r0h0")[0]
	moves := append(w.run(quiet("web", fleet.GiB), 20, "r0h0", "r0h1"), writer)
	w.prepare(t, moves)
	setPrepared(moves, 200*fleet.MiB)
	w.job.Ahead = false
	ends := Simulate(w.Fleet, moves)
	if last := ends[len(ends)-1]; last == fleet.Forever || last < slices.Max(ends)*9/10 {
		t.Errorf("the writer ends after %v, and the drain after %v", last, slices.Max(ends))
	}

	w.job.Deadline = slices.Max(ends)
	ends = Simulate(w.Fleet, moves)
	if last := ends[len(ends)-1]; last > slices.Max(ends)/2 {
		t.Errorf("with no time to try again, the writer ends after %v, and the drain after %v", last, slices.Max(ends))
	}
}
