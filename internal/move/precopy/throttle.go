package precopy

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Governor decides what share of its time a VM is stalled for, so that a copy
// can gain on it.
//
// A stall costs a VM at most its share of the time, so no share exceeds the
// policy's. A VM that catches up between stalls could bear more, but its dirty
// pages do not tell it from one that rewrites a few (journal/stop-rule.md).
type Governor struct {
	least, most float64 // shares of time to stall for
	run         float64 // share of time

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
	step := min(max(float64(throttleTo*g.copying/max(g.dirtying, 1)), 0.85), 1.25)
	g.run = max(min(g.run*step, 1-g.least), 1-g.most)
	return 1 - g.run
}
