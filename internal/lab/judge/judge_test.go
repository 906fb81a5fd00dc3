package judge

import (
	"encoding/json"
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

func TestSafety(t *testing.T) {
	judgeStories(t, []storyCase{
		{"a clean move", "", func(*story) {}},
		{"a clean abort", "", func(s *story) { s.abort(2020) }},
		{"the destination resumes before the source stops", "one_copy broken", func(s *story) { s.runs("r0h0", -500, 2006) }},
		{"an overlap within the clocks' error", "", func(s *story) { s.runs("r0h0", -500, 2006).ClockError = 2 * time.Millisecond }},
		{"clocks too far apart to tell", "one_copy unchecked, convergence broken", func(s *story) { s.ClockError = time.Second }},
		{"the old copy runs again after the new", "one_copy broken, never_lost broken, convergence broken", func(s *story) {
			s.runs("r1h0", 2005, 3000)
			s.runs("r0h0", -500, 2000, 3001, finish+300)
		}},
		{"no witness on the destination", "one_copy unchecked, never_lost unchecked, loss broken, silence broken", func(s *story) { s.runs("r1h0") }},
		{"the lab finds both memories the same", "", func(s *story) { s.compared(2090, 0) }},
		{"the digests agree, and the bytes do not", "identical_memory broken", func(s *story) { s.compared(2090, 1) }},
		{"the lab has compared only an earlier pause", "identical_memory unchecked", func(s *story) { s.compared(1500, 1) }},
		{"a dirty page is missed", "identical_memory broken", func(s *story) { s.Trace[5].Digest = 43 }},
		{"a page is damaged on the way", "identical_memory broken", func(s *story) { s.report().Digest = 43 }},
		{"the whole-memory check is left out", "identical_memory unchecked", func(s *story) { s.omit(trace.Checked) }},
		{"which a store that is gone for good does not excuse", "identical_memory unchecked", func(s *story) {
			s.fault(2006, forGood, "crash s0 s1 s2")
			s.omit(trace.Checked, trace.Ended)
		}},
		{"a confirmed write is undone", "identical_memory broken", func(s *story) { s.counter = shiftAt(2000, -1) }},
		{"a write is repeated", "identical_memory broken", func(s *story) { s.counter = shiftAt(2000, 1) }},
		{"the VM dies for no reason", "never_lost broken, loss broken, silence broken", func(s *story) { s.dies("r1h0", 2005, 4000) }},
		{"the ledger names the wrong host", "never_lost broken", func(s *story) { s.ledger(2500, "r0h0", 3, fleet.Settled) }},
		{"an older route replaces a newer", "sequence_order broken, convergence broken", func(s *story) { s.install(2500, "r2h0", "r0h0", 1) }},
		{"an older route fills a table that lost power", "", func(s *story) {
			s.fault(3000, 3500, "crash r0h1")
			s.install(3600, "r0h1", "r0h0", 1)
			s.install(3700, "r0h1", "r1h0", 2)
		}},
		{"a claim that the lab never saw reaches a table after the next move", "", func(s *story) {
			s.Ledger, s.Trace[3].Sequence, s.report().Sequence = nil, 1002, 1002
			s.ledger(2008, "r1h0", 1002, fleet.Settled)
			s.converge(forGood)
			for _, h := range s.Hosts {
				s.install(2010, h.Name, "r0h0", 1001)
				s.install(2015, h.Name, "r1h0", 1002)
			}
		}},
		{"a route is advertised before the last page", "sequence_order broken", func(s *story) { s.converge(2001) }},
		{"a route is advertised for a move that aborts", "sequence_order broken, convergence broken", func(s *story) {
			s.abort(2020)
			s.converge(2010)
		}},
		{"one sequence names two hosts", "sequence_order broken", func(s *story) {
			s.ledger(2500, "r0h0", 2, fleet.Settled)
			s.ledger(2501, "r1h0", 2, fleet.Settled)
		}},
		{"an endpoint's table is not recorded", "sequence_order unchecked, convergence unchecked", func(s *story) {
			s.Hosts = append(s.Hosts, fleet.Host{Name: "e0"})
		}},
	})
}

func shiftAt(when, by int) func(int, uint64) uint64 {
	return func(ms int, value uint64) uint64 {
		if ms == when {
			return value + uint64(by)
		}
		return value
	}
}

func slowFor(from, to int, pages uint64) func(int) uint64 {
	return func(ms int) uint64 {
		if from <= ms && ms < to {
			return pages
		}
		return 100
	}
}

func TestMeasures(t *testing.T) {
	judgeStories(t, []storyCase{
		{"a pause just inside the policy", "", func(s *story) { s.runs("r1h0", 2049, finish+300) }},
		{"a pause just outside it", "silence broken", func(s *story) { s.runs("r1h0", 2050, finish+300) }},
		{"an attempt that aborts counts", "silence broken", func(s *story) { s.abort(2060) }},
		{"so does a stall long after the move", "silence broken", func(s *story) { s.runs("r1h0", 2005, 6000, 6060, finish+300) }},
		{"a move loses 49ms of one client's traffic", "", func(s *story) { s.drop(2000, 2049, "r2h0") }},
		{"a move loses 110ms of half its traffic", "loss broken", func(s *story) { s.drop(2000, 2110, "r2h0") }},
		{"or 8ms on an old route, to a source that cannot redirect", "", func(s *story) {
			s.fault(2005, 3000, "cut r0h0 from r1h0 at resumed")
			s.drop(2006, 2014)
		}},
		{"one request is lost outside any move", "loss broken", func(s *story) { s.drop(5000, 5001, "r2h0") }},
		{"an endpoint takes 500ms", "", func(s *story) { s.converge(2505, "r2h1") }},
		{"an endpoint takes 501ms", "convergence broken", func(s *story) { s.converge(2506, "r2h1") }},
		{"an endpoint never hears", "convergence broken", func(s *story) { s.converge(forGood, "r2h1") }},
		{"an endpoint forgets the VM", "convergence broken", func(s *story) {
			s.Installs = append(s.Installs, record.Install{At: at(4000).UnixNano(), Endpoint: s.addr("r2h1"), Sequence: 2})
		}},
		{"500ms by clocks that may be 1ms apart", "convergence broken", func(s *story) { s.converge(2505, "r2h1"); s.ClockError = time.Millisecond }},
		{"the VM is slowed to its policy", "", func(s *story) { s.writing = slowFor(500, 2000, 46) }},
		{"and past it", "slowdown broken", func(s *story) { s.writing = slowFor(500, 2000, 44) }},
		{"a deep dip that is brief", "", func(s *story) { s.writing = slowFor(1500, 2000, 0) }},
		{"any stall at all, where none is allowed", "slowdown broken", func(s *story) { s.VMs[0].Policy.MaxSlowdown, s.stalled = 0, 1 }},
		{"the step runs over", "deadline broken", func(s *story) { s.Steps[0].End = at(6000) }},
		{"silence_p99", "limits broken", func(s *story) { s.Scenario.Limits.SilenceP99 = 5 * time.Millisecond }},
		{"convergence_max", "limits broken", func(s *story) { s.Scenario.Limits.ConvergenceMax = 9 * time.Millisecond }},
		{"wire_ratio", "limits broken", func(s *story) { s.Scenario.Limits.WireRatio = 1.25 }},
	})
}

func TestSteps(t *testing.T) {
	answer := func(s *story, o scenario.Outcome) {
		s.Steps[0].Outcome, s.Scenario.Steps[0].Expect = o, []scenario.Outcome{o}
	}
	judgeStories(t, []storyCase{
		{"the file expects otherwise", "expect broken", func(s *story) { s.Scenario.Steps[0].Expect = []scenario.Outcome{scenario.Refused} }},
		{"a step is not played", "expect broken", func(s *story) { s.Steps = nil }},
		{"refused, and yet it moved", "expect broken", func(s *story) { answer(s, scenario.Refused) }},
		{"aborted, and yet it moved", "expect broken", func(s *story) { answer(s, scenario.Aborted) }},
		{"committed, and yet it stayed", "expect broken", func(s *story) { s.abort(2020); answer(s, scenario.Committed) }},
		{"committed, to another host than was named", "expect broken", func(s *story) { s.Scenario.Steps[0].To = "r2h0" }},
		{"drained, with a VM left", "expect broken", func(s *story) {
			s.Scenario.Steps[0].Verb, s.Scenario.Steps[0].Subject = scenario.Drain, "r1h1"
			answer(s, scenario.Drained)
		}},
		{"a copy is left behind", "leaks broken", func(s *story) { s.Leaks = []string{"r0h0 still holds a copy"} }},
		{"a fault never fires", "faults broken", func(s *story) { s.Scenario.Faults = make([]scenario.Fault, 1) }},
		{"the destination is filled exactly", "", func(s *story) { s.Scenario.Fleet.HostMemory = fleet.GiB }},
		{"the destination is overfilled", "placement broken", func(s *story) { s.Scenario.Fleet.HostMemory = fleet.GiB - 1 }},
		{"a link runs at its rate", "", func(s *story) { s.carry("r0h0", 1000, 0); s.carry("r0h0", 2000, 1250e6+fleet.MiB) }},
		{"a link is shaped only later", "", func(s *story) { s.Links[0].Rate = 0; s.carry("r0h0", 1000, 5000e6) }},
		{"the storage's link runs over", "links broken", func(s *story) { s.carry(record.StorageLink, 1000, 0); s.carry(record.StorageLink, 2000, 1252e6) }},
		{"a link runs over", "links broken", func(s *story) { s.carry("r0h0", 1000, 0); s.carry("r0h0", 2000, 1252e6) }},
		{"a link runs over by less than its burst each time", "links broken", func(s *story) {
			for i := range 10 {
				s.carry("r0h0", 1000+100*i, fleet.Bytes(i)*125.5e6)
			}
		}},
	})
}

func TestSpread(t *testing.T) {
	tests := []struct {
		otherAt  string // db-0 moves to r1h0
		racks    bool
		failures int
	}{{"r1h0", false, 1}, {"r1h1", false, 0}, {"r1h1", true, 1}, {"r2h0", true, 0}}
	for _, test := range tests {
		s := newStory(t)
		s.VMs[0].Policy.Spread = !test.racks
		s.VMs[0].Policy.SpreadRacks = test.racks
		s.Witnesses[0].Host, s.VMs[1].Host, s.VMs[1].Group, s.VMs[1].Memory = test.otherAt, test.otherAt, "db", 0
		if r := s.judge(Options{}); r.failed[Placement] != test.failures {
			t.Errorf("%+v: the placement was misjudged\n%s", test, r.Table())
		}
	}
}

func TestExcuses(t *testing.T) {
	inDoubt := record.Copy{VM: "db-0", Gate: fleet.Released, InDoubt: true}
	judgeStories(t, []storyCase{
		{"its host is cut off", "loss excused, silence excused", func(s *story) { s.fault(4000, 5000, "cut r1h0"); s.drop(4000, 5000) }},
		{"and it stays silent after the cut", "loss broken, silence broken", func(s *story) { s.fault(4000, 5000, "cut r1h0"); s.drop(4000, 5100) }},
		{"a request was on its way as the cut came", "loss excused, silence excused", func(s *story) { s.fault(4000, 5000, "cut r1h0"); s.drop(3960, 5000) }},
		{"a client had long been unanswered before its cut", "loss broken", func(s *story) { s.fault(4000, 5000, "cut r2h0"); s.drop(3200, 5000, "r2h0") }},
		{"its host is cut off from the store alone", "loss broken, silence broken", func(s *story) { s.fault(4000, 5000, "cut r1h0 from s0 s1 s2"); s.drop(4000, 5000) }},
		{"its old host is cut off", "loss broken, silence broken", func(s *story) { s.fault(4000, 5000, "cut r0h0"); s.drop(4000, 5000) }},
		{"its host's service is killed", "loss broken, silence broken", func(s *story) { s.fault(4000, 5000, "kill r1h0"); s.drop(4000, 5000) }},
		{"its host is frozen with its VMs", "loss excused, silence excused, slowdown excused", func(s *story) {
			s.fault(4000, 5000, "freeze-all r1h0")
			s.drop(4000, 5000)
			s.writing = slowFor(4000, 5000, 0)
		}},
		{"the client's host is down", "loss excused", func(s *story) { s.fault(4000, 5000, "crash r2h0"); s.drop(4000, 5500, "r2h0") }},
		{"and its client is never plugged back in", "loss broken", func(s *story) { s.fault(4000, 5000, "crash r2h0"); s.drop(4000, finish+10, "r2h0") }},
		{"which excuses no other client", "loss broken, silence broken", func(s *story) { s.fault(4000, 5000, "crash r2h0"); s.drop(4000, 5000) }},

		{"a paused source reaches nobody", "silence excused", func(s *story) { s.fault(2002, 3000, "cut r0h0 from r1h0 s0 s1 at transferred"); s.abort(3200) }},
		{"a paused source still reaches the store", "silence broken", func(s *story) { s.fault(2002, 3000, "cut r0h0 from r1h0 s0 at transferred"); s.abort(3000) }},
		{"a paused source still reaches the destination", "silence broken", func(s *story) { s.fault(2002, 3000, "kill s0 s1 s2 at transferred"); s.abort(3000) }},
		{"the destination dies before the commit", "silence broken", func(s *story) { s.fault(2002, 3000, "crash r1h0 at transferred"); s.abort(2060) }},
		{"the destination's service dies at the commit", "silence excused", func(s *story) {
			s.fault(2004, 3000, "kill r1h0 at committed")
			s.runs("r1h0", 3100, finish+300)
			s.converge(3110)
		}},
		{"the destination's service dies after the resume", "silence broken", func(s *story) { s.fault(2005, 3000, "kill r1h0 at resumed"); s.drop(2005, 2060, "probe") }},
		{"the source's service dies after letting go", "loss excused, silence excused", func(s *story) { s.fault(2004, 3000, "kill r0h0 at committed"); s.drop(2000, 2070) }},
		{"the source's service freezes before it", "silence broken", func(s *story) { s.fault(2000, 3000, "freeze r0h0 at paused"); s.abort(2060) }},

		{"an endpoint's service is frozen", "convergence excused", func(s *story) { s.fault(1500, 3000, "freeze r2h1"); s.converge(3400, "r2h1") }},
		{"and it is slow to catch up", "convergence broken", func(s *story) { s.fault(1500, 3000, "freeze r2h1"); s.converge(3600, "r2h1") }},
		{"as it is after a cut", "convergence broken", func(s *story) { s.fault(1500, 3000, "cut r2h1"); s.converge(3600, "r2h1") }},
		{"or a restart", "convergence broken", func(s *story) { s.fault(1500, 3000, "kill r2h1"); s.converge(3600, "r2h1") }},
		{"or a restart of the reflectors", "convergence broken", func(s *story) { s.fault(1500, 3000, "kill ra rb"); s.converge(4000, "r2h1") }},
		{"which it may never hear from", "convergence broken", func(s *story) { s.fault(1500, 3000, "kill ra rb"); s.converge(forGood, "r2h1") }},
		{"a lag breaks no session", "convergence broken", func(s *story) { s.fault(1500, 3000, "lag ra rb"); s.converge(3600) }},
		{"which excuses no other endpoint", "convergence broken", func(s *story) { s.fault(1500, 3000, "freeze r2h1"); s.converge(3000, "r0h1") }},
		{"an endpoint is cut off for good", "convergence excused", func(s *story) { s.fault(1500, forGood, "cut r0h1"); s.converge(forGood, "r0h1") }},
		{"an endpoint is cut off from one reflector", "convergence broken", func(s *story) { s.fault(1500, 3000, "cut r0h1 from ra"); s.converge(3000, "r0h1") }},
		{"the new host reaches no reflector", "convergence excused", func(s *story) { s.fault(1500, 3000, "cut r1h0 from ra rb"); s.converge(3100) }},
		{"one reflector is lost", "convergence broken", func(s *story) { s.fault(1500, 3000, "crash ra"); s.converge(3000) }},
		{"one is lost and the other lags", "convergence excused", func(s *story) { s.fault(1500, 3000, "crash ra"); s.fault(1800, 4000, "lag rb"); s.converge(3100) }},

		{"a VM is moved to a host that is back, but not yet healthy", "loss broken, silence broken", func(s *story) {
			s.fault(100, 4000, "crash r1h0")
			s.Faults[0].Undone = at(500)
			s.drop(2000, 3000)
		}},
		{"the source loses power in mid-copy", "never_lost excused, loss excused, silence excused", func(s *story) {
			s.fault(1001, 3000, "crash r0h0 at copying")
			s.stopAfter(1001)
			s.diesWithHost("r0h0", -500, 1001, 1002)
		}},
		{"the source loses power after the commit", "", func(s *story) { s.fault(2004, 3000, "crash r0h0 at committed"); s.omit(trace.Checked, trace.Ended) }},
		{"the new host loses power once the move has settled", "never_lost excused, loss excused, silence excused", func(s *story) {
			s.fault(4000, 5000, "crash r1h0")
			s.diesWithHost("r1h0", 2005, 4000, 4001)
		}},
		{"which does not excuse a VM that had just died by itself", "never_lost broken, loss excused, silence broken", func(s *story) {
			s.fault(4000, 5000, "crash r1h0")
			s.dies("r1h0", 2005, 3990)
		}},
		{"one that had stalled was late, and not lost", "never_lost excused, loss broken, silence broken", func(s *story) {
			s.fault(4000, 5000, "crash r1h0")
			s.diesWithHost("r1h0", 2005, 3500, 4001)
		}},
		{"a gate opens while the lab is slow to cut the power", "never_lost excused, loss excused, silence excused", func(s *story) {
			s.fault(2001, 4000, "crash r0h0 at paused")
			s.stopAfter(2000)
			s.diesWithHost("r0h0", 3000, 3001, 3002)
			w := &s.Witnesses[len(s.Witnesses)-1]
			w.Runs = slices.Insert(w.Runs, 0, witness.Run{From: at(-500), To: at(2000), Paused: true})
		}},
		{"before that, the source holds the VM in doubt", "loss excused, silence excused", func(s *story) {
			s.fault(2004, 3000, "crash r1h0 at committed")
			s.stopAfter(2004)
			s.holds("r0h0", inDoubt)
		}},
		{"likewise if the gate opened as the power was going", "convergence excused, loss excused, silence excused", func(s *story) {
			s.fault(2004, 3000, "crash r1h0")
			s.stopAfter(2004)
			s.dies("r1h0", 2005, 2015)
			s.holds("r0h0", inDoubt)
		}},
		{"or has deleted its copy", "never_lost broken, loss excused, silence broken", func(s *story) {
			s.fault(2004, 3000, "crash r1h0 at committed")
			s.stopAfter(2004)
			s.holds("r0h0")
		}},
		{"or takes it back unasked, after it has run", "one_copy broken, convergence broken, loss excused", func(s *story) {
			s.fault(2006, 3000, "crash r1h0 at advertised")
			s.dies("r1h0", 2005, 2006)
			s.runs("r0h0", -500, 2000, 2030, finish+300)
			s.drop(2006, 2008)
			s.ledger(2030, "r0h0", 3, fleet.Aborted)
		}},
		{"a VM is on a host that the operator turns off", "never_lost broken, loss broken, silence broken", func(s *story) {
			s.Scenario.Steps = append(s.Scenario.Steps, scenario.Step{Verb: scenario.PowerOff, Subject: "r1h0", Expect: []scenario.Outcome{scenario.Done}})
			s.Steps = append(s.Steps, record.Step{Index: 1, Start: at(4000), PoweredOff: at(4000), End: at(4100), Outcome: scenario.Done})
			s.dies("r1h0", 2005, 4050)
		}},
	})
}

func TestAnExcuseNamesItsFaultAndRecovery(t *testing.T) {
	s := newStory(t)
	s.fault(4000, 5000, "cut r1h0")
	s.Faults[0].Undone = at(4900)
	s.drop(4000, 5010)
	want := "excused silence of db-0: the VM's host was down, frozen or cut off (cut r1h0, at 4.000s); recovered 110ms after the fault ended"
	if table := s.judge(Options{}).Table(); !strings.Contains(table, want) {
		t.Errorf("no %q in\n%s", want, table)
	}
}

func TestSafetyOnlyWaivesMillisecondsAndNothingElse(t *testing.T) {
	s := newStory(t)
	s.runs("r1h0", 2070, finish+300)
	s.converge(3000)
	if r := s.judge(Options{SafetyOnly: true}); !r.Passed() || findings(r) != "convergence broken, silence broken" {
		t.Errorf("a slow run should pass, and say that it was slow\n%s", r.Table())
	}
	s.converge(forGood, "r2h1")
	if r := s.judge(Options{SafetyOnly: true}); r.Passed() {
		t.Errorf("an endpoint that never hears is not noise\n%s", r.Table())
	}
}

func TestAPowerCutDoesNotHideAVMThatHadHung(t *testing.T) {
	s := newStory(t)
	s.fault(5000, 6000, "crash r1h0")
	s.diesWithHost("r1h0", 2005, 3900, 5001)
	if r := s.judge(Options{SafetyOnly: true}); r.Passed() {
		t.Errorf("over a second of requests went unanswered before the cut\n%s", r.Table())
	}
}

func TestNothingExcusesAnOldRouteToADeadHost(t *testing.T) {
	s := newStory(t)
	s.fault(1500, 5000, "kill ra rb")
	s.converge(5100)
	s.fault(4000, 4500, "cut r0h0")
	s.drop(4000, 4500, "r2h0")
	if r := s.judge(Options{}); r.Passed() || !strings.Contains(r.Table(), "500 requests from r2h0 to db-0 followed an old route") {
		t.Errorf("the loss should fail the run, and be explained\n%s", r.Table())
	}
	if r := s.judge(Options{SafetyOnly: true}); !r.Passed() {
		t.Errorf("it is no matter of safety\n%s", r.Table())
	}
}

func TestWireBound(t *testing.T) {
	const gib = 1.073741824 * 8 // seconds at 1Gbit
	tests := []struct {
		name, fleet, step string
		want              float64
	}{
		{"a host's own link", "", "drain: r0h0", 2 * gib / 10},
		{"hosts drain side by side", "", "drain: r0", 2 * gib / 10},
		{"unless the uplink is thinner", ", rack_uplink: 5Gbit", "drain: r0", 4 * gib / 5},
		{"which a host's VMs can avoid", ", rack_uplink: 5Gbit", "drain: r0h0", 2 * gib / 10},
		{"a pod's uplink", ", modelled: true, racks_per_pod: 2, pod_uplink: 1Gbit", "drain: [r0, r1]", 4 * gib},
		{"which a rack's VMs can avoid", ", modelled: true, racks_per_pod: 2, pod_uplink: 1Gbit", "drain: r0", 2 * gib / 10},
		{"one destination's link", "", "move: db, to: r1h0", 4 * gib / 10},
		{"a VM that is there already", "", "move: db, to: r0h1", 2 * gib / 10},
	}
	for _, test := range tests {
		file, err := scenario.Parse([]byte("name: w\nfleet: {racks: 3, hosts_per_rack: 2, host_memory: 16GiB" + test.fleet + "}\n" +
			"vms: [{group: db, count: 4, at: [r0], memory: 2GiB, fill: {zero: 0.5}}]\nsteps: [{" + test.step + "}]"))
		if err != nil {
			t.Fatal(err)
		}
		checker := &checker{Run: &record.Run{Setup: record.Setup{Scenario: file}}}
		for _, v := range file.VMs() {
			spec := fleet.Spec{Name: v.Name, Memory: v.Group.Memory, Workload: fleet.Workload{Fill: v.Group.Fill}}
			checker.vms = append(checker.vms, &vm{VM: fleet.VM{Spec: spec, Host: v.Host}, runs: []run{{span: span{0, never}, copy: &record.Witness{Host: v.Host}}}})
		}
		got := checker.wireBound(checker.gatherStep(file.Steps[0], record.Step{Start: at(0), End: at(1)})).Seconds()
		if got < test.want*0.999 || got > test.want*1.001 {
			t.Errorf("%s: %.3fs, want %.3fs", test.name, got, test.want)
		}
	}
}

func TestTheReportKeepsItsInterface(t *testing.T) {
	s := newStory(t)
	s.carry("r0h0", 990, 5)
	s.carry("r0h0", 2100, 1005)
	s.carry("r0h0", 3000, 2000)
	text, err := json.Marshal(s.judge(Options{}))
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`"verdict":"pass"`, `"seed":7,"endpoints":7,"routes":0`, `"one_copy":"held"`,
		`"outcome":"committed","seconds":1.11,"estimate_seconds":0,"wire_bound_seconds":0.858993459`, `"wire_bytes":1000`,
		`"silence_ms":{"p50":6,"p99":6,"max":6}`, `"control_silence_ms":{"p50":1,`, `"convergence_ms":{"p50":10,`, `"slowdown_max":0`,
		`"packets":{"sent":24000,"lost":0,`, `"duplicated":0,"reordered":0,"redirected":0`,
		`{"vm":"db-0","from":"r0h0","to":"r1h0","outcome":"committed","sequence":2,`, `"silence_ms":6,`,
	} {
		if !strings.Contains(string(text), want) {
			t.Errorf("no %s in %s", want, text)
		}
	}
}

func TestWindows(t *testing.T) {
	opensAt := func(ms int) func(*story) {
		return func(s *story) {
			s.Scenario.Steps[0].In = at(ms).Sub(s.Steps[0].Start)
			s.Scenario.Steps[0].Deadline = 500 * time.Millisecond
			s.Steps[0].Opens = at(ms)
		}
	}
	judgeStories(t, []storyCase{
		{"the VM is copied before the window, and paused in it", "", opensAt(1900)},
		{"the VM is paused before the window", "deadline broken", opensAt(2001)},
		{"the VM is paused after the window", "deadline broken", opensAt(1400)},
	})
}

func TestAReturnMayNotForgetAVM(t *testing.T) {
	s := newStory(t)
	s.Scenario.Steps = []scenario.Step{
		{Verb: scenario.Drain, Subject: "r0", Deadline: time.Minute, Expect: []scenario.Outcome{scenario.Any}},
		{Verb: scenario.Undrain, Return: true, Subject: "r0", Deadline: time.Minute, Expect: []scenario.Outcome{scenario.Any}},
	}
	s.Steps[0].Outcome = scenario.Drained
	s.Steps = append(s.Steps, record.Step{Index: 1, Start: at(3000), End: at(3100), Outcome: scenario.Committed})
	if r := s.judge(Options{}); r.failed[Expect] != 1 {
		t.Errorf("a VM was left away from home unnoticed\n%s", r.Table())
	}
}

func TestTwoVMsOfASpreadGroupMayNotBePausedAtOnce(t *testing.T) {
	for pausedAt, failures := range map[int]int{2003: 1, 2010: 0} {
		s := newStory(t)
		s.VMs[0].Policy.Spread = true
		s.VMs[1].Group = "db"
		other := fleet.Move{ID: "other", From: "r1h1", To: "r2h0"}
		s.Trace = append(s.Trace, trace.Event{At: at(pausedAt), VM: "web-0", Move: other, Phase: trace.Paused})
		if r := s.judge(Options{}); r.failed[Placement] != failures {
			t.Errorf("a pause at %dms was misjudged\n%s", pausedAt, r.Table())
		}
	}
}

func TestAPreparedMovesSilenceLeavesOutItsWait(t *testing.T) {
	s := newStory(t)
	s.pass(1100, trace.Prepared)
	s.pass(1900, trace.CatchingUp)
	s.drop(1500, 1530)
	if r := s.judge(Options{}); time.Duration(r.Silence.Max) > 10*time.Millisecond {
		t.Errorf("the move's silence is %s", r.Silence.Max)
	}
}

func TestAWaitThatNeverEndsHidesNoPause(t *testing.T) {
	s := newStory(t)
	want := s.judge(Options{}).Silence.Max
	s.pass(1100, trace.Prepared)
	if got := s.judge(Options{}).Silence.Max; got != want {
		t.Errorf("the move's silence is %s, want %s", got, want)
	}
}
