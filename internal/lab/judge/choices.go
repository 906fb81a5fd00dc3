package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// A fault excuses nothing if Ferry chose the host for the VM although that had failed twice in the
// last minute, while a sound host had room.

// rejectIfAvoidable fails the promise if its excuse is the fault of such a host, and reports whether it did.
func (c *checker) rejectIfAvoidable(promise Check, v *vm, e excuse) bool {
	for _, m := range v.moves {
		isThere := m.overlaps(e.fault.span) || m.resumed != never && (span{m.resumed, v.leaves(m)}).overlaps(e.fault.span)
		if !e.fault.strikes(m.To) || !isThere || !hadFailedTwice(c.failuresOf(m.To, m.from), 0) {
			continue
		}
		sound := c.soundAlternative(m)
		if sound == "" {
			continue
		}
		if !slices.Contains(m.unexcused, promise) {
			m.unexcused = append(m.unexcused, promise)
			fail := c.tooSlow // a starved controller cannot tell a short failure from a stall of its own
			if c.hadPlainlyFailedTwice(m.To, m.from) {
				fail = c.fail
			}
			fail(promise, "%s is no excuse for %s: Ferry chose %s at %s, although it had failed twice within a minute and %s had room", e.fault, v.Name, m.To, c.formatTime(m.from), sound)
		}
		return true
	}
	return false
}

// leaves is when the VM next ran on another host than a move's destination, if ever.
func (v *vm) leaves(m *move) int64 {
	for _, r := range v.runs[v.runAfter(m.resumed):] {
		if r.copy.Host != m.To {
			return r.from
		}
	}
	return never
}

// failuresOf returns the faults, however short, that stopped a host or cut it off in the minute
// before an instant.
func (c *checker) failuresOf(host string, at int64) []*fault {
	return slices.DeleteFunc(slices.Clone(c.faults), func(f *fault) bool {
		failed := f.stopsServiceOf(host) || f.Do == scenario.Cut && f.strikes(host)
		return !failed || f.planned || f.struck > at || f.undone < at-failureMemory
	})
}

// hadFailedTwice counts failures as one unless the host was back for so long between them.
func hadFailedTwice(failures []*fault, apart int64) bool {
	separate, lastEnded := 0, always
	for _, f := range failures {
		if f.from-apart > lastEnded {
			separate++
		}
		lastEnded = max(lastEnded, f.to)
	}
	return separate >= 2
}

// hadPlainlyFailedTwice counts only the failures that even a controller on a noisy machine notices.
func (c *checker) hadPlainlyFailedTwice(host string, at int64) bool {
	return hadFailedTwice(slices.DeleteFunc(c.failuresOf(host, at), func(f *fault) bool {
		restarts := f.Do.CutsPower() || f.Do == scenario.Kill
		noticeable := (f.stopsServiceOf(host) || f.isolates(host)) && f.struck+noticeTime <= at && (restarts || f.struck+noticeTime <= f.undone)
		return !noticeable || c.isObscured(f)
	}), noticeTime/2)
}

// isObscured reports whether a host's fault came with one of the control plane, or with those of so
// many other hosts that a controller had to suspect its own link.
func (c *checker) isObscured(f *fault) bool {
	hosts := c.Scenario.Fleet.AllHosts()
	together := map[string]bool{}
	for _, other := range c.faults {
		for _, node := range other.nodes {
			switch {
			case slices.Contains(c.Reflectors, node), other.planned, other.Do == scenario.Slow:
			case slices.Contains(hosts, node):
				if (span{f.from - noticeTime, f.from + noticeTime}).holds(other.from) {
					together[node] = true
				}
			case other.overlaps(span{f.from - takeoverTime, min(f.to, c.judged.to) + noticeTime}):
				return true
			}
		}
	}
	return len(together) > max(len(hosts)/3, 1)
}

// soundAlternative names a host, with no fault in the last minute, that Ferry could have chosen for
// the move instead. It is empty if there was none, or if the operator chose.
func (c *checker) soundAlternative(m *move) string {
	within, during, chosen := c.choiceOf(m)
	if !chosen {
		return ""
	}
	for _, host := range c.Scenario.Fleet.AllHosts() {
		struck := slices.ContainsFunc(c.faults, func(f *fault) bool {
			memory := failureMemory
			if f.planned {
				memory = 0
			}
			return f.overlaps(span{during.from - memory, m.from}) && (f.strikes(host) || slices.Contains(f.others, host))
		})
		// Room that the step's other VMs have taken by its end may have been booked from its start.
		hasRoom := c.couldTake(host, m.vm, m.from) && c.couldTake(host, m.vm, min(during.to, c.judged.to))
		if host != m.From && (within == "" || inside(host, within)) && !struck && !c.mayBeClosed(host, span{during.from, m.from}) && hasRoom {
			return host
		}
	}
	return ""
}

// mayBeClosed reports whether a step had named the host by the end of a span, and no undrain had
// reopened it by the start.
func (c *checker) mayBeClosed(host string, during span) bool {
	return slices.ContainsFunc(c.Steps, func(closing record.Step) bool {
		if planned := c.Scenario.Steps[closing.Index]; planned.Verb == scenario.Rollout {
			return inside(host, planned.Places()...) && closedByRollout(closing, host).overlaps(during)
		}
		return closing.Start.UnixNano() < during.to && slices.ContainsFunc(c.Scenario.Steps[closing.Index].Places(), func(place string) bool {
			return inside(host, place) && !slices.ContainsFunc(c.Steps, func(s record.Step) bool {
				planned := c.Scenario.Steps[s.Index]
				reopens := planned.Verb == scenario.Undrain && planned.Subject == place && s.Outcome != scenario.Refused
				return reopens && !s.Start.Before(closing.Start) && between(s.Start, s.End).to <= during.from
			})
		})
	})
}

// choiceOf finds the step that left a move's destination to Ferry, and the rack that it named, if any.
func (c *checker) choiceOf(m *move) (within string, during span, chosen bool) {
	for _, answer := range c.Steps {
		planned, played := c.Scenario.Steps[answer.Index], between(answer.Start, answer.End)
		concerns := slices.Contains(c.Scenario.Members(planned.Subject), m.vm.Name)
		switch {
		case !played.holds(m.from):
		case concerns && (planned.To == m.To || planned.Verb == scenario.Bounce), planned.Return && inside(m.To, planned.Places()...):
			return "", span{}, false
		case planned.Verb == scenario.Rollout && closedByRollout(answer, m.From).holds(m.from):
			within, during, chosen = "", closedByRollout(answer, m.From), true
		case concerns && planned.Verb == scenario.Move, (step{Step: planned}).hasPlace() && inside(m.From, planned.Places()...):
			within, during, chosen = planned.To, played, true
		}
	}
	return within, during, chosen
}

// couldTake reports whether a host had the memory for the VM at an instant, and was far enough from its group.
func (c *checker) couldTake(host string, v *vm, at int64) bool {
	tooNear := func(other *vm) bool {
		there := other.hostAt(at)
		return other != v && other.Group == v.Group && (there == host || v.Policy.SpreadRacks && scenario.RackOf(there) == scenario.RackOf(host))
	}
	return c.memoryTaken(host, at)+v.Memory <= c.Scenario.Fleet.HostMemory && !(v.MustSpread() && slices.ContainsFunc(c.vms, tooNear))
}
