package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/record"
)

// Paths sets what went wrong in a run on several machines beside a plain probe of the
// network between them. It changes no figure and no verdict.
type Paths struct {
	Interval     Millis `json:"probe_interval_ms"`
	Stalls       int    `json:"stalls"`
	LongestStall Millis `json:"longest_stall_ms"`

	LongGaps     []Incident `json:"long_gaps"`     // over max_silence, and excused by no fault
	LateRoutes   []Incident `json:"late_routes"`   // for each move, the latest on each machine
	LostRequests []Incident `json:"lost_requests"` // excused by no fault; those sent close together are one Incident
}

// An Incident is a long gap, a late route or some lost requests, and what the probe saw meanwhile.
type Incident struct {
	VM     string  `json:"vm"`
	SeenAt string  `json:"seen_at"` // the client's host, or the endpoint
	At     float64 `json:"at_seconds"`
	Length Millis  `json:"ms"`
	Lost   int     `json:"lost,omitzero"`

	// Stall is the longest on any path that the Incident depended on.
	Stall *PathStall `json:"stall"`

	// Explained means that the Stall is as long as the Incident's excess over its limit. For
	// lost requests, any stall will do.
	Explained bool `json:"explained"`
}

// A PathStall is a stall of the path from one part to another, as far as it overlaps an Incident.
// If both parts are the same, that machine itself stood still.
type PathStall struct {
	From int    `json:"from_part"`
	To   int    `json:"to_part"`
	Held Millis `json:"held_ms"`
	Lost int    `json:"lost"`
}

// A hop is the path from one part to another.
type hop struct{ from, to int }

func (c *checker) gatherStalls() {
	if c.ProbeInterval == 0 {
		return
	}
	paths := &Paths{Interval: millis(c.ProbeInterval), LongGaps: []Incident{}, LateRoutes: []Incident{}, LostRequests: []Incident{}}
	c.report.Paths = paths
	c.stalls = map[hop][]record.Stall{}
	for _, s := range c.Stalls {
		if between(s.Start, s.End).overlaps(c.judged) {
			c.stalls[hop{s.From, s.To}] = append(c.stalls[hop{s.From, s.To}], s)
			paths.Stalls++
			paths.LongestStall = max(paths.LongestStall, millis(s.Held))
		}
	}
}

// longestStall looks at both directions between each node of one list and each of the other, and at
// their machines.
func (c *checker) longestStall(during span, nodes, others []string) (longest *PathStall) {
	slack := int64(c.ClockError + c.ProbeInterval)
	during = span{during.from - slack, during.to + slack}
	for _, node := range nodes {
		for _, other := range others {
			there := hop{c.Parts[node], c.Parts[other]}
			for _, s := range slices.Concat(c.stalls[there], c.stalls[hop{there.to, there.from}], c.stalls[hop{there.from, there.from}], c.stalls[hop{there.to, there.to}]) {
				overlap := between(s.Start, s.End).within(during)
				held := millis(min(s.Held, overlap.length()))
				if !overlap.empty() && (longest == nil || held > longest.Held) {
					longest = &PathStall{s.From, s.To, held, s.Lost}
				}
			}
		}
	}
	return longest
}

func (c *checker) newIncident(v *vm, seenAt string, during span, stall *PathStall, excess time.Duration) Incident {
	return Incident{
		VM: v.Name, SeenAt: seenAt, At: time.Duration(during.from - c.judged.from).Seconds(), Length: millis(during.length()),
		Stall: stall, Explained: stall != nil && stall.Held >= millis(excess),
	}
}

// clientStall looks at the paths between a client and its VM, and during a move also
// between the VM's two hosts.
func (c *checker) clientStall(v *vm, k conversation, during span) *PathStall {
	hosts := []string{v.hostAt(during.from)}
	if m := cmp.Or(v.moveAt(during.from), v.moveAt(during.to)); m != nil {
		hosts = []string{m.From, m.To}
	}
	return c.longestStall(during, hosts, append([]string{k.client.Host}, hosts...))
}

func (c *checker) noteLongGap(v *vm, k conversation, gap span, unexcused time.Duration) {
	if paths := c.report.Paths; paths != nil {
		paths.LongGaps = append(paths.LongGaps, c.newIncident(v, k.client.Host, gap, c.clientStall(v, k, gap), unexcused-v.Policy.MaxSilence))
	}
}

// noteLostRequests is given the times at which they were sent, in order.
func (c *checker) noteLostRequests(v *vm, k conversation, sent []int64) {
	paths := c.report.Paths
	for paths != nil && len(sent) > 0 {
		together := 1
		for together < len(sent) && sent[together]-sent[together-1] < int64(lossLimit) {
			together++
		}
		during := span{sent[0], sent[together-1] + 1}
		incident := c.newIncident(v, k.client.Host, during, c.clientStall(v, k, during), 0)
		incident.Lost = together
		paths.LostRequests = append(paths.LostRequests, incident)
		sent = sent[together:]
	}
}

// A lateRoute is one endpoint's wait for one route.
type lateRoute struct {
	endpoint  string
	wait      span
	unexcused time.Duration
}

func (c *checker) noteLateRoutes(m *move, late []lateRoute) {
	paths := c.report.Paths
	if paths == nil {
		return
	}
	slices.SortStableFunc(late, func(a, b lateRoute) int { return cmp.Compare(b.unexcused, a.unexcused) })
	noted := map[int]bool{}
	for _, route := range late {
		if part := c.Parts[route.endpoint]; !noted[part] {
			noted[part] = true
			stall := c.longestStall(route.wait, c.Reflectors, []string{m.To, route.endpoint})
			paths.LateRoutes = append(paths.LateRoutes, c.newIncident(m.vm, route.endpoint, route.wait, stall, route.unexcused-convergenceLimit))
		}
	}
}

func (p *Paths) write(b *strings.Builder) {
	fmt.Fprintf(b, "a plain probe of every path between machines, every %s, saw %s; the longest was %s\n", p.Interval, show.Count(p.Stalls, "stall"), p.LongestStall)
	writeIncidents(b, "long gaps", p.LongGaps)
	writeIncidents(b, "late routes", p.LateRoutes)
	writeIncidents(b, "runs of lost requests", p.LostRequests)
}

func writeIncidents(b *strings.Builder, kind string, incidents []Incident) {
	unexplained := slices.DeleteFunc(slices.Clone(incidents), func(i Incident) bool { return i.Explained })
	fmt.Fprintf(b, "  %s: %d beside such a stall, and %d not", kind, len(incidents)-len(unexplained), len(unexplained))
	if len(unexplained) > 0 {
		worst := slices.MaxFunc(unexplained, func(a, b Incident) int { return cmp.Compare(a.Length, b.Length) })
		fmt.Fprintf(b, "; the longest of those was %s, of %s as seen at %s, at %.3fs", worst.Length, worst.VM, worst.SeenAt, worst.At)
	}
	b.WriteByte('\n')
}
