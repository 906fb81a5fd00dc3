package precopy

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// leastRun is the share of time that even the most throttled VM runs for.
const leastRun = 0.04

// A Governor decides what share of its time a VM is stalled for, so that a copy
// can gain on it.
//
// A stall costs a VM at most its share of the time, so any share within
// max_slowdown is safe.
type Governor struct {
	least, most float64 // shares of time to stall for
	run         float64 // share of time

	// These are zero unless the VM may be stalled for more than most.
	natural  fleet.Rate // the fastest that it was seen to write
	busyPath fleet.Rate // a rate of copying that shows the path to be the limit

	last              Sample
	dirtying, copying fleet.Rate // smoothed over a few samples
}

// A Sample is two running counts, at some time since the move began.
type Sample struct {
	At            time.Duration
	Dirtied, Sent fleet.Bytes
}

// NewGovernor returns a governor that starts from the slowdown that the move's
// forecast counts on. Steering alone would come to it late, since a VM whose
// pages are mostly dirty dirties few.
func NewGovernor(policy fleet.Policy, planned float64) *Governor {
	return &Governor{least: planned, most: slowdownUse * policy.MaxSlowdown, run: 1 - planned}
}

// AllowForCatchingUp is for a VM that may make up for stalls between them, and so
// lose nothing by its policy's share. It is then stalled for more, as long as it
// still dirties pages as fast as its policy lets it write.
//
// That measures writing only if the VM writes evenly and passes are long, as they
// are when they fill the path. Otherwise it dirties as many with far fewer writes.
func (g *Governor) AllowForCatchingUp(p Profile, path fleet.Rate) {
	if p.writesEvenly() && g.most > 0 {
		g.natural, g.busyPath = p.WriteRate(), path/2
	}
}

// Steer takes a sample every 10ms or so, and returns the share of time to stall
// the VM for.
func (g *Governor) Steer(s Sample) float64 {
	last := g.last
	g.last = s
	if last.At == 0 {
		return g.least
	}
	g.dirtying += ((s.Dirtied - last.Dirtied).Per(s.At-last.At) - g.dirtying) / 2
	g.copying += ((s.Sent - last.Sent).Per(s.At-last.At) - g.copying) / 4

	// Small steps, since each reading is noisy; larger ones towards safety.
	towards := func(target fleet.Rate) float64 {
		return g.run * min(max(float64(target/max(g.dirtying, 1)), 0.85), 1.25)
	}
	wanted := throttleTo * g.copying
	run := max(towards(wanted), 1-g.most)
	if g.natural > 0 && g.copying > g.busyPath {
		g.natural = max(g.natural, g.dirtying)
		floor := g.natural * fleet.Rate(1-g.most)
		run = min(run, max(towards(max(wanted, floor)), leastRun))
	}
	g.run = min(run, 1-g.least)
	return 1 - g.run
}
