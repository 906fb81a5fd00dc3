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
// Stalling a VM for a share of its time costs it at most that share of its
// writes, and often nothing: it catches up between stalls. So the governor
// steers by the rate at which the VM dirties clean pages. If it writes evenly
// that falls in step with its writing, so while it stays above the policy's
// floor, a stall share beyond max_slowdown is safe too. A skewed writer dirties
// nearly as many pages with far fewer writes, and is never stalled beyond it.
type Governor struct {
	policy  fleet.Policy
	even    bool
	natural fleet.Rate // the fastest that the VM was seen to write
	planned float64    // the least share to stall for
	run     float64    // share of time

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
func NewGovernor(p Profile, policy fleet.Policy, planned float64) *Governor {
	return &Governor{policy: policy, even: p.writesEvenly(), natural: p.WriteRate(), planned: planned, run: 1 - planned}
}

// Steer takes a sample every 10ms or so, and returns the share of time to stall
// the VM for.
func (g *Governor) Steer(s Sample) float64 {
	last := g.last
	g.last = s
	if last.At == 0 {
		return g.planned
	}
	g.dirtying += ((s.Dirtied - last.Dirtied).Per(s.At-last.At) - g.dirtying) / 2
	g.copying += ((s.Sent - last.Sent).Per(s.At-last.At) - g.copying) / 4
	dirtying, copying := g.dirtying, g.copying

	g.natural = max(g.natural, dirtying)
	allowed := slowdownUse * g.policy.MaxSlowdown
	floor := g.natural * fleet.Rate(1-allowed)
	wanted := throttleTo * copying

	// Small steps, since each reading is noisy; larger ones towards safety.
	towards := func(target fleet.Rate) float64 {
		return g.run * min(max(float64(target/max(dirtying, 1)), 0.85), 1.25)
	}
	run := max(towards(wanted), 1-allowed)
	if g.even {
		run = min(run, max(towards(max(wanted, floor)), leastRun))
	}
	g.run = min(run, 1-g.planned)
	if allowed == 0 {
		g.run = 1
	}
	return 1 - g.run
}
