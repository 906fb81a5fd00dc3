package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// checkReturn asks that what a return says of each VM be true, and that it have forgotten none.
func (c *checker) checkReturn(s step) {
	s.To = s.Subject
	for _, v := range s.vms {
		if !c.anotherStepMayMove(v, s) {
			c.checkMoveAnswer(s, v)
		}
	}
	if !s.succeeded() || len(c.Scenario.Faults) > 0 {
		return // a store that is wiped forgets the homes
	}
	for _, v := range c.vms {
		home := v.Host
		if inside(home, s.Places()...) && c.isMovedOnlyByDrains(v, s) && v.hostAt(s.to) != home {
			c.fail(Expect, "%s was said to be committed, and %s is on %s, not at its home on %s", s.Step, v.Name, v.hostAt(s.to), home)
		}
	}
}

// isMovedOnlyByDrains reports whether the host on which a VM booted must still be its home, and
// is held by nothing but the place that a return reopens.
func (c *checker) isMovedOnlyByDrains(v *vm, s step) bool {
	if slices.ContainsFunc(v.moves, func(m *move) bool { return m.isExtra }) {
		return false // a VM that has made room stays on its new host
	}
	return !c.anotherStepMayMove(v, s) && !slices.ContainsFunc(c.Scenario.Steps, func(other scenario.Step) bool {
		switch other.Verb {
		case scenario.Drain:
			return inside(v.Host, other.Places()...) && !slices.Equal(other.Places(), s.Places())
		case scenario.Undrain:
			return inside(v.Host, other.Places()...) && !other.Return
		}
		return slices.Contains(c.Scenario.Members(other.Subject), v.Name)
	})
}
