package precopy

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Governor decides what share of its time a VM is stalled for, so that a copy
// can gain on it. It treats all kinds of VM alike.
//
// A stall costs a VM at most its share of the time, so any share within max_slowdown is
// safe, and the governor never goes beyond that. A VM with CPU to spare catches up between
// stalls, and may then outrun its copy. Its move is given up: nothing that can be seen
// from outside a VM shows how fast it would have written.
type Governor struct {
	planned float64 // the least share of time to stall for
	allowed float64 // the most
	run     float64 // the share of time that the VM runs for

	last              Sample
	dirtying, copying fleet.Rate // smoothed over a few samples
}

// A Sample is two running counts, at some time since the move began.
type Sample struct {
	At            time.Duration
	Dirtied, Sent fleet.Bytes

	// Faults is the share of the last second that the VM has lost to tracking, and that stalls cannot have.
	Faults float64
}

// NewGovernor returns a governor that starts from the slowdown that the move's
// forecast counts on. Steering alone would come to it late, since a VM whose
// pages are mostly dirty dirties few.
func NewGovernor(policy fleet.Policy, planned float64) *Governor {
	allowed := slowdownUse * policy.MaxSlowdown
	planned = min(planned, allowed)
	return &Governor{planned: planned, allowed: allowed, run: 1 - planned}
}

// Steer takes a sample every 10ms or so, and returns the share of time to stall
// the VM for.
func (g *Governor) Steer(s Sample) float64 {
	left := max(g.allowed-s.Faults, 0)
	if g.last.At == 0 {
		g.last = s
		return min(g.planned, left)
	}
	g.measure(s)
	g.run = min(max(g.towards(throttleTo*g.copying), 1-g.allowed), 1-g.planned)
	return min(1-g.run, left)
}

func (g *Governor) measure(s Sample) {
	elapsed := s.At - g.last.At
	g.dirtying += ((s.Dirtied - g.last.Dirtied).Per(elapsed) - g.dirtying) * dirtyingGain
	g.copying += ((s.Sent - g.last.Sent).Per(elapsed) - g.copying) * copyingGain
	g.last = s
}

// towards returns the share of time to run for that takes the rate of dirtying one
// step towards target.
func (g *Governor) towards(target fleet.Rate) float64 {
	return g.run * min(max(float64(target/max(g.dirtying, 1)), stepDown), stepUp)
}
