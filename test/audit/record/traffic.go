package record

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// The audit shares its cores with the whole fleet, so it looks only for what is later than promised by this much.
const (
	silenceSlack = 0.35
	routeSlack   = 0.1
)

// checkTraffic looks for requests that were lost and replies that were late, where no promise yields.
func (j *judge) checkTraffic(v VM) {
	excuses := slices.Concat(j.excusedByFaults(v), j.excusedByOrders(v), j.Stalls)
	var lost, replies []Time
	for _, r := range j.Requests[v.Name] {
		if !j.overlaps(r.Sent, r.Sent) {
			continue
		}
		if j.Counts["requests"]++; r.Answered > 0 {
			j.Counts["requests answered"]++
			replies = append(replies, r.Answered)
		}
		if !slices.ContainsFunc(excuses, func(e Span) bool { return e.overlaps(r.Sent, r.Sent+v.MaxSilence) }) {
			if j.Counts["requests with no excuse"]++; r.Answered == 0 {
				j.Counts["requests with no excuse, lost"]++
				lost = append(lost, r.Sent)
			}
		}
	}
	for len(lost) > 0 {
		n := 1
		for n < len(lost) && lost[n] < lost[n-1]+0.1 {
			n++
		}
		if lost[n-1]-lost[0] >= 0.05 {
			j.slow("P28", lost[0], "%s lost %d requests, up to %v. Faults: %v", v.Name, n, lost[n-1], j.faultsOn("", lost[0]-1, lost[n-1]))
		}
		lost = lost[n:]
	}
	slices.Sort(replies)
	for i := 1; i < len(replies); i++ {
		if gap, limit := (Span{replies[i-1], replies[i]}), v.MaxSilence+silenceSlack; gap.To-gap.From > limit && unexcused(gap, excuses) > limit {
			j.slow("P29", gap.From, "%s was silent until %v, %.2f s of it with no excuse. Meanwhile %s. Faults: %v", v.Name, gap.To, unexcused(gap, excuses), j.clientIn(v.Name, gap), j.faultsOn("", gap.From-0.5, gap.To))
		}
	}
	for _, h := range j.Hangups {
		rebooted := slices.ContainsFunc(j.Runs[v.Name], func(r *Run) bool { return r.boot && r.From > h.From })
		if h.VM == v.Name && h.To < j.To && !rebooted && j.asked(v.Name, h.To, h.To, "vm reboot", "vm stop") == nil {
			j.broken("P80", h.To, "the connection to %s broke: %s", v.Name, h.Reason)
		}
	}
}

// clientIn says what the client did in the middle of a VM's silence, which shows whether it stood still itself.
func (j *judge) clientIn(vm string, gap Span) string {
	const margin = 0.1
	var sent, heard int
	for name, requests := range j.Requests {
		for _, r := range requests {
			if name == vm && gap.overlaps(r.Sent+margin, r.Sent-margin) {
				sent++
			}
			if gap.overlaps(r.Answered+margin, r.Answered-margin) {
				heard++
			}
		}
	}
	return fmt.Sprintf("the client sent it %d requests, and heard %d replies from others", sent, heard)
}

// unexcused is how much of a span lies outside the excuses.
func unexcused(s Span, excuses []Span) (left Time) {
	for _, e := range slices.SortedFunc(slices.Values(excuses), func(a, b Span) int { return cmp.Compare(a.From, b.From) }) {
		if e.To > s.From && e.From < s.To {
			left, s.From = left+max(0, e.From-s.From), e.To
		}
	}
	return left + max(0, s.To-s.From)
}

// excusedByFaults lists the times in which P30 allows a VM to be silent.
func (j *judge) excusedByFaults(v VM) (excuses []Span) {
	for _, f := range j.Faults {
		if j.MinorFaults || f.VM != "" && f.VM != v.Name {
			continue
		}
		hit := slices.ContainsFunc(f.Nodes, func(host string) bool { return j.involved(v.Name, host, f.Span) })
		holdsUp := f.Kind == "freeze-keeper" && (v.Guest || slices.ContainsFunc(j.pauses(v.Name), func(p pause) bool { return f.overlaps(p.From-0.1, p.From+0.3) }))
		if hit && (f.Silences || holdsUp) {
			excuses = append(excuses, Span{f.From - 0.05, f.To + 0.3})
		}
		if j.inHandover(v.Name, f) {
			excuses = append(excuses, Span{f.From - 0.3, f.To + 3})
		}
	}
	return excuses
}

// involved reports whether a host had a copy of a VM, or a route may still have led through it.
func (j *judge) involved(vm, host string, during Span) bool {
	return j.ranOn(vm, host, during.From-16, during.To+0.1) != nil || slices.ContainsFunc(j.Phases, func(p Phase) bool {
		return p.VM == vm && p.Name == "transferred" && p.To == host && during.overlaps(p.At-0.1, p.At+1)
	})
}

// inHandover reports whether a fault struck the hosts or the store during a pause in which the destination had the whole VM.
func (j *judge) inHandover(vm string, f *Fault) bool {
	return slices.ContainsFunc(j.pauses(vm), func(gap pause) bool {
		return f.overlaps(gap.From, gap.To+0.02) && slices.ContainsFunc(j.Phases, func(p Phase) bool {
			return p.VM == vm && p.Name == "transferred" && gap.overlaps(p.At, p.At+0.1) &&
				(slices.Contains(f.Nodes, p.From) || slices.Contains(f.Nodes, p.To) || strings.HasPrefix(f.Nodes[0], "store"))
		})
	})
}

// excusedByOrders lists the times in which a VM was down or in doubt, and then booting.
func (j *judge) excusedByOrders(v VM) (excuses []Span) {
	runs := j.Runs[v.Name]
	for i, r := range runs {
		var ended Time
		if i > 0 {
			ended = runs[i-1].To
		}
		if r.boot || r.rollback {
			down := Span{ended - 0.2, r.From + 0.5}
			if v.Guest {
				down = Span{ended - 3, r.From + 40}
			}
			if c := j.asked(v.Name, r.From, r.From, "vm create", "vm start", "vm reboot", "recover"); c != nil && c.Exit == 0 {
				down.To = max(down.To, c.To) // nothing is promised of a boot until its command has answered
			}
			for _, f := range j.Faults { // a new route needs the control plane
				if f.overlaps(r.From-3, down.To) {
					down.To = max(down.To, f.To+3)
				}
			}
			excuses = append(excuses, down)
		} else if runs[i-1].Paused && j.asked(v.Name, r.From, r.From, "recover") != nil {
			excuses = append(excuses, Span{ended, r.From + 0.3})
		}
	}
	if n := len(runs); n > 0 {
		last := runs[n-1]
		// A copy may be paused or frozen long before it is killed, but no later fault explains any other end.
		explained := last.Paused || j.faultsOn(last.Host, last.To-0.1, last.To+0.3) != nil
		killed := explained && j.killed(v.Name, last.Host, last.To, j.To)
		switch {
		case j.asked(v.Name, last.To, last.To, "vm stop", "vm delete") != nil, killed && v.Guest:
			excuses = append(excuses, Span{last.To - 3, Never})
		case killed:
			excuses = append(excuses, Span{last.To - 0.3, Never})
		}
	}
	return excuses
}

func (j *judge) checkSequences() {
	type grant struct {
		vm       string
		sequence uint32
	}
	first := map[grant]Route{}
	for _, r := range j.Routes {
		key := grant{r.VM, r.Sequence}
		if other, seen := first[key]; !seen {
			first[key] = r
		} else if other.Host != r.Host {
			j.broken("P24", r.At, "sequence %d of %s led to %s at %v, and now leads %s to %s", r.Sequence, r.VM, other.Host, other.At, r.Endpoint, r.Host)
		}
	}
}

// checkConvergence times each move's route to each endpoint that P22 does not except.
func (j *judge) checkConvergence(v VM) {
	routes := slices.DeleteFunc(slices.Clone(j.Routes), func(route Route) bool { return route.VM != v.Name })
	for i, r := range j.Runs[v.Name] {
		if r.move == "" || r.To < r.From+0.7 || r.From > j.To-0.7 {
			continue
		}
		earliest := min(r.From-0.1, j.Runs[v.Name][i-1].To) // a source gets the route in the pause, which the audit may prolong
		for _, endpoint := range j.Endpoints {
			arrived := r.To
			if i := slices.IndexFunc(routes, func(route Route) bool {
				return route.Endpoint == endpoint && route.Host == r.Host && route.At >= earliest
			}); i >= 0 {
				arrived = min(arrived, routes[i].At)
			}
			struck := func(node string) bool { return j.faultsOn(node, r.From-3, arrived) != nil }
			if struck(endpoint) || struck(r.Host) || !j.MinorFaults && struck("reflector0") && struck("reflector1") {
				continue
			}
			if j.Counts["routes timed"]++; arrived > r.From+0.5+routeSlack && unexcused(Span{r.From, arrived}, j.Stalls) > 0.5+routeSlack {
				j.slow("P22", r.From, "%s resumed on %s, and %s had no route there for %.2f s. Faults: %v", v.Name, r.Host, endpoint, arrived-r.From, j.faultsOn("", r.From-3, arrived))
			}
		}
	}
}
