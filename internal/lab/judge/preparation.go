package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// heldDuring is the time for which a prepare step's copies are its own: until its drain begins,
// or a later preparation that replaces it, or else for good.
func (c *checker) heldDuring(prepare record.Step) span {
	held, places := span{prepare.Start.UnixNano(), never}, c.Scenario.Steps[prepare.Index].Places()
	for _, later := range c.Steps {
		planned := c.Scenario.Steps[later.Index]
		takesOver := (planned.Verb == scenario.Drain || planned.Verb == scenario.Prepare) &&
			slices.ContainsFunc(places, func(place string) bool { return inside(place, planned.Places()...) })
		if takesOver && later.Outcome != scenario.Refused && later.Outcome != scenario.Failed && later.Start.After(prepare.Start) {
			held.to = min(held.to, later.Start.UnixNano())
		}
	}
	return held
}

// beganAhead reports whether a preparation may have begun the move. A preparation goes on
// opening moves until its place is drained: a drain that fails hands the copies back.
func (c *checker) beganAhead(m *move) bool {
	return slices.ContainsFunc(c.Steps, func(s record.Step) bool {
		planned := c.Scenario.Steps[s.Index]
		began := s.Start.UnixNano()
		if planned.CopiesAhead() && c.makesRoom(m.vm, s) {
			return began <= m.from
		}
		if planned.Return && planned.CopiesAhead() {
			return inside(m.To, planned.Places()...) && between(s.Start, s.End).holds(m.from)
		}
		return planned.CopiesAhead() && s.Outcome != scenario.Refused && inside(m.From, planned.Places()...) &&
			began <= m.from && !c.drainedDuring(m.From, span{began, m.from})
	})
}

// drainedDuring reports whether a drain emptied the host within a span.
func (c *checker) drainedDuring(host string, during span) bool {
	return slices.ContainsFunc(c.Steps, func(s record.Step) bool {
		return s.Outcome == scenario.Drained && inside(host, c.Scenario.Steps[s.Index].Subject) && during.holds(s.End.UnixNano())
	})
}

// owns reports whether a move is a step's work. A move that was begun ahead is the work of its
// preparation, and of the step in which it paused. A step that was refused changed nothing, so
// it owns only a move that neither a preparation nor another step accounts for.
func (c *checker) owns(s step, m *move) bool {
	switch {
	case !m.copied() || s.hasPlace() && !inside(m.From, s.Places()...) && !c.makesRoom(m.vm, s.answer):
		return false
	case s.answer.Outcome == scenario.Refused && len(s.answer.Results) == 0:
		return s.holds(m.from) && !c.beganAhead(m) && !c.anotherStepMayMove(m.vm, s)
	}
	return s.holds(m.from) || s.Verb != scenario.Prepare && c.beganAhead(m) && s.holds(m.phases[trace.Paused])
}

// checkPreparation asks that a preparation have copied what it says, and have done nothing else.
func (c *checker) checkPreparation(s step) {
	if s.Verb != scenario.Prepare {
		return
	}
	held := c.heldDuring(s.answer)
	uncopied := slices.DeleteFunc(slices.Clone(s.vms), func(v *vm) bool {
		hasCopy := slices.ContainsFunc(v.moves, func(m *move) bool { return m.copied() && m.overlaps(s.span) && !inside(m.To, s.Places()...) })
		return hasCopy || !inside(v.hostAt(s.to), s.Places()...) || !v.runningAt(s.to)
	})
	for _, v := range uncopied {
		if s.answer.Outcome == scenario.Prepared && !c.waitsForRoom(s, v, len(uncopied)) {
			c.fail(Expect, "%s was said to be prepared, and %s had no copy outside it", s.Subject, v.Name)
		}
	}
	for _, v := range slices.Concat(s.vms, s.extra) {
		for _, m := range v.moves {
			untilHarm := m.span
			paused, wasPaused := m.phases[trace.Paused]
			if wasPaused {
				untilHarm.to = paused
			}
			if len(c.Scenario.Faults) > 0 {
				untilHarm.from = 0 // a job can outlive the step that gave up waiting for it
			}
			throttled := m.report != nil && m.report.Throttle > 0
			if (wasPaused || throttled) && held.holds(m.from) && !c.askedToMove(v, untilHarm) {
				c.fail(Expect, "%s must only copy, and it paused or throttled %s, which no step had asked to move", s.Step, v.Name)
			}
		}
	}
}

// askedToMove reports whether a step that could move the VM ran during a span.
func (c *checker) askedToMove(v *vm, during span) bool {
	return c.anotherStepMayMove(v, step{span: during, answer: record.Step{Index: -1}})
}
