package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// This file is the table "What a fault excuses" of docs/scenarios.md, a function
// for each of its clauses. The row for "never lost" is in copies.go.

// An excuse is a time for which a promise yields to a fault. Before and after
// it, the promise has its usual limit.
type excuse struct {
	span
	fault   *fault
	because string
}

// newExcuse excuses a span, but for no longer than recoveryLimit after the fault.
func newExcuse(s span, f *fault, because string) excuse {
	return excuse{span{s.from, min(s.to, f.undone+recoveryLimit)}, f, because}
}

// untilHeard excuses a VM that a fault kept from running until runsAgain, from
// the fault until the client next hears from it.
func untilHeard(k conversation, runsAgain int64, f *fault, because string) excuse {
	return newExcuse(span{f.from, k.heardAfter(max(f.from, runsAgain))}, f, because)
}

// outlastsItsFault reports whether a VM that a power cut has stopped may stay so
// beyond recoveryLimit. It may if it died, and so never runs again, or if it was
// in doubt, and so runs again by the operator's order. Whether a VM that never
// runs again had the right to is for checkNeverLost and checkAnswersAtEnd.
func (c *checker) outlastsItsFault(v *vm, runsAgain int64) bool {
	return runsAgain == never || c.recovering(v, runsAgain)
}

// excuseWhile makes an excuse of every period in which ask finds a fault.
func (c *checker) excuseWhile(during span, because string, ask func(period) *fault) []excuse {
	var excuses []excuse
	first, _ := slices.BinarySearchFunc(c.periods, during.from, func(e period, at int64) int { return cmp.Compare(e.to, at) })
	for _, e := range c.periods[first:] {
		if e.from >= during.to {
			break
		}
		if f := ask(e); f != nil {
			excuses = append(excuses, excuse{e.within(during), f, because})
		}
	}
	return excuses
}

// A question is what excuseWhile is asked about one node.
type question struct{ node, because string }

// excuseNodeWhile is excuseWhile for an ask that depends only on the node. It goes through the periods once for
// each node, since a night's rollout has hundreds of them, and asks for each move and endpoint.
func (c *checker) excuseNodeWhile(node string, during span, because string, ask func(period) *fault) (excuses []excuse) {
	all, known := c.answers[question{node, because}]
	if !known {
		for _, e := range c.excuseWhile(span{always, never}, because, ask) {
			if n := len(all); n > 0 && all[n-1].fault == e.fault && all[n-1].to == e.from {
				all[n-1].to = e.to
			} else {
				all = append(all, e)
			}
		}
		c.answers[question{node, because}] = all
	}
	for _, e := range all {
		if e.to >= during.from && e.from < during.to {
			excuses = append(excuses, excuse{e.within(during), e.fault, because})
		}
	}
	return excuses
}

// clientExcuses are those for silence, loss and slowdown, as one client sees them.
func (c *checker) clientExcuses(v *vm, k conversation) []excuse {
	if len(c.faults) == 0 {
		return nil
	}
	excuses := slices.Concat(c.ownHostIsAway(v, k), c.clientHostIsAway(k), c.sourceReachesNobody(v, k))
	for _, m := range v.moves {
		excuses = append(excuses, c.handoverExcuses(m, k)...)
	}
	return excuses
}

func (c *checker) ownHostIsAway(v *vm, k conversation) []excuse {
	const ownHostAway = "the VM's host was down, frozen or cut off"
	var excuses []excuse
	for _, r := range v.runs {
		host, stay := r.copy.Host, span{r.from, v.runsAgain(r.from)}
		excuses = append(excuses, c.excuseWhile(stay, ownHostAway, func(e period) *fault {
			return e.find(func(f *fault) bool {
				// A host that has its power back excuses nothing for a VM that Ferry has then chosen to move there.
				chosen := f.Do.CutsPower() && r.from >= f.undone && v.moveAt(r.from) != nil
				return !f.planned && !chosen && f.stopsVMsOf(host) || f.separates(host, k.client.Host) && !f.isolates(k.client.Host)
			})
		})...)
		// The host comes back, and the VMs that died with it do not.
		if f := c.powerLoss(host, stay); f != nil && !f.planned {
			e := newExcuse(span{f.from, stay.to}, f, ownHostAway)
			if c.outlastsItsFault(v, stay.to) {
				e.to = stay.to
			}
			excuses = append(excuses, e)
		}
	}
	return excuses
}

// clientHostIsAway counts a host that has rebooted as down until it has learnt its
// routes and connected the client again, which the client's first reply shows.
func (c *checker) clientHostIsAway(k conversation) []excuse {
	var excuses []excuse
	for _, f := range c.faults {
		if host := k.client.Host; f.stopsVMsOf(host) || f.isolates(host) {
			out := f.span
			if f.Do.CutsPower() {
				if out.to = k.heardAfter(f.to); out.to > f.to+rejoinLimit {
					out.to = f.to + rejoinTime
				}
			}
			excuses = append(excuses, newExcuse(out, f, "the client's host was down, frozen or cut off"))
		}
	}
	return excuses
}

func (c *checker) sourceReachesNobody(v *vm, k conversation) []excuse {
	var excuses []excuse
	for _, pause := range v.pauses() {
		m := v.moveAt(pause.from)
		if m == nil {
			continue
		}
		stranded := c.excuseWhile(pause, "the source of the paused VM could reach neither the store nor the destination", func(e period) *fault {
			store, destination := c.cannotReachStore(e, m.From), e.cannotReach(m.From, m.To)
			if store == nil || destination == nil {
				return nil
			}
			return later(store, destination)
		})
		for _, e := range stranded {
			// Of the faults that strand the source, the one named may not be the first to end.
			to := min(k.heardAfter(pause.to), e.to+recoveryLimit)
			excuses = append(excuses, newExcuse(span{e.from, to}, e.fault, e.because))
		}
	}
	return excuses
}

const sourceStruckAfterRelease = "the source's agent was struck after it had released the VM"

// calledOffExcuses are those for the pauses of a move before its last. In such a
// pause too the source may have let go, and then only its agent could resume the VM.
func (c *checker) calledOffExcuses(m *move, k conversation) (excuses []excuse) {
	for _, paused := range m.paused[:len(m.paused)-1] {
		pause := span{paused, m.vm.runsAgain(paused)}
		i := slices.IndexFunc(m.transferred, func(at int64) bool { return pause.from <= at && at < pause.to })
		for _, f := range c.faults {
			struck := !f.planned && f.move != m.ID && (f.stopsServiceOf(m.From) || f.isolates(m.From))
			if struck && i >= 0 && f.struck >= m.transferred[i] && f.from < pause.to && c.releasedDespite(f, m.vm, pause) {
				excuses = append(excuses, untilHeard(k, pause.to, f, sourceStruckAfterRelease))
			}
		}
	}
	return excuses
}

// handoverExcuses excuses a VM from the fault until it runs and answers again.
func (c *checker) handoverExcuses(m *move, k conversation) []excuse {
	paused, ok := m.phases[trace.Paused]
	if !ok {
		return nil
	}
	pause := span{paused, m.vm.runsAgain(paused)}
	excuses := c.calledOffExcuses(m, k)
	for _, f := range c.faults {
		switch {
		case f.planned:
		case m.struckWhileCommitted(f, pause):
			e := untilHeard(k, pause.to, f, "the destination was struck between the commit and the resume")
			if f.cutsPowerOf(m.To) && c.outlastsItsFault(m.vm, pause.to) {
				e.to = min(k.heardAfter(pause.to), pause.to+recoveryLimit)
			}
			excuses = append(excuses, e)
		case c.struckAfterLettingGo(m, f, pause):
			excuses = append(excuses, untilHeard(k, pause.to, f, sourceStruckAfterRelease))
		}
	}
	return excuses
}

// mayLetGo is the first instant at which the source can have let go: when the
// destination held every byte. Nobody reports the instant of the commit.
func (m *move) mayLetGo() int64 {
	transferred, ok := m.phases[trace.Transferred]
	if earlier := len(m.paused) - 2; ok && (earlier < 0 || transferred >= m.vm.runsAgain(m.paused[earlier])) {
		return transferred
	}
	if m.granted { // the destination died with its report unsent
		return m.phases[trace.Paused]
	}
	return never
}

// struckWhileCommitted goes by the phase on which a fault landed. A fault that
// landed on no phase of this move counts from when the source may have let go.
func (m *move) struckWhileCommitted(f *fault, pause span) bool {
	if !f.strikes(m.To) {
		return false
	}
	if f.move == m.ID {
		return f.When.Phase == trace.Committed
	}
	return m.granted && f.struck >= m.mayLetGo() && f.from < pause.to
}

// struckAfterLettingGo does the same for the source's service, which a fault strikes
// by stopping it or by cutting it off from all. A fault that lands on transferred
// comes before the source hears of that, and so before it lets go.
func (c *checker) struckAfterLettingGo(m *move, f *fault, pause span) bool {
	if !f.stopsServiceOf(m.From) && !f.isolates(m.From) {
		return false
	}
	if f.move == m.ID {
		return slices.Contains([]trace.Phase{trace.Committed, trace.Resumed, trace.Advertised}, f.When.Phase)
	}
	if !c.releasedDespite(f, m.vm, pause) {
		return false
	}
	if m.resumed == never { // the source may take the VM back, and then has not let go of it
		return f.struck >= m.mayLetGo() && f.from < pause.to
	}
	return f.struck >= m.mayLetGo() && f.from < m.window().to
}

// releasedDespite reports whether the VM's keeper released it in this pause, and before the fault
// was over. An agent that was struck can have asked for that only beforehand. If it had not, the
// keeper's watchdog had to resume the VM, and nothing is excused.
func (c *checker) releasedDespite(f *fault, v *vm, pause span) bool {
	return slices.ContainsFunc(c.Releases, func(r witness.Release) bool {
		return r.VM == v.Name && pause.holds(r.At.UnixNano()) && r.At.UnixNano() < f.undone
	})
}

// endpointExcuses are those for convergence at one endpoint.
func (c *checker) endpointExcuses(endpoint string, during span) []excuse {
	return c.excuseNodeWhile(endpoint, during, "an endpoint was down or cut off, or its agent was dead or frozen", func(e period) *fault {
		if f := e.serviceStopped(endpoint); f != nil {
			return f
		}
		cutOff := func(r string) *fault { return e.find(func(f *fault) bool { return f.separates(endpoint, r) }) }
		if f := c.cannotReachReflector(e, endpoint); f != nil {
			// If it is only that the reflectors are out, fabricExcuses says so.
			return atLeast(1, c.Reflectors, cutOff)
		}
		return nil
	})
}

// fabricExcuses are those for convergence at every endpoint, for a VM that began
// to run on a host at the start of a span.
func (c *checker) fabricExcuses(v *vm, host string, during span) []excuse {
	const newHostIsAway = "the new host's agent was dead or frozen, or could reach no reflector"
	excuses := slices.Concat(
		c.excuseNodeWhile("", during, "every reflector was down, cut off or lagging", func(e period) *fault {
			return atLeast(len(c.Reflectors), c.Reflectors, func(r string) *fault {
				return e.find(func(f *fault) bool {
					return f.stopsServiceOf(r) || f.isolates(r) || f.Do == scenario.Lag && f.strikes(r)
				})
			})
		}),
		c.excuseNodeWhile(host, during, newHostIsAway, func(e period) *fault {
			return cmp.Or(e.serviceStopped(host), c.cannotReachReflector(e, host))
		}),
	)
	// A host that comes back without the VM has nothing to advertise.
	stay := span{during.from, v.runsAgain(during.from)}
	if f := c.powerLoss(host, stay); f != nil && !f.planned {
		excuses = append(excuses, excuse{span{f.from, stay.to}, f, newHostIsAway})
	}
	return excuses
}

// unexcused returns the longest part of s that no excuse covers, and the excuses
// that cover the rest.
func unexcused(s span, excuses []excuse) (longest time.Duration, used []excuse) {
	for _, e := range excuses {
		if e.overlaps(s) {
			used = append(used, e)
		}
	}
	slices.SortStableFunc(used, func(a, b excuse) int { return cmp.Compare(a.from, b.from) })
	from := s.from
	for _, e := range used {
		longest = max(longest, span{from, e.from}.length())
		from = max(from, e.to)
	}
	return max(longest, span{from, s.to}.length()), used
}

type excuseKey struct {
	promise Check
	fault   *fault
	because string
}

// excuse records that a promise to a VM yielded, and when it was kept again.
func (c *checker) excuse(promise Check, v *vm, recovered int64, excuses ...excuse) {
	c.report.lower(promise, Excused)
	for _, e := range excuses {
		if !c.rejectIfAvoidable(promise, v, e) {
			c.listExcuse(promise, v, recovered, e)
		}
	}
}

func (c *checker) listExcuse(promise Check, v *vm, recovered int64, e excuse) {
	key := excuseKey{promise, e.fault, e.because}
	listed := c.excused[key]
	if listed == nil {
		listed = &Excuse{Promise: promise, Fault: e.fault.String(), At: time.Duration(e.fault.from - c.judged.from).Seconds(), Because: e.because, Recovery: new(Millis)}
		listed.FaultEnded = e.fault.undone != never
		c.excused[key] = listed
		c.report.Excuses = append(c.report.Excuses, listed)
	}
	if !slices.Contains(v.excuses, listed) {
		v.excuses = append(v.excuses, listed)
		listed.VMs = append(listed.VMs, v.Name)
	}
	if recovered == never || !listed.FaultEnded {
		listed.Recovery = nil
	} else if listed.Recovery != nil {
		*listed.Recovery = max(*listed.Recovery, millis(span{e.fault.undone, recovered}.length()))
	}
}
