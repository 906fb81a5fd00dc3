package guest

import (
	"cmp"
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// An Expectation says what a guest's writers do on average, without any memory to write to.
type Expectation struct {
	schedule schedule
	pages    float64 // in all
	size     float64 // of the working set
}

// Expect returns the Expectation for a workload in that much memory.
func Expect(w fleet.Workload, memory fleet.Bytes) Expectation {
	pages := float64(memory / fleet.PageSize)
	return Expectation{newSchedule(w.Dirty, w.Seed), pages, max(1, math.Floor(cmp.Or(w.Dirty.WorkingSet, 1)*pages))}
}

// Writes is how many page writes have fallen due by t.
func (e Expectation) Writes(t time.Duration) float64 { return e.schedule.due(t) }

// SinceBurst is how long before t the latest burst began. The workload must have bursts.
func (e Expectation) SinceBurst(t time.Duration) time.Duration {
	return (e.schedule.burstPhase + t) % e.schedule.dirty.Burst.Every
}

// Pages is how many different pages so many writes reach, if they take that long.
func (e Expectation) Pages(writes float64, took time.Duration) float64 {
	windows := 1.0
	if drift := e.schedule.dirty.Drift; drift > 0 {
		windows += float64(took) / float64(drift)
	}
	return min(windows*e.pagesInOneWindow(writes/windows), e.pages)
}

func (e Expectation) pagesInOneWindow(writes float64) (pages float64) {
	reached := func(among, share float64) float64 { return -among * math.Expm1(-writes*share/among) }
	switch e.schedule.dirty.Pattern {
	case fleet.Sequential:
		return min(writes, e.size)
	case fleet.Zipf:
		// Pages whose ranks are within a factor of two count as equally hot.
		weightFrom := func(rank float64) float64 { return math.Pow(rank+0.5, 1-zipfSkew) }
		all := weightFrom(0) - weightFrom(e.size)
		for first := 0.0; first < e.size; first = 2*first + 1 {
			end := min(2*first+1, e.size)
			pages += reached(end-first, (weightFrom(first)-weightFrom(end))/all)
		}
		return pages
	}
	return reached(e.size, 1)
}

// CachedShare is the share of memory that holds blocks of the disk, before the workload has written any.
func CachedShare(fill fleet.Fill) float64 { return fill.Disk * (1 - 1.0/overwrittenOneIn) }

// Ratio is about how many times zstd then shrinks the memory that is not zeros.
func Ratio(fill fleet.Fill) float64 {
	text, nonZero, ratio := fill.Text+fill.Disk, 1-fill.Zero, float64(plainRatio)
	if text == 0 {
		return 1
	}
	if fill.Disk > 0 {
		ratio = ratioWithDisk
	}
	return nonZero / (nonZero - text + text/ratio)
}
