package judge

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// A fault is one firing of one of the scenario's, or the planned outage that
// follows a power_off step.
type fault struct {
	scenario.Fault
	span                          // until a restarted target serves again
	struck        int64           // when it was sure to have taken effect
	undone        int64           // when its time was up
	nodes, others []string        // others is the far side of a cut; empty for everybody
	move          string          // the id of the move on whose phase it landed
	isStruck      map[string]bool // has each of nodes

	// A planned outage takes endpoints and clients away like any other. It
	// excuses nothing for a VM: none should have been there.
	planned bool
}

func (f *fault) String() string {
	if f.planned {
		return "power_off " + string(f.Target)
	}
	if names := strings.Join(f.nodes, ", "); names != string(f.Target) && len(f.nodes) <= 3 {
		return f.Fault.String() + ": " + names
	}
	return f.Fault.String()
}

func (f *fault) strikes(node string) bool { return f.isStruck[node] }

func (f *fault) cutsPowerOf(node string) bool { return f.Do.CutsPower() && f.strikes(node) }

func (f *fault) stopsVMsOf(node string) bool {
	return (f.Do.CutsPower() || f.Do == scenario.FreezeAll) && f.strikes(node)
}

func (f *fault) stopsServiceOf(node string) bool {
	return f.stopsVMsOf(node) || (f.Do == scenario.Kill || f.Do == scenario.Freeze) && f.strikes(node)
}

// cutsMainLink is false for a cut of a link for moves, which no promise depends on.
func (f *fault) cutsMainLink() bool { return f.Do == scenario.Cut && f.Link != scenario.MoveLink }

// separates reports whether two nodes cannot talk. A cut in one direction is
// enough for that, since every exchange needs both.
func (f *fault) separates(a, b string) bool {
	cuts := func(near, far string) bool {
		return f.strikes(near) && (len(f.others) == 0 || slices.Contains(f.others, far))
	}
	return f.cutsMainLink() && a != b && (cuts(a, b) || cuts(b, a))
}

// isolates reports whether a node can talk to nobody.
func (f *fault) isolates(node string) bool {
	return f.cutsMainLink() && len(f.others) == 0 && f.strikes(node)
}

func (c *checker) gatherFaults() {
	for _, fired := range c.Faults {
		f := &fault{Fault: c.Scenario.Faults[fired.Index], span: between(fired.Start, fired.End), nodes: fired.Nodes, others: fired.From, move: fired.Move}
		f.undone = between(fired.Start, cmp.Or(fired.Undone, fired.End)).to
		f.struck = cmp.Or(fired.Struck, fired.Start).UnixNano()
		f.to = min(f.to, f.undone+recoveryLimit) // the service has no say in how long it is excused
		c.faults = append(c.faults, f)
	}
	for _, step := range c.Steps {
		c.gatherReboots(step)
		if !step.PoweredOff.IsZero() {
			c.gatherPlannedOutage(c.Scenario.Steps[step.Index].Subject, step.PoweredOff.UnixNano())
		}
	}
	for _, f := range c.faults {
		f.isStruck = map[string]bool{}
		for _, node := range f.nodes {
			f.isStruck[node] = true
		}
	}
	slices.SortStableFunc(c.faults, func(a, b *fault) int { return cmp.Compare(a.from, b.from) })
	c.gatherPeriods()
}

// gatherPlannedOutage adds the outage of a rack or a host, which for each host lasts
// until a step has undrained it.
func (c *checker) gatherPlannedOutage(place string, from int64) {
	byEnd := map[int64]*fault{}
	for _, host := range c.Scenario.Fleet.Hosts(place) {
		undone, to := never, never
		for _, step := range c.Steps {
			planned := c.Scenario.Steps[step.Index]
			if planned.Verb == scenario.Undrain && step.End.UnixNano() > from && slices.Contains(c.Scenario.Fleet.Hosts(planned.Subject), host) {
				undone = min(undone, step.Start.UnixNano())
				to = min(to, step.End.UnixNano(), undone+recoveryLimit)
			}
		}
		if byEnd[to] == nil {
			byEnd[to] = &fault{Fault: scenario.Fault{Do: scenario.Crash, Target: scenario.Target(place)}, span: span{from, to}, struck: from, undone: undone, planned: true}
			c.faults = append(c.faults, byEnd[to])
		}
		byEnd[to].nodes = append(byEnd[to].nodes, host)
	}
}

// A period is a time during which the same faults, one or more, are in force.
type period struct {
	span
	faults []*fault // the latest to strike first
}

func (c *checker) gatherPeriods() {
	var edges []int64
	for _, f := range c.faults {
		edges = append(edges, f.from, f.to)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		e := period{span: span{edges[i-1], edges[i]}}
		for _, f := range slices.Backward(c.faults) {
			if f.holds(e.from) {
				e.faults = append(e.faults, f)
			}
		}
		if e.faults != nil {
			c.periods = append(c.periods, e)
		}
	}
}

// The questions below are answered with the fault that makes it so, or nil.

func (e period) find(is func(*fault) bool) *fault {
	if i := slices.IndexFunc(e.faults, is); i >= 0 {
		return e.faults[i]
	}
	return nil
}

func (e period) serviceStopped(node string) *fault {
	return e.find(func(f *fault) bool { return f.stopsServiceOf(node) })
}

func (e period) cannotReach(from, service string) *fault {
	return e.find(func(f *fault) bool { return f.stopsServiceOf(service) || f.separates(from, service) })
}

// atLeast asks a question of each node, and needs so many of them to be so.
func atLeast(n int, nodes []string, ask func(node string) *fault) *fault {
	var latest *fault
	for _, node := range nodes {
		if f := ask(node); f != nil {
			n--
			latest = later(latest, f)
		}
	}
	if n > 0 {
		return nil
	}
	return latest
}

func later(a, b *fault) *fault {
	if a == nil || b.from > a.from {
		return b
	}
	return a
}

func (c *checker) cannotReachReflector(e period, host string) *fault {
	return atLeast(len(c.Reflectors), c.Reflectors, func(r string) *fault { return e.cannotReach(host, r) })
}

// cannotReachStore asks whether the members within a host's reach are no majority.
func (c *checker) cannotReachStore(e period, host string) *fault {
	return atLeast((len(c.Stores)+1)/2, c.Stores, func(member string) *fault { return e.cannotReach(host, member) })
}

// shutdownOf is the time for which a host that has lost power may still run: for
// shutdownTime, or as long as the lab really took. It ends before the host can be back.
func (c *checker) shutdownOf(f *fault, host string) span {
	s := span{f.from, f.from + min(shutdownTime, cmp.Or(int64(f.For), never))}
	for _, b := range c.Blackouts {
		if at := b.At.UnixNano(); b.Node == host && (span{f.from, f.undone}).holds(at) {
			return span{s.from, max(s.to, at)}
		}
	}
	return s
}

// powerLoss is the first fault to cut a host's power during a span, or nil.
func (c *checker) powerLoss(host string, during span) *fault {
	for _, f := range c.faults {
		if f.cutsPowerOf(host) && (during.holds(f.from) || c.shutdownOf(f, host).holds(during.from)) {
			return f
		}
	}
	return nil
}

// atEnd is the faults that were never undone.
func (c *checker) atEnd() period {
	for _, e := range c.periods {
		if e.holds(c.judged.to) {
			return e
		}
	}
	return period{}
}
