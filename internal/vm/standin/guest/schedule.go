package guest

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// maxWriters is how many writers' state fits in the first page.
const maxWriters = 32

// A schedule says when writes fall due, by the guest's clock.
type schedule struct {
	dirty   fleet.Dirty
	writers int
	tick    time.Duration

	// How far into a period the guest boots, so that no two are in step.
	burstPhase, driftPhase time.Duration
}

// Writers is how many threads a guest needs, to write as d says.
func Writers(d fleet.Dirty) int {
	return int(min(math.Ceil(float64(peak(d)/ratePerWriter)), maxWriters))
}

func peak(d fleet.Dirty) fleet.Rate {
	if d.Burst.For > 0 {
		return max(d.Rate, d.Burst.Rate)
	}
	return d.Rate
}

func newSchedule(d fleet.Dirty, seed uint64) schedule {
	bursts, drift := random(mix(seed, forBursts)), random(mix(seed, forDrift))
	return schedule{
		dirty:      d,
		writers:    Writers(d),
		tick:       min(max(peak(d).Time(pagesPerTick*fleet.PageSize), minTick), maxTick),
		burstPhase: time.Duration(bursts.below(int(d.Burst.Every))),
		driftPhase: time.Duration(drift.below(int(d.Drift))),
	}
}

// due is how many page writes have fallen due by t.
func (s schedule) due(t time.Duration) float64 {
	t = max(t, 0)
	bursting := s.bursting(s.burstPhase+t) - s.bursting(s.burstPhase)
	bytes := float64(s.dirty.Rate)*(t-bursting).Seconds() + float64(s.dirty.Burst.Rate)*bursting.Seconds()
	return bytes / fleet.PageSize
}

// bursting is how much of t is spent in bursts, if the first begins at zero.
func (s schedule) bursting(t time.Duration) time.Duration {
	b := s.dirty.Burst
	if b.For == 0 {
		return 0
	}
	return t/b.Every*b.For + min(t%b.Every, b.For)
}

// jumps is how often the working set has drifted by t.
func (s schedule) jumps(t time.Duration) int {
	if s.dirty.Drift == 0 {
		return 0
	}
	return int((s.driftPhase + t) / s.dirty.Drift)
}
