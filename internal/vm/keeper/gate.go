package keeper

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A gate decides whether a copy may run. It does no I/O and reads no clock.
//
//	           pause            release
//	running ──────────► paused ─────────► released      staged
//	   ▲   ◄──────────    │                  │            │
//	   │     watchdog     │                  │            │
//	   └──────────────────┴───── resume ─────┴────────────┘
//
// The label is the agent's note to its successor about why the gate stands as
// it does, so the two change together.
type gate struct {
	state    fleet.Gate
	label    []byte
	watchdog time.Time // when a paused gate opens by itself
}

// pause shuts a running gate until the given time.
func (g *gate) pause(until time.Time) {
	g.state, g.watchdog = fleet.Paused, until
}

// release shuts a paused gate for good, and reports whether it was in time.
func (g *gate) release(now time.Time, label []byte) bool {
	if g.state != fleet.Paused || g.overdue(now) {
		return false
	}
	g.state, g.label = fleet.Released, label
	return true
}

// resume opens the gate, and reports whether it was shut.
func (g *gate) resume(label []byte) bool {
	shut := g.state != fleet.Running
	g.state, g.label = fleet.Running, label
	return shut
}

// abandon notes that the agent has gone, so that no release can come.
func (g *gate) abandon() { g.watchdog = time.Time{} }

// overdue reports whether the watchdog should open the gate. That is safe only
// from paused: no release has been sent, so no other copy can be running.
func (g *gate) overdue(now time.Time) bool {
	return g.state == fleet.Paused && !now.Before(g.watchdog)
}

// wait is how long from now the gate can be left alone.
func (g *gate) wait(now time.Time) time.Duration {
	if g.state != fleet.Paused {
		return fleet.Forever
	}
	return g.watchdog.Sub(now)
}
