package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// This file finds the moves that make room. It goes by what the hosts did, and takes no job's word.

func (c *checker) gatherExtraMoves() {
	for _, m := range c.moves {
		m.isExtra = !slices.ContainsFunc(c.Steps, func(s record.Step) bool { return c.asksFor(s, m) })
	}
}

// activeDuring is the time in which a step's job may begin moves. The job outlives a prepare step,
// and any step that got no answer.
func (c *checker) activeDuring(s record.Step) span {
	if c.Scenario.Steps[s.Index].Verb == scenario.Prepare || s.Outcome == scenario.Failed {
		return span{s.Start.UnixNano(), never}
	}
	return between(s.Start, s.End)
}

func (c *checker) asksFor(s record.Step, m *move) bool {
	if !c.activeDuring(s).holds(m.from) {
		return false
	}
	switch planned := c.Scenario.Steps[s.Index]; planned.Verb {
	case scenario.Drain, scenario.Prepare:
		return inside(m.From, planned.Places()...)
	case scenario.Rollout: // whose own drains make room
		return true
	case scenario.Undrain:
		return planned.Return && inside(m.To, planned.Places()...)
	case scenario.Move, scenario.Bounce, scenario.Recover:
		return planned.Subject == m.vm.Name || planned.Subject == m.vm.Group
	}
	return false
}

// makesRoom reports whether the VM had an extra move that may be the step's work. A drain takes
// over the extra moves that its preparation began.
func (c *checker) makesRoom(v *vm, s record.Step) bool {
	planned := &c.Scenario.Steps[s.Index]
	return (planned.Verb == scenario.Drain || planned.Verb == scenario.Prepare || planned.Return) &&
		slices.ContainsFunc(v.moves, func(m *move) bool { return m.isExtra && c.activeDuring(s).overlaps(m.span) })
}

// checkExtraMoves asks that another VM have used the room of each VM that no step asked to move. A fault,
// a step that fails or a later order beside it can change a plan after its extra moves.
func (c *checker) checkExtraMoves() {
	changesPlans := func(s record.Step) bool {
		overlaps := func(other record.Step) bool {
			return other.Index != s.Index && c.Scenario.Steps[other.Index].Verb != scenario.Wait && between(s.Start, s.End).holds(other.Start.UnixNano())
		}
		return s.Outcome == scenario.Partial || s.Outcome == scenario.Aborted || s.Outcome == scenario.Failed || slices.ContainsFunc(c.Steps, overlaps)
	}
	if len(c.Scenario.Faults) > 0 || slices.ContainsFunc(c.Steps, changesPlans) {
		return
	}
	for _, m := range c.moves {
		usesItsRoom := func(next *move) bool {
			ofItsGroup := next.vm.Group == m.vm.Group && next.vm.Policy.SpreadRacks && scenario.RackOf(next.To) == scenario.RackOf(m.From)
			return next.from >= m.from && next.vm != m.vm && (next.To == m.From || ofItsGroup)
		}
		madeIt := func(s record.Step) bool { return c.makesRoom(m.vm, s) }
		if m.isExtra && m.resumed != never && slices.ContainsFunc(c.Steps, madeIt) && !slices.ContainsFunc(c.moves, usesItsRoom) {
			c.fail(Expect, "no step asked for the move of %s, and no other VM took its room", m)
		}
	}
}

// waitsForRoom reports whether a preparation, which has left so many VMs without a copy, had nowhere
// to copy this one. Each of the others may have been promised one host that could have taken it.
func (c *checker) waitsForRoom(s step, v *vm, uncopied int) bool {
	roomy := slices.DeleteFunc(c.Scenario.Fleet.AllHosts(), func(host string) bool {
		return c.mayBeClosed(host, s.span) || !c.couldTake(host, v, s.to) || c.memoryTaken(host, s.to)+c.copiedAheadTo(host, s)+v.Memory > c.Scenario.Fleet.HostMemory
	})
	return len(s.extra) > 0 && len(roomy) < uncopied
}

// copiedAheadTo is the memory of a preparation's copies on a host, as far as memoryTaken leaves them out at its end.
func (c *checker) copiedAheadTo(host string, s step) (memory fleet.Bytes) {
	for _, m := range s.moves {
		if m.To == host && m.holds(s.to) && !m.staged().holds(s.to) {
			memory += m.vm.Memory
		}
	}
	return memory
}
