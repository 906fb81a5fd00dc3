package plan

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// compressibleRack is forty hosts behind 100 Gb/s, whose VMs shrink 2.5 times.
func compressibleRack(cores float64) (*world, []*Transfer) {
	w := newWorld(3, 40, 256*fleet.GiB, 100*fleet.Gbit)
	moves := w.run(quiet("web", 16*fleet.GiB), 240, hostsOf("r0", 40)...)
	for _, m := range moves {
		p := m.Profile()
		p.Compression = precopy.Compression{Ratio: 2.5, Cores: cores}
		m.SetProfile(p)
	}
	return w, moves
}

func TestEverySourcesCoresCompress(t *testing.T) {
	// With no cores the drain takes its wire bound. With four, ten sources at a time would take 0.57 of that.
	for cores, most := range map[float64]float64{0: 1.1, 1: 0.62, 4: 0.47} {
		for _, ahead := range []bool{false, true} {
			w, moves := compressibleRack(cores)
			var v Verdict
			if ahead {
				v, most = w.prepare(t, moves), most/(1-refreshFraction)
			} else {
				w.drain(moves)
				v = Admit(w.Fleet, nil, moves)
			}
			if ratio := v.Estimate.Seconds() / v.WireBound.Seconds(); ratio > most || ratio < most*0.8 {
				t.Errorf("with %v cores a host, and ahead %v, the job takes %.2f of its wire bound", cores, ahead, ratio)
			}
		}
	}
}

// The rhythm is a real guest's. Only the whole path would outrun its bursts.
func TestAGuestWithShortBurstsLeavesRoomForOtherSources(t *testing.T) {
	_, moves := compressibleRack(4)
	p := moves[0].Profile()
	p.Bursts = precopy.Bursts{For: 250 * time.Millisecond, Quiet: 10 * time.Second, Rate: 700 * fleet.MBps, QuietRate: 4 * fleet.MBps, Reach: p.Memory}
	p.LongCurve = []precopy.Point{{Within: time.Minute, Written: 500 * fleet.MiB}, {Within: 2 * time.Minute, Written: 900 * fleet.MiB}}
	moves[0].SetProfile(p)
	if c := moves[0].costAt(10 * fleet.Gbit); c.need > c.Path/4 {
		t.Errorf("the move needs %v of its path", c.need.Bits())
	}
}

func TestACapForCopyingAheadHoldsInASweepAndNotInTheWindow(t *testing.T) {
	w, moves := compressibleRack(4)
	w.prepare(t, moves)
	w.job.AheadLimit = fleet.Gbit
	setPrepared(moves, fleet.GiB)
	granted := func() (sum fleet.Rate) {
		for _, grant := range Schedule(w.Fleet, moves) {
			sum += grant.Share.Rate
		}
		return sum
	}
	w.job.UntilWindow = time.Second
	if sum := granted(); sum > fleet.Gbit || sum < fleet.Gbit/2 {
		t.Errorf("the sweep gets %v", sum.Bits())
	}
	w.job.Ahead = false
	if sum := granted(); sum < 90*fleet.Gbit {
		t.Errorf("the drain gets %v", sum.Bits())
	}
}

func TestCopiesAreSweptJustBeforeTheirWindow(t *testing.T) {
	w, moves := compressibleRack(4)
	w.prepare(t, moves)
	setPrepared(moves, 4*fleet.GiB) // which the uplink carries in 86 seconds
	uplink := 100 * fleet.Gbit
	for _, step := range []struct {
		opens  time.Duration
		left   fleet.Bytes
		sweeps bool
	}{
		{0, 4 * fleet.GiB, false},
		{5 * time.Minute, 4 * fleet.GiB, false},
		{2 * time.Minute, 4 * fleet.GiB, true},
		{time.Minute, fleet.MiB, true},
		{time.Hour, fleet.MiB, false}, // the window has been put off
	} {
		w.job.UntilWindow = step.opens
		setPrepared(moves, step.left)
		var sum fleet.Rate
		for range 2 {
			for _, grant := range Schedule(w.Fleet, moves) {
				grant.Transfer.Share = grant.Share
			}
		}
		for _, m := range moves {
			sum += m.Share.Rate
			if m.Share.Sweep != step.sweeps || m.Share.Finish {
				t.Fatalf("%v before the window, %s has %+v", step.opens, m.VM.Name, m.Share)
			}
		}
		if sum > uplink || (sum > uplink/2) != step.sweeps || !step.sweeps && sum > uplink*refreshFraction {
			t.Errorf("%v before the window, the shares add up to %v", step.opens, sum.Bits())
		}
	}
}

func TestAnEstimateCountsOnlyOnCodecsThatBothHostsHave(t *testing.T) {
	estimate := func(source, destination bool) time.Duration {
		w, moves := compressibleRack(1)
		for _, m := range moves {
			m.profile.Compression.Vector = source
		}
		for _, h := range w.Fleet {
			h.LacksVectorCodecs = !destination
		}
		w.drain(moves)
		return Admit(w.Fleet, nil, moves).Estimate
	}
	if both, one, neither := estimate(true, true), estimate(true, false), estimate(false, false); both >= one || one != neither {
		t.Errorf("the estimate is %v if both hosts have the vector codecs, %v if one has, and %v if neither", both, one, neither)
	}
}
