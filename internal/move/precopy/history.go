package precopy

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A History is how much distinct memory a VM wrote in each of its latest periods of
// SamplePeriod, as a small sample of its pages showed.
type History struct {
	Grain fleet.Bytes // the memory that one sampled page stands for
	Reach fleet.Bytes // the memory that the VM has ever been seen to write

	// Boots means that the history may begin with the boot of an operating system, which looks like a few bursts.
	Boots bool

	written []fleet.Bytes // oldest first
}

// Add records one more period.
func (h *History) Add(written fleet.Bytes) {
	h.written = append(h.written[max(len(h.written)-historyLength+1, 0):], written)
}

// Steady reports whether the VM has written at one level for so long that most periods need
// not be sampled.
func (h *History) Steady() bool {
	if len(h.written) < settledPeriods {
		return false
	}
	latest := h.written[len(h.written)-settledPeriods:]
	return slices.Max(latest) < settledContrast*slices.Min(latest)+fewestBurstPages*h.Grain
}

// Skip records periods that were not sampled, as being like the last that was.
func (h *History) Skip(periods int) {
	for range periods {
		h.Add(h.written[len(h.written)-1])
	}
}

// Length is the time that the history covers.
func (h *History) Length() time.Duration { return periods(len(h.written)) }

// Full reports whether the history covers as long a time as it ever will.
func (h *History) Full() bool { return len(h.written) == historyLength }

func periods(n int) time.Duration { return time.Duration(n) * SamplePeriod }

// Contradicts reports whether a profile is much calmer than all the latest periods. The
// VM may have been starved of CPU while it was profiled.
func (h *History) Contradicts(p Profile) bool {
	if len(h.written) < fewestSteadyPeriods {
		return false
	}
	least := slices.Min(h.written[max(len(h.written)-steadyPeriods, 0):])
	return least >= fewestSteadyPages*h.Grain && float64(p.Written(SamplePeriod)) < calmerShare*float64(least)
}

// A spell is a run of periods that are all busy, or all quiet.
type spell struct {
	busy    bool
	periods int
}

// Bursts finds the VM's rhythm. It returns the zero Bursts unless the VM has had a burst
// that ended, has been quiet for long enough, and is not in a burst far longer than any before.
func (h *History) Bursts() Bursts {
	if len(h.written) == 0 {
		return Bursts{}
	}
	sorted := slices.Sorted(slices.Values(h.written))
	low, high := sorted[int(leastQuietShare*float64(len(sorted)))], sorted[len(sorted)-1]
	if high-low < fewestBurstPages*h.Grain {
		return Bursts{}
	}
	limit := low + fleet.Bytes(busyShare*float64(high-low))
	firstBusy, _ := slices.BinarySearch(sorted, limit+1)

	spells := h.spells(limit)
	b, found := rhythm(spells)
	if !found || h.Boots && h.Length() < longestBoot && len(spells) <= mostSpellsOfBoot {
		return Bursts{}
	}
	// The periods in which a burst begins or ends are only partly busy, so a burst is
	// measured by its busier ones.
	quiet, busy := sorted[firstBusy/2], sorted[(firstBusy+3*len(sorted))/4]
	b.Reach, b.Rate, b.QuietRate = max(h.Reach, high), h.rate(busy), h.rate(max(quiet, h.Grain/2))
	if min(b.Rate, h.rate(fleet.Bytes(saturatedShare*float64(b.Reach)))) < burstContrast*b.QuietRate {
		return Bursts{}
	}
	return b
}

// spells cuts the history into bursts and quiet spells. A lull that is too short to be of
// any use counts as part of its burst, unless it may just have begun.
func (h *History) spells(limit fleet.Bytes) (spells []spell) {
	for _, written := range h.written {
		busy, last := written > limit, len(spells)-1
		switch {
		case last >= 0 && spells[last].busy == busy:
			spells[last].periods++
		case last >= 1 && busy && spells[last].periods < shortestQuietPeriods:
			spells[last-1].periods += spells[last].periods + 1
			spells = spells[:last]
		default:
			spells = append(spells, spell{busy, 1})
		}
	}
	return spells
}

// rhythm returns the times of a Bursts. The first and the last spell were seen only in
// part, so they count only in a history that has too few others.
func rhythm(spells []spell) (b Bursts, found bool) {
	var (
		last       = len(spells) - 1
		bursts     []int
		quiets     []int
		totalQuiet int
	)
	for i, s := range spells {
		whole := i > 0 && i < last
		switch {
		case s.busy && i < last && (whole || last <= 2):
			bursts = append(bursts, s.periods)
		case !s.busy && (whole || last <= 2):
			quiets = append(quiets, s.periods)
		}
		if !s.busy {
			totalQuiet += s.periods
		}
	}
	if len(bursts) == 0 || len(quiets) == 0 || periods(totalQuiet) < leastQuietTime {
		return b, false
	}
	slices.Sort(bursts)
	slices.Sort(quiets)
	now, usual := spells[last], bursts[len(bursts)/2]
	if now.busy {
		usual = max(usual, now.periods)
	}
	quiet := quiets[len(quiets)/2]
	if !now.busy && now.periods > longerBurst*(slices.Max(quiets)+slices.Max(bursts)) {
		quiet = now.periods
	}
	b.For, b.Quiet = periods(usual)-partlyBusy, periods(quiet)+partlyBusy
	if !now.busy {
		b.Phase = b.For + min(periods(now.periods), b.Quiet-partlyBusy) + partlyBusy/2
		return b, true
	}
	b.Phase = min(periods(now.periods), b.For) - partlyBusy/2
	return b, periods(now.periods) <= max(longerBurst*periods(slices.Max(bursts)), b.Quiet)
}

// rate is how fast an even writer must write into Reach, to dirty that much in one period.
func (h *History) rate(written fleet.Bytes) fleet.Rate {
	within := Profile{Memory: max(h.Reach, written, 1)}
	return fleet.Bytes(within.spread(Point{Written: written})).Per(SamplePeriod)
}
