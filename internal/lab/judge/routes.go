package judge

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// isBridged reports whether the VM is on the operator's own network. It then has no route, and only its packets are judged.
func (v *vm) isBridged() bool { return v.Tenant == scenario.Bridges }

func (c *checker) gatherTables() {
	type key struct {
		vni uint32
		mac fleet.MAC
	}
	vms := map[key]*vm{}
	for _, v := range c.vms {
		vms[key{v.VNI, v.MAC}] = v
		v.tables = make([][]record.Install, len(c.Hosts))
	}
	endpoints := map[netip.Addr]int{}
	for i, h := range c.Hosts {
		endpoints[h.Addr] = i
	}
	for _, in := range c.Installs {
		v := vms[key{in.VNI, in.MAC}]
		if i, watched := endpoints[in.Endpoint]; v != nil && watched {
			v.tables[i] = append(v.tables[i], in)
		} else if v != nil && c.hostNames[in.Endpoint] != "" {
			v.slowest = append(v.slowest, in)
		}
	}
}

// checkSequences asks that each sequence of a VM name one host, and that no table
// go back to an older one or hold one that was never issued.
func (c *checker) checkSequences() {
	for _, v := range c.vms {
		grants := c.grants(v)
		if v.isBridged() {
			continue
		}
		for i, table := range v.tables {
			if len(table) == 0 {
				c.cannotCheck(SequenceOrder, "%s was never seen to have a route for %s", c.Hosts[i].Name, v.Name)
				c.report.lower(Convergence, Unchecked)
			}
			c.checkTable(v, c.Hosts[i].Name, table, grants, c.hostNames)
		}
	}
}

// A grant is the ledger's word that a host owns a VM at some sequence.
type grant struct {
	host      string
	notBefore int64 // a move cannot commit until its destination has every byte
}

func (c *checker) grants(v *vm) map[uint32]grant {
	grants := map[uint32]grant{v.Sequence: {host: v.Host}}
	issue := func(sequence uint32, g grant) {
		if old, ok := grants[sequence]; !ok {
			grants[sequence] = g
		} else if old.host != g.host {
			c.fail(SequenceOrder, "sequence %d of %s was issued to both %s and %s", sequence, v.Name, old.host, g.host)
		}
	}
	highest := v.Sequence
	for _, m := range v.moves {
		if m.granted {
			issue(m.sequence, grant{m.To, m.phases[trace.Transferred]})
			if m.sequence <= highest {
				c.fail(SequenceOrder, "the move of %s was given sequence %d, after %d", m, m.sequence, highest)
			}
			highest = m.sequence
		}
	}
	for _, change := range v.ledger {
		if !change.Deleted {
			issue(change.VM.Sequence, grant{host: change.VM.Host})
		}
	}
	// The lab's view of the ledger can miss a claim while the store is down. A
	// move is given the sequence after its source's, and so shows that one too.
	for _, m := range v.moves {
		if _, seen := grants[m.sequence-1]; m.granted && !seen {
			grants[m.sequence-1] = grant{host: m.From}
		}
	}
	return grants
}

func (c *checker) checkTable(v *vm, endpoint string, table []record.Install, grants map[uint32]grant, names map[netip.Addr]string) {
	var newest record.Install
	for _, in := range table {
		if !in.Host.IsValid() {
			if v.runningAt(c.judged.to) && !c.lostPowerBetween(endpoint, newest.At, in.At) {
				c.fail(Convergence, "at %s, %s dropped its route for %s", c.formatTime(in.At), endpoint, v.Name)
			}
			continue
		}
		host := names[in.Host]
		g, issued := grants[in.Sequence]
		switch {
		// A host that has lost power has no newer route left to override.
		case in.Sequence < newest.Sequence && !c.lostPowerBetween(endpoint, newest.At, in.At):
			c.fail(SequenceOrder, "at %s, %s replaced its route for %s to %s, sequence %d, with one to %s, sequence %d",
				c.formatTime(in.At), endpoint, v.Name, names[newest.Host], newest.Sequence, host, in.Sequence)
		// A route to where the VM really runs needs no grant to be seen.
		case issued && g.host != host, !issued && v.hostAt(in.At) != host:
			c.fail(SequenceOrder, "at %s, %s took a route for %s to %s, sequence %d, which the ledger never issued", c.formatTime(in.At), endpoint, v.Name, host, in.Sequence)
		case in.At < g.notBefore-int64(c.ClockError):
			c.fail(SequenceOrder, "at %s, %s took a route for %s to %s, sequence %d, before that move could have committed", c.formatTime(in.At), endpoint, v.Name, host, in.Sequence)
		}
		newest = in
	}
}

func (c *checker) lostPowerBetween(host string, from, to int64) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool { return f.cutsPowerOf(host) && f.overlaps(span{from, to}) })
}

// checkConvergence times each resume to the last endpoint's table.
func (c *checker) checkConvergence() {
	for _, v := range c.vms {
		if v.isBridged() {
			continue
		}
		// A VM's sequences rise from move to move, so each table is read once.
		unread := slices.Clone(v.tables)
		for _, m := range v.moves {
			if m.resumed == never {
				continue
			}
			for i, table := range unread {
				for len(table) > 0 && (table[0].Sequence < m.sequence || !table[0].Host.IsValid()) {
					table = table[1:]
				}
				unread[i] = table
			}
			c.checkConvergenceOf(m, unread)
		}
	}
}

// checkConvergenceOf is given each table from its first route that is new enough.
func (c *checker) checkConvergenceOf(m *move, tables [][]record.Install) {
	fabric := c.fabricExcuses(m.vm, m.To, span{m.resumed, never})
	var worst time.Duration
	var slowest string
	var slowestWait span
	var missed []string
	var overLimit []lateRoute
	for _, arrival := range c.arrivals(m, tables) {
		endpoint, installed := arrival.endpoint, arrival.at
		// Any doubt about the clocks counts against the move.
		wait := span{m.resumed, min(installed+int64(c.ClockError), c.judged.to)}
		away := c.endpointExcuses(endpoint, wait)
		late, used := unexcused(wait, slices.Concat(away, fabric))
		if late > convergenceLimit {
			overLimit = append(overLimit, lateRoute{endpoint, wait, late})
		}

		if installed != never && !slices.ContainsFunc(away, func(e excuse) bool { return e.overlaps(wait) }) {
			m.convergence, m.converged = max(m.convergence, span{m.resumed, installed + int64(c.ClockError)}.length()), true
		}
		switch {
		case late > convergenceLimit && installed == never && arrival.hadRoute:
			missed = append(missed, endpoint)
		case late > worst && arrival.hadRoute:
			worst, slowest, slowestWait = late, endpoint, wait
		}
		used = withoutPlanned(used)
		if len(used) > 0 && late <= convergenceLimit && (installed == never || wait.length() > convergenceLimit) {
			c.excuse(Convergence, m.vm, installed, used...)
		}
	}
	c.noteLateRoutes(m, overLimit)
	if len(missed) > 0 {
		c.fail(Convergence, "the move of %s, sequence %d, never reached %s, such as %s", m, m.sequence, show.Count(len(missed), "endpoint"), missed[0])
	}
	if worst > convergenceLimit {
		nodes := slices.Concat([]string{m.To, slowest}, c.Reflectors, c.Stores)
		c.late(Convergence, lateness{slowestWait, worst - convergenceLimit, nodes}, "the move of %s took %s to reach %s, and the limit is %s", m, millis(worst), slowest, millis(convergenceLimit))
	}
	if limit := c.Scenario.Limits.ConvergenceMax; limit > 0 && worst > limit {
		c.tooSlow(Limits, "the move of %s took %s to reach %s, and convergence_max is %s", m, millis(worst), slowest, millis(limit))
	}
}

// checkFinalTables asks that every table end with a route to where each VM runs.
// That covers what no move accounts for: a table that a power cut has emptied,
// and a VM that the operator has recovered.
func (c *checker) checkFinalTables() {
	addrs := map[string]netip.Addr{}
	for _, h := range c.AllHosts() {
		addrs[h.Name] = h.Addr
	}
	emptied := make([]int64, len(c.Hosts))
	for i, h := range c.Hosts {
		for _, f := range c.faults {
			if f.cutsPowerOf(h.Name) {
				emptied[i] = f.from
			}
		}
	}
	for _, v := range c.vms {
		if !v.runningAt(c.judged.to) {
			continue
		}
		last := v.runs[len(v.runs)-1]
		var wrong []string
		for i, table := range v.tables {
			if len(table) == 0 {
				continue // checkSequences has said so
			}
			if in := table[len(table)-1]; in.Host == addrs[last.copy.Host] && in.At >= emptied[i] {
				continue
			}
			wait := span{max(last.from, emptied[i]), c.judged.to}
			excuses := slices.Concat(c.endpointExcuses(c.Hosts[i].Name, wait), c.fabricExcuses(v, last.copy.Host, span{last.from, never}))
			late, used := unexcused(wait, excuses)
			// An endpoint that is still off has no table to be wrong.
			stillOff := c.atEnd().find(func(f *fault) bool { return f.cutsPowerOf(c.Hosts[i].Name) }) != nil
			if used = withoutPlanned(used); late > convergenceLimit {
				wrong = append(wrong, c.Hosts[i].Name)
			} else if len(used) > 0 && !stillOff {
				c.excuse(Convergence, v, never, used...)
			}
		}
		if len(wrong) > 0 {
			c.fail(Convergence, "%s runs on %s, and the run ends with no route to it there at %s, such as %s", v.Name, last.copy.Host, show.Count(len(wrong), "endpoint"), wrong[0])
		}
	}
}

// withoutPlanned drops the excuses for endpoints that the operator turned off,
// which are no longer ones to reach.
func withoutPlanned(excuses []excuse) []excuse {
	return slices.DeleteFunc(excuses, func(e excuse) bool { return e.fault.planned })
}
