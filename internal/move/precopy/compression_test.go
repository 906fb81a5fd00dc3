package precopy

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestTheCodecSuitsWhateverIsShort(t *testing.T) {
	tests := []struct {
		story     string
		strongest Codec
		link      fleet.Rate
		slowness  float64
		want      Codec
	}{
		{"a host's share of a thin uplink", Zstd, 2 * fleet.Gbit, 1, Zstd},
		{"the same, with few cores to spend", S2, 2 * fleet.Gbit, 1, S2},
		{"the same, on a crowded host", Zstd, 2 * fleet.Gbit, 3, S2},
		{"a whole link", Zstd, 10 * fleet.Gbit, 1, S2},
		{"a whole link, on a crowded host", Zstd, 10 * fleet.Gbit, 3, Uncompressed},
		{"a link that outruns the threads", Zstd, 50 * fleet.Gbit, 1, Uncompressed},
	}
	for _, test := range tests {
		if got := scalarLadder[:test.strongest+1].Fastest(test.link, 4, test.slowness); got != test.want {
			t.Errorf("%s: codec %d, want %d", test.story, got, test.want)
		}
	}
}

func TestTheFasterTheLinkTheLighterTheVectorCodec(t *testing.T) {
	for gbit, want := range map[fleet.Rate]Codec{0.1: MatchAll, 2.5: MatchAll, 5.5: MatchHalf, 8: MatchQuarter, 25: Sift, 50: Uncompressed} {
		if got := vectorLadder.Fastest(gbit*fleet.Gbit, 4, 1); got != want {
			t.Errorf("%v gets %v, want %v", (gbit * fleet.Gbit).Bits(), got, want)
		}
	}
}

func TestEachRungSavesLessForItsTimeThanTheOneBelow(t *testing.T) {
	for _, ladder := range []Ladder{scalarLadder, vectorLadder} {
		saving := func(rung int) fleet.Rate {
			lower, upper := ladder[rung-1], ladder[rung]
			return (1/lower.ratio(usualRatio) - 1/upper.ratio(usualRatio)) / (1/upper.Speed() - 1/lower.Speed())
		}
		for rung := 2; rung < len(ladder); rung++ {
			if saving(rung) <= 0 || saving(rung) >= saving(rung-1) {
				t.Errorf("%v does not belong in %v", ladder[rung], ladder)
			}
		}
	}
}

func TestMoreWireCarriesMoreMemoryAndGainsLess(t *testing.T) {
	for i, ratio := range slices.Repeat([]float64{0, 1, 1.2, 2.5, 50}, 2) {
		c := Compression{Ratio: ratio, Cores: 4, Vector: i >= 5}
		lastGain, lastMemory := max(ratio, 1), fleet.Rate(0)
		for wire := fleet.MBps; wire < 100*fleet.Gbit; wire *= 1.1 {
			gain := c.Gain(wire)
			if memory := wire * fleet.Rate(gain); gain < 1 || gain > lastGain*1.0001 || memory < lastMemory {
				t.Fatalf("at a ratio of %v and %v, the gain goes from %v to %v", ratio, wire, lastGain, gain)
			}
			lastGain, lastMemory = gain, wire*fleet.Rate(gain)
		}
	}
}

// Otherwise a source would give up a move that the planner had rightly admitted.
func TestAnOutlookCountsOnCompression(t *testing.T) {
	p := Profile{Memory: 8 * fleet.GiB, NonZero: 8 * fleet.GiB, Compression: Compression{Ratio: 2.5, Cores: 4}}
	planned := (fleet.Gbit * fleet.Rate(p.Compression.Gain(fleet.Gbit))).Time(p.NonZero)
	if needs := NewOutlook(p, fleet.DefaultPolicy, fleet.Gbit).Needs(time.Millisecond, 0, 0, fleet.Gbit, time.Minute); needs > planned {
		t.Errorf("the move was planned to take %v, and its source says that it needs %v", planned, needs)
	}
}

// The figures are a real guest's, whose rhythm was a few sampled pages.
func TestALongCurveBoundsWhatBurstsAreExpectedToWrite(t *testing.T) {
	p := Profile{
		Memory: fleet.GiB, NonZero: fleet.GiB, Curve: []Point{{time.Second / 8, 512 * fleet.KiB}, {time.Second / 4, 576 * fleet.KiB}},
		Bursts:    Bursts{For: 3250 * time.Millisecond, Quiet: 24750 * time.Millisecond, Rate: 59 * fleet.MBps, QuietRate: 4 * fleet.MBps, Reach: fleet.GiB},
		LongCurve: []Point{{37 * time.Second, 5 * fleet.MiB}, {74 * time.Second, 13 * fleet.MiB}},
	}
	if f := Estimate(p, fleet.DefaultPolicy, 77*fleet.MBps); !f.Fits || f.Hot > 20*fleet.MiB {
		t.Errorf("a guest that changes 5MiB in half a minute has the forecast %+v", f)
	}
}

// The points are a real PostgreSQL guest's, of which 80% had changed after half an hour.
func TestALongCurveForecastsWhatAShortOneCannot(t *testing.T) {
	p := Profile{Memory: 1000 * fleet.MiB, NonZero: 1000 * fleet.MiB, Curve: []Point{{time.Second / 8, fleet.MiB}, {time.Second / 4, fleet.MiB}}}
	if got := p.Stale(30 * time.Minute); got != p.Written(30*time.Minute) {
		t.Errorf("with no history, %v goes stale", got)
	}
	p.LongCurve = []Point{{time.Minute, 82 * fleet.MiB}, {5 * time.Minute, 350 * fleet.MiB}, {10 * time.Minute, 570 * fleet.MiB}}
	if got := p.Stale(30 * time.Minute); got < 700*fleet.MiB || got > 950*fleet.MiB {
		t.Errorf("with ten minutes of history, %v goes stale", got)
	}
}
