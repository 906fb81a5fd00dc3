package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// checkOneCopy asks the witnesses whether two copies of a VM ever ran at once,
// or an old one ran again after a newer one had.
func (c *checker) checkOneCopy() {
	if c.ClockError > maxClockError {
		c.cannotCheck(OneCopy, "the machines' clocks are known only to within %s (was one set during the run?)", millis(c.ClockError))
	}
	for _, v := range c.vms {
		if len(v.runs) == 0 {
			c.cannotCheck(OneCopy, "no witness saw %s run", v.Name)
			continue
		}
		c.checkRuns(v)
		for _, m := range v.moves {
			if _, resumed := m.phases[trace.Resumed]; resumed && m.resumed == never && c.powerLoss(m.To, m.window()) == nil {
				c.cannotCheck(OneCopy, "no witness saw %s run on %s after its move", v.Name, m.To)
			}
		}
	}
}

func (c *checker) checkRuns(v *vm) {
	seen := map[*record.Witness]bool{v.runs[0].copy: true}
	previous, longest := v.runs[0], v.runs[0]
	for _, r := range v.runs[1:] {
		overlap := r.within(longest.span).length()
		switch {
		case r.copy != longest.copy && r.from < longest.to-int64(r.copy.ClockError+longest.copy.ClockError):
			c.fail(OneCopy, "%s ran on both %s and %s for %s, from %s", v.Name, longest.copy.Host, r.copy.Host, millis(overlap), c.formatTime(r.from))
		case r.copy != previous.copy && seen[r.copy] && !c.recovering(v, r.from):
			c.fail(OneCopy, "the old copy of %s on %s ran again at %s, after the one on %s had", v.Name, r.copy.Host, c.formatTime(r.from), previous.copy.Host)
		}
		seen[r.copy], previous = true, r
		if r.to > longest.to {
			longest = r
		}
	}
}

// recovering reports whether the operator was asking for the source's copy to run
// again. Even then, checkCounters lets no confirmed write be undone.
func (c *checker) recovering(v *vm, at int64) bool {
	return slices.ContainsFunc(c.Steps, func(s record.Step) bool {
		planned := c.Scenario.Steps[s.Index]
		return planned.Verb == scenario.Recover && slices.Contains(c.Scenario.Members(planned.Subject), v.Name) && between(s.Start, s.End).holds(at)
	})
}

// runningAt reports whether a copy of the VM ran at about an instant, or later.
func (v *vm) runningAt(at int64) bool {
	return len(v.runs) > 0 && (v.lastRan() >= at || !v.runs[len(v.runs)-1].paused && v.lastRan() >= at-heartbeatSlack)
}

// checkNeverLost asks of each VM that it run at the end, or be held whole.
func (c *checker) checkNeverLost() {
	for _, v := range c.vms {
		switch {
		case len(v.runs) == 0:
			c.cannotCheck(NeverLost, "no witness saw %s run", v.Name)
		case v.runningAt(c.judged.to):
			c.checkLedgerKnows(v)
		default:
			c.checkStopped(v)
		}
	}
}

// ledgerMayLag reports whether a fault can have kept the ledger from learning that
// a VM is on a host: a recent one on that host or on the store, or a lasting one
// that keeps them apart.
func (c *checker) ledgerMayLag(host string) bool {
	lately := span{c.judged.to - ledgerLagTime, never}
	recent := slices.ContainsFunc(c.faults, func(f *fault) bool {
		involves := func(node string) bool { return f.strikes(node) || slices.Contains(f.others, node) }
		changed := lately.holds(f.from) || lately.holds(f.to)
		return changed && !f.planned && (involves(host) || slices.ContainsFunc(c.Stores, involves))
	})
	return recent || c.atEnd().serviceStopped(host) != nil || c.cannotReachStore(c.atEnd(), host) != nil
}

func (c *checker) checkLedgerKnows(v *vm) {
	host := v.hostAt(c.judged.to)
	if c.ledgerMayLag(host) {
		return
	}
	last := record.Change{VM: v.VM}
	if len(v.ledger) > 0 {
		last = v.ledger[len(v.ledger)-1]
	}
	if last.Deleted {
		c.fail(NeverLost, "%s runs on %s, and the ledger has no record of it", v.Name, host)
	} else if last.VM.Host != host && !last.VM.Move.UnderWay() {
		c.fail(NeverLost, "%s runs on %s, and the ledger has it on %s", v.Name, host, last.VM.Host)
	}
}

// checkStopped judges a VM that does not run at the end.
func (c *checker) checkStopped(v *vm) {
	last := v.runs[len(v.runs)-1]
	host := last.copy.Host
	if m := c.unsettled(v, last); m != nil {
		c.checkSourceHolds(m)
		return
	}
	switch died := c.powerLoss(host, span{last.from, never}); {
	case died != nil && died.planned:
		c.fail(NeverLost, "%s was on %s when that was powered off, at %s", v.Name, host, c.formatTime(died.from))
	case died != nil && (last.paused || c.livedUntilPowerCut(last.copy)):
		c.diedWithHost(v, died)
	default:
		c.fail(NeverLost, "%s last ran on %s at %s, and no fault accounts for it", v.Name, host, c.formatTime(last.to))
	}
}

// livedUntilPowerCut goes by what the lab found as it cut the power. The age of a
// last heartbeat would not do: it also says how long the machine had stalled.
func (c *checker) livedUntilPowerCut(copy *record.Witness) bool {
	return slices.ContainsFunc(c.Blackouts, func(b record.Blackout) bool { return slices.Contains(b.Killed, copy.File) })
}

func (c *checker) diedWithHost(v *vm, f *fault) {
	v.mayBeSilent = true
	c.excuse(NeverLost, v, never, excuse{fault: f, because: "the VM's host lost power while it owned the VM"})
}

// unsettled is the move in the midst of whose handover a VM stopped, or nil.
func (c *checker) unsettled(v *vm, last run) *move {
	for _, m := range slices.Backward(v.moves) {
		if m.resumed == never {
			if last.paused && m.From == last.copy.Host && m.copied() && m.from < last.to {
				return m
			}
			continue
		}
		// The destination ran it. A fault on a phase of the move came before the
		// move could settle, whatever the ledger was told afterwards.
		died := c.powerLoss(m.To, span{m.resumed, never})
		if died != nil && !died.planned && (m.State != fleet.Settled && m.to > died.from || died.move == m.ID) {
			return m
		}
		return nil
	}
	return nil
}

// checkSourceHolds asks that the source of an unsettled move still have the VM.
func (c *checker) checkSourceHolds(m *move) {
	v := m.vm
	sourceDied, destinationDied := c.powerLoss(m.From, span{m.from, never}), c.powerLoss(m.To, span{m.from, never})
	held, asked := c.copyAtEnd(m.From, v)
	letGo := m.granted || held != nil && held.Gate == fleet.Released && len(m.transferred) > 0
	inDoubt := letGo && (destinationDied != nil || c.destinationCannotSay(m))
	switch {
	case sourceDied != nil && !sourceDied.planned && (!m.granted || destinationDied != nil):
		c.diedWithHost(v, sourceDied)
	case sourceDied != nil && destinationDied == nil && c.atEnd().serviceStopped(m.To) != nil:
		// The destination owns the VM, and will resume it when its service is back.
		v.mayBeSilent = true
	case sourceDied != nil:
		c.fail(NeverLost, "%s lost power during the move of %s, and no copy has run since %s", m.From, m, c.formatTime(v.lastRan()))
	case !asked && c.atEnd().serviceStopped(m.From) == nil:
		c.cannotCheck(NeverLost, "%s does not run, and %s did not say whether it holds the VM", v.Name, m.From)
	case asked && held == nil:
		c.fail(NeverLost, "the move of %s never settled, and the source's copy is gone; none has run since %s", m, c.formatTime(v.lastRan()))
	case !inDoubt:
		c.fail(NeverLost, "%s has been paused on %s since %s, and no fault leaves it in doubt", v.Name, m.From, c.formatTime(v.lastRan()))
	case asked && !held.InDoubt:
		c.fail(NeverLost, "%s failed before the move of %s had settled, and the source does not call the VM in-doubt", m.To, m)
	default:
		// A source whose service is dead or frozen cannot be asked, but deletes nothing.
		v.mayBeSilent = true
	}
}

// destinationCannotSay reports whether a lasting fault keeps the destination of a
// move from resuming the VM, and from telling the source that it never will.
func (c *checker) destinationCannotSay(m *move) bool {
	end := c.atEnd()
	if end.serviceStopped(m.To) != nil {
		return true
	}
	_, committed := m.phases[trace.Committed] // after which it needs nobody to resume the VM
	noLedger := c.cannotReachStore(end, m.From) != nil || c.cannotReachStore(end, m.To) != nil
	return !committed && noLedger && end.cannotReach(m.From, m.To) != nil
}

// copyAtEnd is the copy of a VM that a host had at the end, if the host answered.
func (c *checker) copyAtEnd(host string, v *vm) (held *record.Copy, answered bool) {
	for _, s := range slices.Backward(c.Statuses) {
		if s.Host == host && s.At.UnixNano() >= c.judged.to-int64(c.ClockError) {
			if i := slices.IndexFunc(s.Copies, func(copy record.Copy) bool { return copy.VM == v.Name }); i >= 0 {
				held = &s.Copies[i]
			}
			return held, true
		}
	}
	return nil, false
}
