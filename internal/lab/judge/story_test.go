package judge

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// Times in stories are milliseconds from the scenario's start.
const (
	finish  = 8000
	forGood = -1
)

func at(ms int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(ms) * time.Millisecond) }

const storyFile = `
name: story
seed: 7
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 2GiB}
vms:
  - {group: db, count: 1, at: [r0h0], memory: 1GiB, policy: {max_slowdown: 0.5}}
  - {group: web, count: 1, at: [r1h1], memory: 2GiB}
steps:
  - {move: db-0, to: r1h0, deadline: 5s}
`

// A story is a made-up run. As it begins, db-0 moves from r0h0 to r1h0 with
// nothing wrong; each test changes something.
type story struct {
	record.Run

	// Requests to db-0, one a millisecond, wait while no copy runs.
	lose    func(client string, ms int) bool
	counter func(ms int, value uint64) uint64 // what it holds before a request
	writing func(ms int) uint64               // pages, of those due
	due     func(ms int) uint64
	behind  func(ms int) time.Duration // how long a request waits in its port; nil for no time
	stalled time.Duration
	repeats []record.Request // second replies that the prober heard

	finish     int
	forgetting []string // endpoints that learn no route when they reboot
}

func newStory(t *testing.T) *story {
	file, err := scenario.Parse([]byte(storyFile))
	if err != nil {
		t.Fatal(err)
	}
	s := &story{
		lose:    func(string, int) bool { return false },
		counter: func(_ int, value uint64) uint64 { return value },
		writing: func(int) uint64 { return 100 },
		due:     func(int) uint64 { return 100 },
		finish:  finish,
	}
	s.Setup = record.Setup{Scenario: file, Reflectors: []string{"ra", "rb"}, Stores: []string{"s0", "s1", "s2"}, Control: "control"}
	s.Span = record.Span{Start: at(0), End: at(finish)}
	for i, name := range append(file.Fleet.AllHosts(), "probe") {
		s.Hosts = append(s.Hosts, fleet.Host{Name: name, Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + i)})})
		s.carry(name, 0, 0)
	}
	for i, v := range append(file.VMs(), scenario.VM{Name: "control", Host: "r2h1", Group: new(scenario.Group)}) {
		spec := fleet.Spec{Name: v.Name, Group: v.Group.Name, NIC: fleet.NIC{VNI: uint32(i)}, Memory: v.Group.Memory, Policy: v.Group.Policy}
		s.VMs = append(s.VMs, fleet.VM{Spec: spec, Host: v.Host, Sequence: 1})
		s.Witnesses = append(s.Witnesses, record.Witness{Host: v.Host, Copy: witness.Copy{VM: v.Name, Runs: []witness.Run{{From: at(-500), To: at(finish + 300)}}}})
		for _, h := range s.Hosts {
			s.Installs = append(s.Installs, record.Install{At: at(-400).UnixNano(), Endpoint: h.Addr, VNI: uint32(i), Host: s.addr(v.Host), Sequence: 1})
		}
	}

	s.Steps = []record.Step{{Start: at(990), End: at(2100), Outcome: scenario.Committed}}
	s.ledger(995, "r0h0", 1, fleet.Open)
	s.pass(1000, trace.Copying)
	s.pass(2000, trace.Paused)
	s.pass(2002, trace.Transferred).Digest = 42
	s.releases(2003)
	s.pass(2004, trace.Committed).Sequence = 2

	s.pass(2005, trace.Resumed)
	s.ledger(2008, "r1h0", 2, fleet.Settled)
	s.pass(2090, trace.Checked).Digest = 42
	s.pass(2100, trace.Ended).Report = &trace.Report{Outcome: trace.Moved, Sequence: 2, Digest: 42}
	s.runs("r0h0", -500, 2000)
	s.runs("r1h0", 2005, finish+300)
	s.converge(2015)
	return s
}

func (s *story) addr(host string) netip.Addr {
	return s.Hosts[slices.IndexFunc(s.Hosts, func(h fleet.Host) bool { return h.Name == host })].Addr
}

var theMove = fleet.Move{ID: "m", From: "r0h0", To: "r1h0"}

func (s *story) pass(ms int, phase trace.Phase) *trace.Event {
	s.Trace = append(s.Trace, trace.Event{At: at(ms), VM: "db-0", Move: theMove, Phase: phase})
	return &s.Trace[len(s.Trace)-1]
}

func (s *story) report() *trace.Report { return s.Trace[len(s.Trace)-1].Report }

// releases has db-0's keeper release it.
func (s *story) releases(ms int) {
	s.Releases = append(s.Releases, witness.Release{VM: "db-0", At: at(ms)})
}

// omit takes phases out of the move.
func (s *story) omit(phases ...trace.Phase) {
	s.Trace = slices.DeleteFunc(s.Trace, func(e trace.Event) bool { return slices.Contains(phases, e.Phase) })
}

func (s *story) ledger(ms int, host string, sequence uint32, state fleet.MoveState) {
	v := s.VMs[0]
	v.Host, v.Sequence, v.Move = host, sequence, theMove
	v.Move.State = state
	s.Ledger = append(s.Ledger, record.Change{At: at(ms), VM: v})
}

// runs says when db-0's copy on a host ran: from, to, from, to. Its gate ends
// every run that ends before the story does.
func (s *story) runs(host string, times ...int) *record.Witness {
	s.Witnesses = slices.DeleteFunc(s.Witnesses, func(w record.Witness) bool { return w.VM == "db-0" && w.Host == host })
	w := record.Witness{Host: host, Copy: witness.Copy{VM: "db-0", File: "db-0 on " + host}}
	for run := range slices.Chunk(times, 2) {
		w.Runs = append(w.Runs, witness.Run{From: at(run[0]), To: at(run[1]), Paused: run[1] < s.finish})
	}
	s.Witnesses = append(s.Witnesses, w)
	return &s.Witnesses[len(s.Witnesses)-1]
}

func (s *story) dies(host string, from, to int) { s.runs(host, from, to).Runs[0].Paused = false }

// diesWithHost is dies, for a copy that the lab found alive as it cut the power.
func (s *story) diesWithHost(host string, from, to, cut int) {
	s.dies(host, from, to)
	s.Blackouts = append(s.Blackouts, record.Blackout{Node: host, At: at(cut), Killed: []string{"db-0 on " + host}})
}

// converge says when the endpoints, or all of them, take the new route.
func (s *story) converge(ms int, endpoints ...string) {
	for _, h := range s.Hosts {
		if endpoints == nil || slices.Contains(endpoints, h.Name) {
			s.Installs = slices.DeleteFunc(s.Installs, func(in record.Install) bool { return in.Endpoint == h.Addr && in.Sequence == 2 })
			if ms != forGood {
				s.install(ms, h.Name, "r1h0", 2)
			}
		}
	}
}

func (s *story) install(ms int, endpoint, host string, sequence uint32) {
	s.Installs = append(s.Installs, record.Install{At: at(ms).UnixNano(), Endpoint: s.addr(endpoint), Host: s.addr(host), Sequence: sequence})
}

func (s *story) carry(host string, ms int, total fleet.Bytes) {
	s.Links = append(s.Links, record.Link{Name: host, Out: true, Rate: 10 * fleet.Gbit, Burst: fleet.MiB, Bytes: total, Before: at(ms), After: at(ms)})
}

// stopAfter takes away all that the move did after an instant.
func (s *story) stopAfter(ms int) {
	s.Trace = slices.DeleteFunc(s.Trace, func(e trace.Event) bool { return e.At.After(at(ms)) })
	s.Ledger = slices.DeleteFunc(s.Ledger, func(c record.Change) bool { return c.At.After(at(ms)) })
	s.Releases = slices.DeleteFunc(s.Releases, func(r witness.Release) bool { return r.At.After(at(ms)) })
	s.runs("r1h0")
	s.converge(forGood)
	s.Steps[0].Outcome, s.Scenario.Steps[0].Expect = scenario.Failed, []scenario.Outcome{scenario.Any}
}

// abort has the source resume the VM after its last page was sent.
func (s *story) abort(ms int) {
	s.stopAfter(2002)
	s.ledger(ms, "r0h0", 1, fleet.Aborted)
	s.pass(ms, trace.Ended).Report = &trace.Report{Outcome: trace.Aborted, Sequence: 1}
	s.runs("r0h0", -500, 2000, ms, s.finish+300)
}

// lastUntil makes the story longer.
func (s *story) lastUntil(ms int) {
	for _, w := range s.Witnesses {
		if last := &w.Runs[len(w.Runs)-1]; !last.Paused {
			last.To = at(ms + 300)
		}
	}
	s.finish, s.Span.End = ms, at(ms)
}

// recovered adds a recover step for db-0, which is said to be done.
func (s *story) recovered(ms int) {
	s.Scenario.Steps = append(s.Scenario.Steps, scenario.Step{Verb: scenario.Recover, Subject: "db-0", Expect: []scenario.Outcome{scenario.Done}})
	s.Steps = append(s.Steps, record.Step{Index: len(s.Steps), Start: at(ms), End: at(ms + 100), Outcome: scenario.Done})
}

func (s *story) forgetsRoutes(endpoint string) { s.forgetting = append(s.forgetting, endpoint) }

// refillTables has each endpoint that reboots learn again the routes that it had.
func (s *story) refillTables() {
	for _, f := range s.Faults {
		if !s.Scenario.Faults[f.Index].Do.CutsPower() || f.End.IsZero() {
			continue
		}
		for _, h := range s.Hosts {
			if !slices.Contains(f.Nodes, h.Name) || slices.Contains(s.forgetting, h.Name) {
				continue
			}
			newest := map[uint32]record.Install{}
			for _, in := range s.Installs {
				if in.Endpoint == h.Addr {
					newest[in.VNI] = in
				}
			}
			for _, in := range newest {
				in.At = max(in.At, f.End.UnixNano())
				s.Installs = append(s.Installs, in)
			}
		}
	}
}

func (s *story) holds(host string, copies ...record.Copy) {
	s.Statuses = append(s.Statuses, record.Status{At: at(s.finish + 10), Host: host, Copies: copies})
}

// fault takes one such as "cut r0h0 from s0 s1 at paused".
func (s *story) fault(from, to int, what string) {
	what, phase, landed := strings.Cut(what, " at ")
	what, others, _ := strings.Cut(what, " from ")
	words := strings.Fields(what)
	fired := record.Fault{Index: len(s.Scenario.Faults), Nodes: words[1:], From: strings.Fields(others), Start: at(from)}
	if to != forGood {
		fired.End = at(to)
	}
	if landed {
		fired.Move = theMove.ID
	}
	s.Faults = append(s.Faults, fired)
	s.Scenario.Faults = append(s.Scenario.Faults, scenario.Fault{Do: scenario.FaultKind(words[0]), Target: scenario.Target(words[1]), When: scenario.When{Phase: trace.Phase(phase)}})
}

// drop loses the requests to db-0 from some clients' hosts, or from all.
func (s *story) drop(from, to int, clients ...string) {
	s.lose = func(client string, ms int) bool {
		return from <= ms && ms < to && (clients == nil || slices.Contains(clients, client))
	}
}

// answeredAt is when db-0 gets to a request, if it does.
func (s *story) answeredAt(sent time.Time) (when time.Time) {
	for _, w := range s.Witnesses {
		for _, r := range w.Runs {
			if w.VM == "db-0" && r.To.After(sent) && (when.IsZero() || r.From.Before(when)) {
				when = r.From
			}
		}
	}
	if !when.IsZero() && when.Before(sent) {
		return sent
	}
	return when
}

func (s *story) judge(options Options) *Report {
	s.refillTables()
	s.Clients = []record.History{
		{Client: record.Client{Host: "probe", Prober: true, VMs: []string{"db-0", "web-0", "control"}}, Whole: true, Repeats: s.repeats},
		{Client: record.Client{Host: "r2h0", VMs: []string{"db-0"}}, Whole: true},
	}
	state := record.Reply{Stalled: s.stalled}
	for ms := -10; ms < s.finish+10; ms++ {
		sent := at(ms).UnixNano()
		state.Value = s.counter(ms, state.Value)
		state.Done, state.Due = state.Done+s.writing(ms), state.Due+s.due(ms)
		for i := range s.Clients {
			c, request := &s.Clients[i], record.Request{Write: true, Sent: sent}
			if when := s.answeredAt(at(ms)); !when.IsZero() && !s.lose(c.Host, ms) {
				state.Value++
				state.At = when.UnixNano() + 1000
				if s.behind != nil {
					state.At += int64(s.behind(ms))
				}
				request.Reply = state
			}
			c.Requests = append(c.Requests, request)
			for vm := 1; vm < len(c.VMs); vm++ {
				c.Requests = append(c.Requests, record.Request{VM: uint32(vm), Sent: sent, Reply: record.Reply{At: sent + 1000}})
			}
		}
	}
	return Judge(&s.Run, options)
}

// findings is all in a report that is not as it should be, such as
// "loss excused, expect broken".
func findings(r *Report) string {
	var found []string
	for _, promise := range promises {
		if r.Promises[promise] != Held {
			found = append(found, fmt.Sprint(promise, " ", r.Promises[promise]))
		}
	}
	for _, check := range []Check{Expect, Limits, Faults, Placement, Links, Leaks} {
		if r.failed[check] > 0 {
			found = append(found, fmt.Sprint(check, " broken"))
		}
	}
	return strings.Join(found, ", ")
}

type storyCase struct {
	name, want string
	change     func(*story)
}

func judgeStories(t *testing.T, cases []storyCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t)
			test.change(s)
			r := s.judge(Options{})
			passes := !strings.Contains(test.want, "broken") && !strings.Contains(test.want, "unchecked")
			if got := findings(r); got != test.want || r.Passed() != passes {
				t.Errorf("found %q, want %q\n%s", got, test.want, r.Table())
			}
		})
	}
}

// compared has the lab compare both memories of the story's move.
func (s *story) compared(ms, different int) {
	s.ComparesMemory = true
	s.Comparisons = append(s.Comparisons, record.Comparison{At: at(ms), Move: s.Trace[0].Move.ID, Different: different})
}
