// Package timing says where the time of a recorded drain went: how far it was from the least that the
// links and cores allow, when the hosts passed each phase, what they did meanwhile, and which came last.
//
// A host counts as empty once its last move has committed, even if the drain leaves it other VMs.
// It judges nothing. It needs only the logs of a record.
package timing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A Drain is the account of one step. Its times are in seconds from when the step could first pause a VM.
type Drain struct {
	Step    string  `json:"step"`
	Seconds float64 `json:"seconds"`
	Hosts   int     `json:"hosts"` // that sent VMs
	Moves   int     `json:"moves"` // that committed
	Aborts  int     `json:"aborts"`

	// What the step had to do can take no less time than its busiest link or machine needed for it.
	BusiestLink    Limit `json:"busiest_link"`
	BusiestMachine Limit `json:"busiest_machine"`

	Phases []Phase `json:"phases"` // of the hosts
	Parts  []Part  `json:"parts"`  // of a move

	// These are of the time until nine tenths of the hosts were empty.
	States   []Share    `json:"states"` // of the hosts that still had VMs
	Links    []Share    `json:"links"`  // of their rates
	Machines []Machines `json:"machines"`

	Typical Host   `json:"typical"` // the median one to be empty
	Last    []Host `json:"last"`    // the last tenth
}

// A Limit is the time for which a link or a machine would have been fully busy.
type Limit struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// A Phase says when the hosts had passed it.
type Phase struct {
	Name   string  `json:"name"`
	Half   float64 `json:"half"`
	Ninety float64 `json:"ninety_percent"`
	Last   float64 `json:"last"`
}

// A Part says how long it took in the moves that committed.
type Part struct {
	Name string  `json:"name"`
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
}

// A Share is from 0 to 1.
type Share struct {
	Name  string  `json:"name"`
	Share float64 `json:"share"`
}

// A Host is one source's figures, from which to tell why it was late.
type Host struct {
	Name    string      `json:"name"`
	Empty   float64     `json:"empty"`
	Sent    fleet.Bytes `json:"sent_bytes"`
	Aborts  int         `json:"aborts"`
	Waiting float64     `json:"waiting"` // the share of its time with no move under way
	Busy    float64     `json:"busy"`    // the share of its machine's cores
	LastVM  string      `json:"last_vm"`
}

// Of accounts for each drain of a run in which a VM moved.
func Of(run *record.Run) []Drain {
	drains := []Drain{}
	for _, step := range run.Steps {
		planned := run.Scenario.Steps[step.Index]
		a := account{run: run, start: cmp.Or(step.Opens, step.Start), end: step.End}
		if planned.Verb == scenario.Drain && a.gather(planned.Places()) {
			drains = append(drains, a.drain(planned.String()))
		}
	}
	return drains
}

// An account is the evidence of one step.
type account struct {
	run        *record.Run
	start, end time.Time
	moves      []*move // that committed
	hosts      []*host // in the order in which they were empty
}

func (a *account) since(at time.Time) float64 { return max(at.Sub(a.start).Seconds(), 0) }

// gather reports whether any VM left the places.
func (a *account) gather(places []string) bool {
	hosts := map[string]*host{}
	for _, m := range movesIn(a.run.Trace) {
		isFromPlace := slices.Contains(places, m.From) || slices.Contains(places, scenario.RackOf(m.From))
		if !isFromPlace || m.at[trace.Ended].Before(a.start) || m.begun().After(a.end) {
			continue
		}
		hosts[m.From] = cmp.Or(hosts[m.From], &host{name: m.From})
		hosts[m.From].attempts = append(hosts[m.From].attempts, m)
		if m.committed() {
			a.moves = append(a.moves, m)
		}
	}
	a.hosts = slices.DeleteFunc(slices.Collect(maps.Values(hosts)), func(h *host) bool { return h.empty().IsZero() })
	slices.SortFunc(a.hosts, func(g, h *host) int { return cmp.Or(g.empty().Compare(h.empty()), cmp.Compare(g.name, h.name)) })
	return len(a.hosts) > 0
}

func (a *account) drain(name string) Drain {
	mostlyDone := rank(a.hosts, 90).empty()
	d := Drain{
		Step: name, Seconds: a.since(a.end), Hosts: len(a.hosts), Moves: len(a.moves),
		BusiestLink: a.busiestLink(), BusiestMachine: a.busiestMachine(),
		Phases: a.phases(), Parts: a.parts(),
		States: a.states(mostlyDone), Links: a.linkShares(mostlyDone), Machines: a.machines(mostlyDone),
		Typical: a.figures(rank(a.hosts, 50)),
	}
	for i, h := range a.hosts {
		figures := a.figures(h)
		d.Aborts += figures.Aborts
		if i >= len(a.hosts)*9/10 {
			d.Last = append(d.Last, figures)
		}
	}
	return d
}

func (a *account) phases() (phases []Phase) {
	add := func(name string, passed func(*host) time.Time) {
		var times []float64
		for _, h := range a.hosts {
			times = append(times, a.since(passed(h)))
		}
		slices.Sort(times)
		phases = append(phases, Phase{name, rank(times, 50), rank(times, 90), rank(times, 100)})
	}
	add("first move begun", func(h *host) time.Time { return h.attempts[0].begun() })
	add("first passes done", func(h *host) time.Time { return h.last((*move).firstPassEnd) })
	add("last VM moved", (*host).empty)
	add("memory checked", func(h *host) time.Time { return h.last(func(m *move) time.Time { return m.at[trace.Ended] }) })
	return phases
}

func (a *account) parts() (parts []Part) {
	for i, name := range partNames {
		var took []float64
		for _, m := range a.moves {
			edges := m.edges()
			took = append(took, edges[i+1].Sub(edges[i]).Seconds())
		}
		slices.Sort(took)
		parts = append(parts, Part{name, rank(took, 50), rank(took, 99)})
	}
	return parts
}

// states is what the hosts that still had VMs did until then.
func (a *account) states(until time.Time) (shares []Share) {
	var spent [stateCount]time.Duration
	var total time.Duration
	for _, h := range a.hosts {
		for s, d := range h.spent(a.start, until) {
			spent[s] += d
			total += d
		}
	}
	for s, d := range spent {
		shares = append(shares, Share{stateNames[s], share(d.Seconds(), total.Seconds())})
	}
	return shares
}

func (a *account) figures(h *host) Host {
	spent, cores := h.spent(a.start, h.empty()), a.coreTimes(h.empty())[a.run.Parts[h.name]]
	f := Host{Name: h.name, Empty: a.since(h.empty()), Busy: share(cores.Busy(), cores.Total())}
	f.Waiting = share((spent[beforeFirstMove] + spent[betweenMoves]).Seconds(), f.Empty)
	for _, m := range h.attempts {
		f.Sent += m.report.Sent - m.report.Ahead.Sent
		if !m.committed() {
			f.Aborts++
		} else if m.resumed().Equal(h.empty()) {
			f.LastVM = m.vm
		}
	}
	return f
}

// rank picks a percentile of a sorted list, by nearest rank.
func rank[T any](sorted []T, percent int) T { return sorted[(len(sorted)*percent+99)/100-1] }

func share(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return part / whole
}
