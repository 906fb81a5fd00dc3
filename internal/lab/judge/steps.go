package judge

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A step is one of the file's, with what came of it.
type step struct {
	scenario.Step
	span
	window span // the end of span, from when VMs may be paused
	answer record.Step

	vms   []*vm   // that it asks to move, and are not there already
	extra []*vm   // that no step asks to move, and that moved while it could be making room
	moves []*move // of all those VMs, that it owns
}

func (c *checker) checkSteps() {
	for i, planned := range c.Scenario.Steps {
		orders := slices.DeleteFunc(slices.Clone(c.Steps), func(s record.Step) bool { return s.Index != i })
		if len(orders) == 0 {
			c.report.Steps = append(c.report.Steps, Step{Step: planned.String(), Outcome: scenario.Failed, Reason: "the step was not played"})
			c.fail(Expect, "%s (line %d) was not played", planned, planned.Line)
			continue
		}
		// Only the last order got an answer. The step's window and its deadline are those of all its orders.
		answer := orders[len(orders)-1]
		last := c.gatherStep(planned, answer)
		c.checkExpectation(last)
		c.checkAnswer(last)
		if len(orders) > 1 {
			answer.Start = orders[0].Start
			if answer.Outcome == scenario.Refused { // which the first order was not
				answer.Outcome = scenario.Failed
			}
		}
		whole := c.gatherStep(planned, answer)
		c.checkPreparation(whole)
		c.checkWindow(whole)
		c.checkDeadline(whole)
		measured := c.measureStep(whole)
		measured.Outcome = last.answer.Outcome
		c.report.Steps = append(c.report.Steps, measured)
	}
}

func (c *checker) gatherStep(planned scenario.Step, answer record.Step) step {
	s := step{Step: planned, span: between(answer.Start, answer.End), answer: answer}
	s.window = s.span
	if !answer.Opens.IsZero() {
		s.window.from = min(answer.Opens.UnixNano(), s.to)
	}
	members := c.Scenario.Members(s.Subject)
	for _, v := range c.vms {
		asked := false
		switch s.Verb {
		case scenario.Prepare, scenario.Drain, scenario.Rollout:
			asked = inside(v.hostAt(s.from), s.Places()...) && v.runningAt(s.from)
		case scenario.Move:
			asked = slices.Contains(members, v.Name) && !inside(v.hostAt(s.from), s.To)
		case scenario.Bounce:
			asked = slices.Contains(members, v.Name)
		case scenario.Undrain:
			asked = s.hasResultFor(v) && !inside(v.hostAt(s.from), s.Places()...)
		}
		switch {
		case asked:
			s.vms = append(s.vms, v)
		case c.makesRoom(v, answer):
			s.extra = append(s.extra, v)
		default:
			continue
		}
		for _, m := range v.moves {
			if c.owns(s, m) {
				s.moves = append(s.moves, m)
			}
		}
	}
	return s
}

// inside reports whether a host is one of the places, or is in a rack that is.
func inside(host string, places ...string) bool {
	return slices.Contains(places, host) || slices.Contains(places, scenario.RackOf(host))
}

// hasPlace reports whether the step concerns every VM of a rack or a host.
func (s step) hasPlace() bool { return s.Verb == scenario.Drain || s.Verb == scenario.Prepare }

func (s step) hasResultFor(v *vm) bool {
	return slices.ContainsFunc(s.answer.Results, func(r record.Result) bool { return r.VM == v.Name })
}

func (s step) succeeded() bool {
	return s.answer.Outcome == scenario.Prepared || s.answer.Outcome == scenario.Drained || s.answer.Outcome == scenario.Committed
}

func (c *checker) checkExpectation(s step) {
	if len(s.answer.Results) == 0 && !s.Expects(s.answer.Outcome) {
		c.fail(Expect, "%s (line %d) ended %s%s, and the file expects %v", s.Step, s.Line, s.answer.Outcome, inParentheses(s.answer.Reason), s.Expect)
	}
	for _, r := range s.answer.Results {
		if !s.Expects(r.Outcome) {
			c.fail(Expect, "%s (line %d) ended %s for %s%s, and the file expects %v", s.Step, s.Line, r.Outcome, r.VM, inParentheses(r.Reason), s.Expect)
		}
	}
}

func inParentheses(reason string) string {
	if reason == "" {
		return ""
	}
	return " (" + reason + ")"
}

// checkAnswer asks whether what the service said is what happened.
func (c *checker) checkAnswer(s step) {
	switch {
	case s.Verb == scenario.Rollout:
		c.checkRollout(s)
	case s.answer.Outcome == scenario.Drained:
		for _, v := range c.vms {
			if host := v.hostAt(s.to); inside(host, s.Places()...) && v.runningAt(s.to) {
				c.fail(Expect, "%s was said to be drained, with %s still on %s", show.Names(s.Places()), v.Name, host)
			}
		}
	case s.hasPlace() && s.answer.Outcome == scenario.Refused:
		if len(s.moves) > 0 {
			c.fail(Expect, "%s was said to be refused, and the move of %s had begun", s.Step, s.moves[0])
		}
	case s.Verb == scenario.Bounce && s.succeeded() && s.bounces() < s.Moves:
		c.fail(Expect, "%s was said to be committed, after %d of its %d moves", s.Step, s.bounces(), s.Moves)
	case s.Verb == scenario.Move:
		for _, v := range s.vms {
			if !c.anotherStepMayMove(v, s) {
				c.checkMoveAnswer(s, v)
			}
		}
	case s.Return:
		c.checkReturn(s)
	case s.Verb == scenario.Recover && s.answer.Outcome == scenario.Done:
		for _, name := range c.Scenario.Members(s.Subject) {
			if v := c.byName[name]; v.lastRan() < s.from-int64(c.ClockError) {
				c.fail(Expect, "%s was said to be done, and %s has not run since %s", s.Step, name, c.formatTime(v.lastRan()))
			}
		}
	}
}

// anotherStepMayMove reports whether a step that overlaps s could have moved the VM.
func (c *checker) anotherStepMayMove(v *vm, s step) bool {
	return slices.ContainsFunc(c.Steps, func(other record.Step) bool {
		planned := c.Scenario.Steps[other.Index]
		if other.Index == s.answer.Index || !between(other.Start, other.End).overlaps(s.span) {
			return false
		}
		if planned.Verb != scenario.Prepare && c.makesRoom(v, other) {
			return true
		}
		switch planned.Verb {
		case scenario.Drain, scenario.Rollout:
			return slices.ContainsFunc(v.moves, func(m *move) bool { return inside(m.From, planned.Places()...) })
		case scenario.Undrain:
			return planned.Return && slices.ContainsFunc(v.moves, func(m *move) bool { return inside(m.To, planned.Places()...) })
		case scenario.Move, scenario.Bounce, scenario.Recover:
			return slices.Contains(c.Scenario.Members(planned.Subject), v.Name)
		}
		return false
	})
}

// bounces counts the moves that handed a VM over to one of the step's places.
func (s step) bounces() (n int) {
	for _, m := range s.moves {
		if m.granted && slices.ContainsFunc(s.Via, func(place string) bool { return inside(m.To, place) }) {
			n++
		}
	}
	return n
}

func (c *checker) checkMoveAnswer(s step, v *vm) {
	said := s.answer.Outcome
	if i := slices.IndexFunc(s.answer.Results, func(r record.Result) bool { return r.VM == v.Name }); i >= 0 {
		said = s.answer.Results[i].Outcome
	}
	moved := slices.ContainsFunc(s.moves, func(m *move) bool {
		return m.vm == v && m.granted && m.outcome() != trace.Aborted && (s.To == "" || inside(m.To, s.To))
	})
	switch {
	case said == scenario.Committed && !moved:
		c.fail(Expect, "%s was said to be committed, and %s was never handed over", s.Step, v.Name)
	case said == scenario.Refused && slices.ContainsFunc(s.moves, func(m *move) bool { return m.vm == v && !c.beganAhead(m) }):
		c.fail(Expect, "%s was said to be refused, and a move of %s had begun", s.Step, v.Name)
	case said == scenario.Aborted && v.hostAt(s.to) != v.hostAt(s.from):
		c.fail(Expect, "%s was said to be aborted, and %s ran on %s", s.Step, v.Name, v.hostAt(s.to))
	}
}

// checkWindow asks that a scheduled step have paused no VM before its window opened.
func (c *checker) checkWindow(s step) {
	if s.In == 0 {
		return
	}
	early := span{s.from, s.window.from - int64(c.ClockError)}
	for _, v := range slices.Concat(s.vms, s.extra) {
		for _, m := range v.moves {
			if slices.ContainsFunc(m.paused, early.holds) && !c.anotherStepMayMove(v, s) {
				c.fail(Deadline, "%s paused %s before its window opened at %s", s.Step, v.Name, c.formatTime(s.answer.Opens.UnixNano()))
			}
		}
	}
}

// checkDeadline asks that a step which cannot make its deadline be refused or
// given up, and not run over.
func (c *checker) checkDeadline(s step) {
	if !s.hasPlace() && s.Verb != scenario.Move && s.Verb != scenario.Bounce && s.Verb != scenario.Rollout && !s.Return {
		return
	}
	limit := s.Deadline
	if s.Verb == scenario.Rollout { // whose last reboot may begin at the deadline
		limit += s.Reboot + time.Duration(recoveryLimit)
	}
	if !s.succeeded() || slices.ContainsFunc(s.moves, func(m *move) bool { return m.outcome() == trace.InDoubt }) {
		limit += answerGrace
	}
	if s.window.length() > limit {
		c.late(Deadline, lateness{during: s.window, excess: s.window.length() - limit}, "%s ended %s after %s, and its deadline is %s", s.Step, s.answer.Outcome, millis(s.window.length()), s.Deadline)
		return
	}
	for _, m := range s.moves {
		if late := m.phases[trace.Paused] - s.window.from; m.granted && s.Verb != scenario.Prepare && late > int64(s.Deadline) {
			c.late(Deadline, lateness{during: span{s.window.from, m.phases[trace.Paused]}, excess: time.Duration(late) - s.Deadline}, "%s handed over %s after %s, and its deadline is %s", s.Step, m.vm.Name, millis(time.Duration(late)), s.Deadline)
		}
	}
}

func (c *checker) measureStep(s step) Step {
	bound := c.wireBound(s)
	measured := Step{
		Step:      s.Step.String(),
		Outcome:   s.answer.Outcome,
		Reason:    s.answer.Reason,
		Seconds:   s.window.length().Seconds(),
		Estimate:  s.answer.Estimate.Seconds(),
		WireBound: bound.Seconds(),
		WireBytes: int64(c.wireBytes(s)), StorageBytes: int64(c.storageBytes(s)), StorageP99: c.storageP99(s),
	}
	if s.Verb == scenario.Rollout {
		measured.Moves, measured.VMs = s.handovers(), len(s.vms)
	}
	if bound > 0 && (s.succeeded() || s.answer.Outcome == scenario.Partial) {
		measured.WireRatio = measured.Seconds / measured.WireBound
	}
	if limit := c.Scenario.Limits.WireRatio; limit > 0 && measured.WireRatio > limit && s.Verb != scenario.Prepare {
		c.tooSlow(Limits, "%s took %s, %.2f times its wire bound of %s, and wire_ratio is %g", s.Step, seconds(measured.Seconds), measured.WireRatio, seconds(measured.WireBound), limit)
	}
	return measured
}
