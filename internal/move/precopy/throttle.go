package precopy

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Governor decides what share of its time a VM is stalled for, so that a copy
// can gain on it. It treats all kinds of VM alike.
//
// A stall costs a VM at most its share of the time, so any share within
// max_slowdown is safe. But a VM with CPU to spare catches up between stalls, and
// that share may cost it nothing. The governor then stalls it for longer, as far as
// it can show that the VM still writes as fast as its policy asks.
//
// What it can see is how fast clean pages become dirty, and a page that is written
// twice in one pass counts once. The longer the pass, the more writes go uncounted.
// So in a pass that dirties at least as much memory as the profile saw, the rate of
// dirtying understates the VM's speed, whatever its pattern of writes. In a shorter
// pass it may overstate it, and the governor then stalls the VM no longer than before.
type Governor struct {
	planned float64 // the least share of time to stall for
	allowed float64 // the most that is safe without evidence
	run     float64 // the share of time that the VM runs for

	// These are zero unless the VM may be stalled for more than allowed.
	fullSpeed fleet.Rate  // no less than the VM writes when it is not stalled
	longPass  fleet.Bytes // what a pass must dirty to be evidence
	provenRun float64     // the share of time to run for that the latest long pass allowed

	last              Sample
	passBegan         Sample      // the first sample of the current pass
	lastPass          fleet.Bytes // dirtied during the pass before
	dirtying, copying fleet.Rate  // smoothed over a few samples
}

// A Sample is three running counts, at some time since the move began.
type Sample struct {
	At            time.Duration
	Dirtied, Sent fleet.Bytes
	Passes        int
}

// NewGovernor returns a governor that starts from the slowdown that the move's
// forecast counts on. Steering alone would come to it late, since a VM whose
// pages are mostly dirty dirties few.
func NewGovernor(p Profile, policy fleet.Policy, planned float64) *Governor {
	g := &Governor{planned: planned, allowed: slowdownUse * policy.MaxSlowdown, run: 1 - planned}
	// If no throttle was planned, the VM now writes faster than its profile says,
	// and its full speed is not known.
	if planned > 0 {
		g.fullSpeed, g.longPass = profileMargin*p.fastestWriteRate(), p.Written(writeRateSpan)
		g.provenRun = 1
	}
	return g
}

// Steer takes a sample every 10ms or so, and returns the share of time to stall
// the VM for.
func (g *Governor) Steer(s Sample) float64 {
	if g.last.At == 0 {
		g.last, g.passBegan = s, s
		return g.planned
	}
	g.measure(s)

	wanted := throttleTo * g.copying
	run := max(g.towards(wanted), 1-g.allowed)
	if g.fullSpeed > 0 {
		slowest := g.fullSpeed * fleet.Rate(1-g.allowed)
		safeRun := max(g.towards(max(wanted, slowest)), leastRun)
		if max(g.lastPass, s.Dirtied-g.passBegan.Dirtied) >= g.longPass {
			g.provenRun = safeRun
		}
		run = min(run, max(safeRun, g.provenRun))
	}
	g.run = min(run, 1-g.planned)
	return 1 - g.run
}

func (g *Governor) measure(s Sample) {
	elapsed := s.At - g.last.At
	g.dirtying += ((s.Dirtied - g.last.Dirtied).Per(elapsed) - g.dirtying) * dirtyingGain
	g.copying += ((s.Sent - g.last.Sent).Per(elapsed) - g.copying) * copyingGain
	g.last = s
	if passes := s.Passes - g.passBegan.Passes; passes > 0 {
		g.lastPass, g.passBegan = (s.Dirtied-g.passBegan.Dirtied)/fleet.Bytes(passes), s
	}
	if g.fullSpeed > 0 {
		g.fullSpeed = max(g.fullSpeed, g.dirtying)
	}
}

// towards returns the share of time to run for that takes the rate of dirtying one
// step towards target.
func (g *Governor) towards(target fleet.Rate) float64 {
	return g.run * min(max(float64(target/max(g.dirtying, 1)), stepDown), stepUp)
}
