package lab

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/network/reflector"
)

// reflectorLink is the rate of a reflector's link while a scenario plays. The
// tables are first downloaded without it, which takes seconds and not a minute.
const reflectorLink = 10 * fleet.Gbit

// harms does to the fleet what a fault says.
type harms struct {
	*lab

	mu     sync.Mutex
	slowed map[string][]fleet.Rate // by link; the slowest holds
}

// A blow is a harm that has taken effect: nobody outside its target can tell it
// from one that is complete. A move may be held in its pause until then, so
// whatever is slow is left to finish.
type blow struct{ finish, undo func() error }

func nothing() error { return nil }

// strike harms the machines at places. Held is the host, if any, whose agent
// waits for this to return.
func (h *harms) strike(fault scenario.Fault, places, from []string, machines []*machine, held string) (blow, error) {
	switch {
	case fault.Do == scenario.Cut:
		heal, err := h.cut(places, from, fault.OneWay)
		return blow{nothing, heal}, err
	case fault.Do == scenario.Slow:
		return h.slow(places, fault.Rate)
	case fault.Do == scenario.Lag:
		return lag(machines, fault), nil
	case fault.Do.CutsPower():
		return h.cutPower(fault.Do, places, machines, held)
	}
	finish := func() error { return each(machines, func(m *machine) error { return m.suffer(fault.Do) }) }
	undo := func() error { return each(machines, func(m *machine) error { return m.recover(fault.Do) }) }
	if fault.Do == scenario.FreezeAll {
		return blow{nothing, undo}, finish()
	}
	for _, m := range machines {
		m.stun()
	}
	return blow{finish, undo}, nil
}

func (h *harms) cut(places, from []string, oneWay bool) (heal func() error, err error) {
	healOut, err := h.cutOneWay(places, from)
	if err != nil || oneWay {
		return healOut, err
	}
	healIn, err := h.cutOneWay(from, places)
	return func() error { return errors.Join(healIn(), healOut()) }, err
}

// cutPower silences the machines on the wire first, which is quick, and then
// takes them down. If the held agent is among them, nothing is kept waiting but
// what is about to die.
func (h *harms) cutPower(harm scenario.FaultKind, places []string, machines []*machine, held string) (blow, error) {
	heal, err := h.cut(places, nil, false)
	if err != nil {
		return blow{}, err
	}
	finish := func() error {
		err := each(machines, func(m *machine) error { return m.suffer(harm) })
		if _, isNode := h.machines[places[0]]; !isNode {
			err = cmp.Or(err, h.powerOffSwitch(places[0]))
		}
		return cmp.Or(err, heal())
	}
	undo := func() error { return each(machines, func(m *machine) error { return m.recover(harm) }) }
	if slices.Contains(machines, h.machines[held]) {
		return blow{nothing, undo}, finish()
	}
	return blow{finish, undo}, nil
}

func (h *harms) shapeReflectors() error {
	_, err := h.slow(names(h.reflectors), reflectorLink)
	return err
}

func (h *harms) slow(links []string, rate fleet.Rate) (blow, error) {
	change := func(edit func([]fleet.Rate) []fleet.Rate) (err error) {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, link := range links {
			h.slowed[link] = edit(h.slowed[link])
			var slowest fleet.Rate // zero restores the link
			if len(h.slowed[link]) > 0 {
				slowest = slices.Min(h.slowed[link])
			}
			err = errors.Join(err, h.slowLink(link, slowest))
		}
		return err
	}
	add := func(rates []fleet.Rate) []fleet.Rate { return append(rates, rate) }
	drop := func(rates []fleet.Rate) []fleet.Rate {
		i := slices.Index(rates, rate)
		return slices.Delete(rates, i, i+1)
	}
	return blow{nothing, func() error { return change(drop) }}, change(add)
}

// lag passes over a reflector that is dead or frozen, which sends nothing early
// or late, and comes back to one that is only just starting.
func lag(reflectors []*machine, fault scenario.Fault) blow {
	ends := make([]func() error, len(reflectors))
	begin := func() (failed error) {
		for i, m := range reflectors {
			if ends[i] == nil && m.serving() {
				var err error
				ends[i], err = m.lag(fault.By, fault.Jitter)
				failed = errors.Join(failed, err)
			}
		}
		return failed
	}
	finish := func() error {
		starting, cancel := context.WithTimeout(context.Background(), recoveryPatience)
		defer cancel()
		return await(starting, begin)
	}
	undo := func() (err error) {
		for _, end := range ends {
			if end != nil {
				err = errors.Join(err, end())
			}
		}
		return err
	}
	begin() // finish says if it fails for good
	return blow{finish, undo}
}

func (m *machine) lag(by, jitter time.Duration) (end func() error, err error) {
	if m.away() {
		return undoable(m.follower(), "Lag", Order{Node: m.Name, By: by, Jitter: jitter})
	}
	lag, err := reflector.Lag(m.lagSocket(), by, jitter)
	if err != nil {
		return nil, err
	}
	// A lag lasts while its socket is open. One that is never ended would
	// otherwise end at the next garbage collection.
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lags = append(m.lags, lag)
	return lag.Close, nil
}
