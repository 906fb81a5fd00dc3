//go:build !race

package handover

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A need is what a step of a history cannot happen without.
type need uint8

const (
	theLink need = 1 << iota // between the two hosts
	theStore
	anOperator
	aBrokenLink // which makes the destination give its copy up

	disturbance // a fault or a new move, which no goal may count on
)

func neededFor(e Event) need {
	switch e.(type) {
	case Heard:
		return theLink
	case sawInterned:
		return theStore
	case Failed:
		return aBrokenLink
	}
	return 0
}

// A goal must stay within reach of every state that is not excused. Each step towards it
// that can be lost is repeated for as long as it is needed, so what can be reached will be.
type goal struct {
	failure          string
	without          need
	reached, excused func(*world) bool
}

// goals are what docs/promises.md says of how a pause and a move end.
var goals = []goal{
	{
		failure: "the move can never end",
		reached: (*world).atRest, excused: func(*world) bool { return false },
	},
	{
		failure: "the pause cannot end without an operator", without: anOperator | aBrokenLink,
		reached: (*world).pauseIsOver, excused: (*world).blind,
	},
	{
		failure: "the pause cannot end while the link is cut", without: anOperator | theLink,
		reached: (*world).pauseIsOver, excused: func(w *world) bool { return w.lostPower || w.storeForgot() },
	},
	{
		failure: "the pause cannot end while the store is away", without: anOperator | aBrokenLink | theStore,
		reached: (*world).pauseIsOver, excused: func(w *world) bool { return w.lostPower || w.forgot },
	},
	{
		failure: "the disk's labels can never settle without giving up writes",
		reached: (*world).diskIsSettled, excused: func(*world) bool { return false },
	},
}

// unreachableFrom returns the first state from which the goal cannot be reached, or -1. It
// walks back from the states that have reached it.
func (g goal) unreachableFrom(states *graph) int32 {
	reaches := make([]bool, states.size())
	var found []int32
	for n := range int32(states.size()) {
		if g.reached(states.world(n)) {
			reaches[n] = true
			found = append(found, n)
		}
	}
	for i := 0; i < len(found); i++ {
		for step := range states.edgesInto(found[i]) {
			if !reaches[step.from] && step.needs&g.without == 0 {
				reaches[step.from] = true
				found = append(found, step.from)
			}
		}
	}
	for n := range int32(states.size()) {
		if !reaches[n] && !g.excused(states.world(n)) {
			return n
		}
	}
	return -1
}

func (w *world) pauseIsOver() bool {
	return w.lost || slices.ContainsFunc(w.hosts[:], func(h host) bool { return h.gate == fleet.Running && !h.starting })
}

func (w *world) storeForgot() bool { return w.ledger.value().Incarnation != "0" }

// blind reports whether faults may have destroyed all knowledge of how a pause ended.
func (w *world) blind() bool { return w.lostPower || w.forgot && w.storeForgot() }
