package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// checkDigests compares, for every copy that ran, what landed at its destination
// with the whole of the source's frozen memory.
func (c *checker) checkDigests() {
	for _, m := range c.moves {
		// No fault in a scenario damages memory, so a later attempt that succeeds must
		// not hide this one.
		if m.report != nil && m.report.AbortedAsNotIdentical() {
			c.fail(IdenticalMemory, "the move of %s was aborted before the damage could harm the VM: %s", m, m.report.Reason)
		}
		if m.resumed == never {
			continue
		}
		var report trace.Report
		if m.report != nil {
			report = *m.report
		}
		switch {
		case m.landed == 0:
			c.cannotCheck(IdenticalMemory, "the destination gave no digest in the move of %s", m)
		case report.Digest != 0 && report.Digest != m.landed:
			c.fail(IdenticalMemory, "in the move of %s, the pages sent hash to %016x and those that landed to %016x", m, report.Digest, m.landed)
		case m.frozen != 0 && m.frozen != m.landed:
			c.fail(IdenticalMemory, "in the move of %s, the source's whole memory hashes to %016x and what landed to %016x: a write was missed", m, m.frozen, m.landed)
		case report.Pause.Unsent > 0:
			c.fail(IdenticalMemory, "in the move of %s, the last pass left out %v that QEMU had named, which not every pause would repair", m, report.Pause.Unsent)
		case m.frozen == 0:
			c.acceptCommitDigest(m)
		}
	}
}

// checkComparisons goes by the bytes that the lab has compared itself, in a run that is
// small enough.
func (c *checker) checkComparisons() {
	for _, m := range c.moves {
		if !c.ComparesMemory || m.resumed == never || m.vm.Hypervisor.Abilities().Machine {
			continue
		}
		compared := false
		for _, comparison := range c.Comparisons {
			if comparison.Move != m.ID || comparison.At.UnixNano() < m.phases[trace.Paused] {
				continue // that of an earlier pause may have seen the source run again
			}
			compared = true
			if comparison.Different > 0 {
				c.fail(IdenticalMemory, "the lab compared both memories in the move of %s, and %d pages differ, such as page %d", m, comparison.Different, comparison.Last)
			}
		}
		if !compared && !c.faultTookACopy(m) {
			c.cannotCheck(IdenticalMemory, "the lab could not compare both memories in the move of %s", m)
		}
	}
}

// faultTookACopy reports whether a fault left the lab without both of a move's memories. The lab
// compares them when the source has hashed its own, and checkDigests judges a source that never has.
func (c *checker) faultTookACopy(m *move) bool {
	if m.frozen == 0 {
		return true
	}
	during := span{m.from, m.to}
	if m.report == nil {
		during.to = never
	}
	if cmp.Or(c.powerLoss(m.From, during), c.powerLoss(m.To, during)) != nil {
		return true
	}
	// A controller that a fault keeps from hearing the source goes by the ledger. The VM can
	// then leave its destination again before the source has made its check.
	unheard := slices.ContainsFunc(c.faults, func(f *fault) bool {
		lately := span{f.from, f.to + recoveryLimit}.overlaps(during)
		return !f.planned && lately && (f.strikes(m.From) || f.Do == scenario.Cut || c.strikesControlPlane(f))
	})
	movedOn := slices.ContainsFunc(m.vm.moves, func(next *move) bool { return m.resumed < next.resumed && next.resumed < during.to })
	return unheard && movedOn
}

// strikesControlPlane reports whether a fault struck a controller or a member of the store.
func (c *checker) strikesControlPlane(f *fault) bool {
	return slices.ContainsFunc(f.nodes, func(node string) bool {
		return !slices.Contains(c.Reflectors, node) && !slices.ContainsFunc(c.Hosts, func(h fleet.Host) bool { return h.Name == node })
	})
}

// checkEveryCopyWasMoved asks that each copy that ran, but for the first, came by
// a move. Of any other copy, nothing shows that it has the VM's memory.
func (c *checker) checkEveryCopyWasMoved() {
	for _, v := range c.vms {
		for _, r := range v.runs {
			began := r.copy.Runs[0].From.UnixNano()
			if r.copy != v.runs[0].copy && r.from == began && !slices.ContainsFunc(v.moves, func(m *move) bool { return m.resumed == began }) {
				c.cannotCheck(IdenticalMemory, "a copy of %s began to run on %s at %s, and no move had brought it there", v.Name, r.copy.Host, c.formatTime(began))
			}
		}
	}
}

// acceptCommitDigest lets the digest at the commit stand in for the whole-memory
// check, if a fault took a copy away before that, or the source's service for good.
// The promise does not yield.
func (c *checker) acceptCommitDigest(m *move) {
	before := span{m.from, m.to}
	if m.report == nil {
		before.to = never
	}
	f := cmp.Or(c.powerLoss(m.From, before), c.powerLoss(m.To, before))
	if f == nil && m.report == nil {
		f = c.atEnd().serviceStopped(m.From)
	}
	if f == nil || f.planned || !m.granted {
		c.cannotCheck(IdenticalMemory, "the source's whole memory was not hashed after the move of %s", m)
		return
	}
	c.listExcuse(IdenticalMemory, m.vm, never, excuse{fault: f, because: "the digest at the commit is the evidence, for want of the whole-memory check"})
}

// checkCounters asks whether what the clients heard from each VM could have come
// from a single counter. Memory that went back in time, or forked, could not.
func (c *checker) checkCounters() {
	for _, client := range c.Clients {
		if !client.Whole {
			c.cannotCheck(IdenticalMemory, "the history of %s on %s is cut short", client.Name, client.Host)
			return
		}
	}
	for _, v := range c.vms {
		var ops []op
		for _, k := range v.conversations {
			doubt := int64(k.client.ClockError)
			for _, r := range k.requests {
				o := op{span{r.Sent - doubt, r.At + doubt}, r.Value, r.Write}
				if r.At == 0 {
					o.to = never
				}
				ops = append(ops, o)
			}
			// A second answer is one more sight of the counter, perhaps from a stale copy.
			for _, r := range k.repeats {
				ops = append(ops, op{span{r.Sent - doubt, r.At + doubt}, r.Value, false})
			}
		}
		if wrong, why := linearize(ops); why != "" {
			c.fail(IdenticalMemory, "%s answered %d at %s, %s", v.Name, wrong.value, c.formatTime(wrong.to), why)
		}
	}
}

// An op reads a counter that starts at zero, or adds one to it, at some instant
// of its span. One that was never answered has no value, and may never happen.
type op struct {
	span
	value uint64
	write bool
}

// linearize finds an op that fits no order of them all, and says why.
//
// For a register in general this is a search. Here each answer gives the op's
// place in the order, so it is enough to walk up the values, doing everything as
// early as can be, with the earliest unanswered write wherever one is skipped.
func linearize(ops []op) (wrong op, why string) {
	var unanswered []int64
	ops = slices.DeleteFunc(ops, func(o op) bool {
		if o.to == never && o.write {
			unanswered = append(unanswered, o.from)
		}
		return o.to == never
	})
	slices.Sort(unanswered)
	place := func(o op) uint64 { // a write comes before the reads of its value
		if o.write {
			return 2 * o.value
		}
		return 2*o.value + 1
	}
	slices.SortFunc(ops, func(a, b op) int { return cmp.Or(cmp.Compare(place(a), place(b)), cmp.Compare(a.to, b.to)) })

	var counter uint64
	var reached, latest int64 // when the counter can first have had its value, and last have been seen to
	for _, o := range ops {
		if o.write && o.value <= counter {
			return o, "which it had also answered to another write, so a confirmed write was undone"
		}
		for ; counter < o.value; counter++ {
			if o.write && counter+1 == o.value {
				latest = max(latest, o.from)
			} else if len(unanswered) > 0 {
				latest, unanswered = max(latest, unanswered[0]), unanswered[1:]
			} else {
				return o, "which is more than the number of writes sent, so a write was repeated"
			}
			reached = latest
		}
		if o.to < reached {
			return o, fmt.Sprintf("and the counter was less than that %s or more later, so a write was undone", millis(span{o.to, reached}.length()))
		}
		latest = max(latest, o.from)
	}
	return op{}, ""
}
