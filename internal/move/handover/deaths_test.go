//go:build !race

package handover

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file adds to the exploration the faults of one keeper or hypervisor, whose agent lives on. One
// that freezes is an action that is put off, as any can be. One whose guest has run dies as its host does.

// gateOpensFirst reports whether the host is about to resume a staged copy. Its gate opens in
// one step, and its hypervisor follows in another.
func (s *stepper) gateOpensFirst(h host) bool {
	_, resumes := h.todo[0].value().(Resume)
	return s.bounds.deaths && resumes && h.gate == fleet.Staged
}

func (w *world) openGate(i int) {
	h := &w.hosts[i]
	if other := w.hosts[1-i]; other.gate == fleet.Running || other.gate == fleet.Paused {
		w.fail("two copies run")
	}
	w.labelDiskFor(i, h.todo[0].value(), h.move)
	h.gate, h.label, h.starting = fleet.Running, intern(h.todo[0].value().(Resume).Label), true
}

// die ends a copy that has yet to run. Only after its commit may that take an operator.
func (w *world) die(i int) {
	h := &w.hosts[i]
	w.noteLoss(i)
	w.lostPower = w.lostPower || h.starting || h.label.value().Committed
	h.gate, h.label, h.fresh, h.starting = "", 0, false, false
}

func TestTheExplorationFindsMistakesAboutACopyThatHasYetToRun(t *testing.T) {
	tests := []struct {
		name, want string
		bug        bug
	}{
		{"claim on finding the gate open", "the other has never run", bug{hasty: true}},
		{"tell nobody of a death that comes just before the commit", "THE COPY DIES", bug{destination: func(d *Destination, e Event) []Action {
			decided := d.Step(e)
			if len(decided) == 1 {
				if _, commits := decided[0].(Commit); commits {
					return d.arrive()
				}
			}
			return decided
		}}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			if _, problem := explore(bounds{moves: 1, faults: 1, deaths: true}, test.bug); !strings.Contains(problem, test.want) {
				t.Errorf("the exploration found %q, want %q", problem, test.want)
			}
		})
	}
}
