package faults

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// reflectorLink is the rate of a reflector's link while a scenario plays. The
// tables are first downloaded without it, which takes seconds and not a minute.
const reflectorLink = 10 * fleet.Gbit

// effects does to the fleet what each kind of fault says.
type effects struct {
	bed *testbed.Testbed

	mu     sync.Mutex
	slowed map[string][]fleet.Rate // by link; the slowest holds
}

// An effect is a fault that has begun, so that nobody outside its target can tell
// it from one that is complete. A move may be held in its pause until then, so
// whatever is slow is left to finish.
type effect struct{ finish, undo func() error }

func nothing() error { return nil }

// apply begins a fault on the nodes at places. Held is the host, if any, whose
// agent waits for this to return.
func (e *effects) apply(fault scenario.Fault, places, from []string, nodes []*testbed.Node, held string) (effect, error) {
	switch {
	case fault.Link == scenario.MoveLink:
		places = []string{topology.MoveLinkOf(places[0])}
	case fault.Link == scenario.MainLink && fault.Do == scenario.Cut:
		places = []string{topology.MainLinkOf(places[0])}
	}
	switch {
	case fault.Do == scenario.Cut:
		heal, err := e.cut(places, from, fault.OneWay)
		return effect{nothing, heal}, err
	case fault.Do == scenario.Slow:
		return e.slow(places, fault.Rate)
	case fault.Do == scenario.Lag:
		return lag(nodes, fault), nil
	case fault.Do.CutsPower():
		return e.cutPower(fault.Do, places, nodes, held)
	}
	onNodes := effectOnNodes(fault.Do, nodes)
	if fault.Do == scenario.FreezeAll {
		return effect{nothing, onNodes.undo}, onNodes.finish()
	}
	for _, n := range nodes {
		if err := n.StopDaemon(); err != nil {
			return effect{}, err
		}
	}
	return onNodes, nil
}

func effectOnNodes(kind scenario.FaultKind, nodes []*testbed.Node) effect {
	return effect{
		finish: func() error { return wait.Each(nodes, func(n *testbed.Node) error { return n.BeginFault(kind) }) },
		undo:   func() error { return wait.Each(nodes, func(n *testbed.Node) error { return n.EndFault(kind) }) },
	}
}

func (e *effects) cut(places, from []string, oneWay bool) (heal func() error, err error) {
	healOut, err := e.bed.CutOneWay(places, from)
	if err != nil || oneWay {
		return healOut, err
	}
	healIn, err := e.bed.CutOneWay(from, places)
	return func() error { return errors.Join(healIn(), healOut()) }, err
}

// cutPower silences the nodes on the wire first, which is quick, and then takes
// them down. If the held agent is among them it does both at once, since nothing
// is kept waiting but what is about to die.
func (e *effects) cutPower(kind scenario.FaultKind, places []string, nodes []*testbed.Node, held string) (effect, error) {
	heal, err := e.cut(places, nil, false)
	if err != nil {
		return effect{}, err
	}
	onNodes := effectOnNodes(kind, nodes)
	finish := func() error {
		err := onNodes.finish()
		if isRack := e.bed.Node(places[0]) == nil; isRack {
			err = cmp.Or(err, e.bed.PowerOffSwitch(places[0]))
		}
		return cmp.Or(err, heal())
	}
	if slices.Contains(nodes, e.bed.Node(held)) {
		return effect{nothing, onNodes.undo}, finish()
	}
	return effect{finish, onNodes.undo}, nil
}

func (e *effects) shapeReflectors() error {
	_, err := e.slow(layout.Names(e.bed.Reflectors), reflectorLink)
	return err
}

func (e *effects) slow(links []string, rate fleet.Rate) (effect, error) {
	change := func(edit func([]fleet.Rate) []fleet.Rate) (err error) {
		e.mu.Lock()
		defer e.mu.Unlock()
		for _, link := range links {
			e.slowed[link] = edit(e.slowed[link])
			var slowest fleet.Rate // zero restores the link
			if len(e.slowed[link]) > 0 {
				slowest = slices.Min(e.slowed[link])
			}
			err = errors.Join(err, e.bed.Slow(link, slowest))
		}
		return err
	}
	add := func(rates []fleet.Rate) []fleet.Rate { return append(rates, rate) }
	drop := func(rates []fleet.Rate) []fleet.Rate {
		i := slices.Index(rates, rate)
		return slices.Delete(rates, i, i+1)
	}
	return effect{nothing, func() error { return change(drop) }}, change(add)
}

// lag passes over a reflector that is dead or frozen, which sends nothing early
// or late, and comes back to one that is only just starting.
func lag(reflectors []*testbed.Node, fault scenario.Fault) effect {
	ends := make([]func() error, len(reflectors))
	begin := func() (failed error) {
		for i, n := range reflectors {
			if ends[i] != nil || !n.Serving() {
				continue
			}
			if end, err := n.Lag(fault.By, fault.Jitter); err == nil {
				ends[i] = end
			} else {
				failed = errors.Join(failed, err)
			}
		}
		return failed
	}
	finish := func() error {
		starting, cancel := context.WithTimeout(context.Background(), restartTimeout)
		defer cancel()
		return wait.Until(starting, begin)
	}
	undo := func() (err error) {
		for _, end := range ends {
			if end != nil {
				err = errors.Join(err, end())
			}
		}
		return err
	}
	_ = begin() // finish tries again, and says if it fails for good
	return effect{finish, undo}
}
