package judge

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// maxClockError is the most doubt about time in which witnesses on different
// machines are still evidence. Two copies could overlap by that much unseen.
const maxClockError = 100 * time.Millisecond

// checkOneCopy asks the witnesses whether two copies of a VM ever ran at once,
// or an old one ran again after a newer one had.
func (t *trial) checkOneCopy() {
	if t.ClockError > maxClockError {
		t.cannotCheck(OneCopy, "the machines' clocks are known only to within %s (was one set during the run?)", millis(t.ClockError))
	}
	for _, v := range t.vms {
		if len(v.runs) == 0 {
			t.cannotCheck(OneCopy, "no witness saw %s run", v.Name)
			continue
		}
		t.checkRuns(v)
		for _, m := range v.moves {
			if _, resumed := m.phases[trace.Resumed]; resumed && m.resumed == never && t.powerLoss(m.To, m.window()) == nil {
				t.cannotCheck(OneCopy, "no witness saw %s run on %s after its move", v.Name, m.To)
			}
		}
	}
}

func (t *trial) checkRuns(v *vm) {
	seen := map[*record.Witness]bool{v.runs[0].copy: true}
	previous, longest := v.runs[0], v.runs[0]
	for _, r := range v.runs[1:] {
		overlap := r.within(longest.span).length()
		switch {
		case r.copy != longest.copy && r.from < longest.to-int64(r.copy.ClockError+longest.copy.ClockError):
			t.fail(OneCopy, "%s ran on both %s and %s for %s, from %s", v.Name, longest.copy.Host, r.copy.Host, millis(overlap), t.clock(r.from))
		case r.copy != previous.copy && seen[r.copy] && !t.recovering(v, r.from):
			t.fail(OneCopy, "the old copy of %s on %s ran again at %s, after the one on %s had", v.Name, r.copy.Host, t.clock(r.from), previous.copy.Host)
		}
		seen[r.copy], previous = true, r
		if r.to > longest.to {
			longest = r
		}
	}
}

// recovering reports whether the operator was asking for the source's copy to run
// again. Even then, checkCounters lets no confirmed write be undone.
func (t *trial) recovering(v *vm, at int64) bool {
	return slices.ContainsFunc(t.Steps, func(s record.Step) bool {
		planned := t.Scenario.Steps[s.Index]
		return planned.Verb == scenario.Recover && slices.Contains(t.Scenario.Members(planned.Subject), v.Name) && between(s.Start, s.End).holds(at)
	})
}

// heartbeatSlack is how old the last sign of life of a running VM may be.
const heartbeatSlack = second / 4

// runningAt reports whether a copy of the VM ran at about an instant, or later.
func (v *vm) runningAt(at int64) bool {
	return len(v.runs) > 0 && (v.lastRan() >= at || !v.runs[len(v.runs)-1].paused && v.lastRan() >= at-heartbeatSlack)
}

// checkNeverLost asks of each VM that it run at the end, or be held whole.
func (t *trial) checkNeverLost() {
	for _, v := range t.vms {
		switch {
		case len(v.runs) == 0:
			t.cannotCheck(NeverLost, "no witness saw %s run", v.Name)
		case v.runningAt(t.judged.to):
			t.checkLedgerKnows(v)
		default:
			t.checkStopped(v)
		}
	}
}

// settleTime is how long after the last fault the ledger may still be behind.
const settleTime = 3 * second

// ledgerMayLag reports whether a fault can have kept the ledger from learning that
// a VM is on a host: a recent one on that host or on the store, or a lasting one
// that keeps them apart.
func (t *trial) ledgerMayLag(host string) bool {
	lately := span{t.judged.to - settleTime, never}
	recent := slices.ContainsFunc(t.faults, func(f *fault) bool {
		involves := func(node string) bool { return f.strikes(node) || slices.Contains(f.others, node) }
		changed := lately.holds(f.from) || lately.holds(f.to)
		return changed && !f.planned && (involves(host) || slices.ContainsFunc(t.Stores, involves))
	})
	return recent || t.atEnd().serviceStopped(host) != nil || t.cannotReachStore(t.atEnd(), host) != nil
}

func (t *trial) checkLedgerKnows(v *vm) {
	host := v.hostAt(t.judged.to)
	if t.ledgerMayLag(host) {
		return
	}
	last := record.Change{VM: v.VM}
	if len(v.ledger) > 0 {
		last = v.ledger[len(v.ledger)-1]
	}
	if last.Deleted {
		t.fail(NeverLost, "%s runs on %s, and the ledger has no record of it", v.Name, host)
	} else if last.VM.Host != host && !last.VM.Move.UnderWay() {
		t.fail(NeverLost, "%s runs on %s, and the ledger has it on %s", v.Name, host, last.VM.Host)
	}
}

// checkStopped judges a VM that does not run at the end.
func (t *trial) checkStopped(v *vm) {
	last := v.runs[len(v.runs)-1]
	host := last.copy.Host
	if m := t.unsettled(v, last); m != nil {
		t.checkSourceHolds(m)
		return
	}
	switch died := t.powerLoss(host, span{last.from, never}); {
	case died != nil && died.planned:
		t.fail(NeverLost, "%s was on %s when that was powered off, at %s", v.Name, host, t.clock(died.from))
	case died != nil && (last.paused || t.livedUntilBlackout(last.copy)):
		t.diedWithHost(v, died)
	default:
		t.fail(NeverLost, "%s last ran on %s at %s, and no fault accounts for it", v.Name, host, t.clock(last.to))
	}
}

// livedUntilBlackout goes by what the lab found as it cut the power. The age of a
// last heartbeat would not do: it also says how long the machine had stalled.
func (t *trial) livedUntilBlackout(copy *record.Witness) bool {
	return slices.ContainsFunc(t.Blackouts, func(b record.Blackout) bool { return slices.Contains(b.Killed, copy.File) })
}

func (t *trial) diedWithHost(v *vm, f *fault) {
	v.mayBeSilent = true
	t.excuse(NeverLost, v, never, excuse{fault: f, because: "its host lost power while it owned the VM"})
}

// unsettled is the move in the midst of whose handover a VM stopped, or nil.
func (t *trial) unsettled(v *vm, last run) *move {
	for _, m := range slices.Backward(v.moves) {
		if m.resumed == never {
			if last.paused && m.From == last.copy.Host && m.copied() && m.from < last.to {
				return m
			}
			continue
		}
		// The destination ran it. A fault on a phase of the move came before the
		// move could settle, whatever the ledger was told afterwards.
		died := t.powerLoss(m.To, span{m.resumed, never})
		if died != nil && !died.planned && (m.State != fleet.Settled && m.to > died.from || died.move == m.ID) {
			return m
		}
		return nil
	}
	return nil
}

// checkSourceHolds asks that the source of an unsettled move still have the VM.
func (t *trial) checkSourceHolds(m *move) {
	v := m.vm
	sourceDied, destinationDied := t.powerLoss(m.From, span{m.from, never}), t.powerLoss(m.To, span{m.from, never})
	held, asked := t.copyAtEnd(m.From, v)
	letGo := m.granted || held != nil && held.Gate == fleet.Released && m.landed != 0
	inDoubt := letGo && (destinationDied != nil || t.destinationCannotSay(m))
	switch {
	case sourceDied != nil && !sourceDied.planned && (!m.granted || destinationDied != nil):
		t.diedWithHost(v, sourceDied)
	case sourceDied != nil && destinationDied == nil && t.atEnd().serviceStopped(m.To) != nil:
		// The destination owns the VM, and will resume it when its service is back.
		v.mayBeSilent = true
	case sourceDied != nil:
		t.fail(NeverLost, "%s lost power during the move of %s, and no copy has run since %s", m.From, m, t.clock(v.lastRan()))
	case !asked && t.atEnd().serviceStopped(m.From) == nil:
		t.cannotCheck(NeverLost, "%s does not run, and %s did not say whether it holds the VM", v.Name, m.From)
	case asked && held == nil:
		t.fail(NeverLost, "the move of %s never settled, and the source's copy is gone; none has run since %s", m, t.clock(v.lastRan()))
	case !inDoubt:
		t.fail(NeverLost, "%s has been paused on %s since %s, and no fault leaves it in doubt", v.Name, m.From, t.clock(v.lastRan()))
	case asked && !held.InDoubt:
		t.fail(NeverLost, "%s failed before the move of %s had settled, and the source does not call the VM in-doubt", m.To, m)
	default:
		// A source whose service is dead or frozen cannot be asked, but deletes nothing.
		v.mayBeSilent = true
	}
}

// destinationCannotSay reports whether a lasting fault keeps the destination of a
// move from resuming the VM, and from telling the source that it never will.
func (t *trial) destinationCannotSay(m *move) bool {
	end := t.atEnd()
	if end.serviceStopped(m.To) != nil {
		return true
	}
	_, committed := m.phases[trace.Committed] // after which it needs nobody to resume the VM
	noLedger := t.cannotReachStore(end, m.From) != nil || t.cannotReachStore(end, m.To) != nil
	return !committed && noLedger && end.cannotReach(m.From, m.To) != nil
}

// copyAtEnd is the copy of a VM that a host had at the end, if the host answered.
func (t *trial) copyAtEnd(host string, v *vm) (held *record.Copy, answered bool) {
	for _, s := range slices.Backward(t.Statuses) {
		if s.Host == host && s.At.UnixNano() >= t.judged.to-int64(t.ClockError) {
			if i := slices.IndexFunc(s.Copies, func(c record.Copy) bool { return c.VM == v.Name }); i >= 0 {
				held = &s.Copies[i]
			}
			return held, true
		}
	}
	return nil, false
}
