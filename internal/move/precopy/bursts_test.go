package precopy

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// historyOf is the history of a VM of 1GiB, with one letter for each period: it writes at
// 2,000 MB/s in a #, at 800 MB/s in a +, and at 10 MB/s in a dot.
func historyOf(periods string) *History {
	h := &History{Grain: 4 * fleet.MiB, Reach: fleet.GiB}
	for _, letter := range periods {
		rate := map[rune]fleet.Rate{'#': 2000 * fleet.MBps, '+': 800 * fleet.MBps, '.': 10 * fleet.MBps}[letter]
		h.Add(Bursts{Reach: fleet.GiB}.written(rate, SamplePeriod))
	}
	return h
}

func TestAHistoryFindsARhythmOnlyWhereThereIsOne(t *testing.T) {
	tests := []struct {
		name, periods string
		burst, quiet  float64 // in seconds; zero for no rhythm
	}{
		{"a VM that has just booted", "", 0, 0},
		{"a steady writer", "####################", 0, 0},
		{"a sleeper", "....................", 0, 0},
		{"in a burst", "..######........######........##", 3, 4},
		{"between bursts", "##........######........######...", 3, 4},
		{"just over one cycle", "#........####", 2, 4},
		{"short bursts", "..#...#...#...#...#.", 0.5, 1.5},
		{"a VM that has woken up, and may never stop", "............######", 0, 0},
		{"a burst far longer than any before", "###......###......##############", 0, 0},
		{"a steady writer that was starved once", "######....##########", 0, 0},
		{"one that is often starved for a moment", "##.##.###.#.##.###.##.#.##", 0, 0},
		{"one that gets half of the time it needs", "####++++++++####++++++++##", 0, 0},
	}
	for _, test := range tests {
		b := historyOf(test.periods).Bursts()
		if (b.For+partlyBusy).Seconds() != test.burst && test.burst > 0 || b.Known() != (test.burst > 0) || b.Known() && (b.Quiet-partlyBusy).Seconds() != test.quiet {
			t.Errorf("%s: %+v", test.name, b)
		}
		if b.Known() && math.Abs(float64(b.Rate/(2000*fleet.MBps))-1) > 0.01 {
			t.Errorf("%s: a burst writes %v", test.name, b.Rate)
		}
	}
}

// In half a second such a VM writes much of its working set even when it is quiet.
func TestBurstsShowInASmallWorkingSet(t *testing.T) {
	for quietShare, known := range map[float64]bool{0.4: true, 0.85: false} {
		h := &History{Grain: fleet.MiB, Reach: 100 * fleet.MiB}
		for period := range 48 {
			if period%20 < 12 {
				h.Add(h.Reach)
			} else {
				h.Add(fleet.Bytes(quietShare * float64(h.Reach)))
			}
		}
		if b := h.Bursts(); b.Known() != known {
			t.Errorf("if it writes %v of its working set between bursts: %+v", quietShare, b)
		}
	}
}

func TestAHistoryContradictsTheProfileOfAStarvedVM(t *testing.T) {
	starved, honest := even(fleet.GiB, fleet.GiB, 700*fleet.MBps), even(fleet.GiB, fleet.GiB, 1900*fleet.MBps)
	if h := historyOf("######"); !h.Contradicts(starved) || h.Contradicts(honest) || historyOf("###.##").Contradicts(starved) {
		t.Error("only a calm profile of a VM that has not been calm lately should be doubted")
	}
}

func TestAForecastDoesNotDependOnWhenABurstyVMWasProfiled(t *testing.T) {
	const gib, seconds = fleet.GiB, time.Second
	tests := []struct {
		name         string
		memory       fleet.Bytes
		rate         fleet.Rate // in a burst
		burst, quiet time.Duration
		maxSlowdown  float64
		fits, waits  bool
	}{
		{"bursts that the link outruns", gib, 600 * fleet.MBps, 6 * seconds, 8 * seconds, 0, true, false},
		{"bursts that a throttle tames", gib, 2000 * fleet.MBps, 6 * seconds, 8 * seconds, 0.9, true, false},
		{"a copy that fits in a quiet spell", gib, 2000 * fleet.MBps, 60 * seconds, 2 * seconds, 0, true, true},
		{"a copy that spans many bursts", 64 * gib, 2000 * fleet.MBps, 2 * seconds, 8 * seconds, 0, true, true},
		{"spells too short to send what a burst writes", 64 * gib, 2000 * fleet.MBps, 20 * seconds, 3 * seconds, 0, false, false},
	}
	for _, test := range tests {
		for _, profiled := range []fleet.Rate{test.rate, 10 * fleet.MBps} {
			p := even(test.memory, test.memory, profiled)
			p.Channels, p.Bursts = 32, Bursts{For: test.burst, Quiet: test.quiet, Rate: test.rate, QuietRate: 10 * fleet.MBps, Reach: test.memory}
			if f := Estimate(p, policy(test.maxSlowdown), link); f.Fits != test.fits || f.WaitsOutBursts != test.waits {
				t.Errorf("%s, profiled at %v: %+v", test.name, profiled, f)
			}
		}
	}
}

func TestAMoveWaitsForABurstAndIsThenGivenUp(t *testing.T) {
	for expected, waits := range map[bool]int{false: 1, true: 1 + maxBurstWaits} {
		rule, verdicts := NewStopRule(policy(0), 0, time.Second), map[Verdict]int{}
		if expected {
			rule.ExpectBursts()
		}
		for verdicts[GiveUp] == 0 {
			verdicts[rule.After(500*time.Millisecond)]++
		}
		if verdicts[Wait] != waits || verdicts[Pause]+verdicts[Throttle] > 0 {
			t.Errorf("with bursts expected %v, the verdicts were %v", expected, verdicts)
		}
	}
}

// Bug 1520: a guest was refused because its boot had "left it only" a few seconds at a time.
func TestABootIsNoRhythm(t *testing.T) {
	for periods, known := range map[string]bool{
		"######.......":                       false,
		".###...#####.......":                 false,
		"###....###....###....###....###....": true,
	} {
		h := historyOf(periods)
		h.Boots = true
		if b := h.Bursts(); b.Known() != known {
			t.Errorf("%s: %+v", periods, b)
		}
	}
	if b := historyOf(".###...#####" + strings.Repeat(".", 300)).Bursts(); b.Quiet < 2*time.Minute {
		t.Errorf("minutes after its boot, a guest has the rhythm %+v", b)
	}
}
