package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// The stories in this file are of broken products that the judge once passed,
// each beside the nearest story that it must still pass.

func TestTransferredIsBeforeLettingGo(t *testing.T) {
	judgeStories(t, []storyCase{
		{"the source's service dies at transferred", "silence broken", func(s *story) { s.fault(2002, 3000, "kill r0h0 at transferred"); s.abort(3000) }},
		{"or by the clock, with the last pages on their way", "silence broken", func(s *story) { s.fault(2001, 3000, "kill r0h0"); s.abort(3000) }},
		{"or after transferred, but before the release", "silence broken", func(s *story) { s.fault(2003, 3000, "kill r0h0"); s.abort(3000) }},
		{"or it freezes there, and releases the VM once it has thawed", "silence broken", func(s *story) {
			s.fault(2003, 3000, "freeze r0h0")
			s.abort(3010)
			s.releases(3001)
		}},
		{"a fault that took effect only after the release", "silence excused", func(s *story) {
			s.fault(2001, 3000, "kill r0h0")
			s.Faults[0].Struck = at(2004)
			s.abort(3000)
			s.releases(2003)
		}},
	})
}

func TestAnEarlierPauseIsJudgedLikeTheLast(t *testing.T) {
	calledOff := func(s *story) {
		last := s.Trace
		s.Trace = nil
		s.pass(1200, trace.Paused)
		s.pass(1202, trace.Transferred).Digest = 41
		s.pass(1500, trace.Checked).Digest = 41
		s.Trace = slices.Insert(last, 1, s.Trace...)
		s.runs("r0h0", -500, 1200, 1600, 2000)
	}
	judgeStories(t, []storyCase{
		{"the source's service freezes after it has let go", "silence excused", func(s *story) { calledOff(s); s.releases(1203); s.fault(1204, 1595, "freeze r0h0") }},
		{"or just before", "silence broken", func(s *story) { calledOff(s); s.fault(1203, 1595, "freeze r0h0") }},
		{"or before transferred", "silence broken", func(s *story) { calledOff(s); s.fault(1201, 1595, "freeze r0h0") }},
		{"or on the phase transferred", "silence broken", func(s *story) { calledOff(s); s.fault(1202, 1595, "freeze r0h0 at transferred") }},
		{"the destination's service freezes, and never commits", "silence broken", func(s *story) { calledOff(s); s.fault(1203, 1595, "freeze r1h0") }},
	})
}

func TestEveryExcuseEnds(t *testing.T) {
	const long = 30000
	resumesAt := func(s *story, ms int) {
		s.lastUntil(long)
		s.runs("r1h0", ms, long+300)
		s.converge(ms + 10)
	}
	abortsAt := func(s *story, ms int) {
		s.lastUntil(long)
		s.abort(ms)
	}
	judgeStories(t, []storyCase{
		{"a destination resumes the VM 20s after its restart", "silence excused", func(s *story) { s.fault(2004, 3000, "kill r1h0 at committed"); resumesAt(s, 23000) }},
		{"or after 21s", "silence broken", func(s *story) { s.fault(2004, 3000, "kill r1h0 at committed"); resumesAt(s, 24000) }},
		{"the VM waits 21s for a source that had let go", "silence broken", func(s *story) { s.fault(2004, 3000, "kill r0h0 at committed"); resumesAt(s, 24000) }},
		{"or for one that lost power, and took no VM along", "silence broken", func(s *story) { s.fault(2004, 3000, "crash r0h0 at committed"); resumesAt(s, 24000) }},
		{"a stranded source resumes it 20s after the cut", "silence excused", func(s *story) { s.fault(2002, 3000, "cut r0h0 from r1h0 s0 s1"); abortsAt(s, 23000) }},
		{"or 21s after", "silence broken", func(s *story) { s.fault(2002, 3000, "cut r0h0 from r1h0 s0 s1"); abortsAt(s, 24000) }},
		{"or 21s after it can reach the store again", "silence broken", func(s *story) {
			s.fault(1500, 3000, "kill s0 s1")
			s.fault(2002, forGood, "cut r0h0 from r1h0")
			abortsAt(s, 24000)
		}},
		{"a service calls itself unwell for 21s", "convergence broken", func(s *story) {
			s.lastUntil(long)
			s.fault(1500, 24000, "kill r2h1")
			s.Faults[0].Undone = at(3000)
			s.converge(24000, "r2h1")
		}},
		{"a VM is in doubt until the operator recovers it", "silence excused", func(s *story) {
			s.fault(2004, 3000, "crash r1h0 at committed")
			s.lastUntil(long)
			s.stopAfter(2004)
			s.recovered(25000)
			s.runs("r0h0", -500, 2000, 25010, long+300)
		}},
	})
}

func TestEveryOtherVMAnswersAtTheEnd(t *testing.T) {
	inDoubt := record.Copy{VM: "db-0", Gate: fleet.Released, InDoubt: true}
	tests := []struct {
		name   string
		passes bool
		change func(*story)
	}{
		{"it runs and is never heard again", false, func(s *story) { s.fault(2004, 3000, "kill r0h0 at committed"); s.drop(2000, finish+10) }},
		{"nothing resumes it when its source's service dies", false, func(s *story) { s.fault(2002, forGood, "kill r0h0 at transferred"); s.stopAfter(2002) }},
		{"nor when its source reaches nobody", false, func(s *story) {
			s.fault(2000, forGood, "cut r0h0 from r1h0 s0 s1 at paused")
			s.stopAfter(2000)
			s.holds("r0h0", record.Copy{VM: "db-0", Gate: fleet.Paused})
		}},
		{"its host stays cut off", false, func(s *story) { s.fault(4000, forGood, "cut r1h0"); s.drop(4000, finish+10) }},
		{"it answers once the lab has lifted that cut", true, func(s *story) { s.fault(4000, forGood, "cut r1h0"); s.drop(4000, finish-100) }},
		{"it is in doubt, for its destination's service is dead", true, func(s *story) {
			s.fault(2004, forGood, "kill r1h0 at committed")
			s.stopAfter(2004)
			s.holds("r0h0", inDoubt)
		}},
		{"it is called in doubt, though its destination is only slow", false, func(s *story) {
			s.fault(2004, forGood, "slow r1h0 at committed")
			s.stopAfter(2004)
			s.holds("r0h0", inDoubt)
		}},
		{"or is only cut off from the source, and could resume it", false, func(s *story) {
			s.fault(2004, forGood, "cut r1h0 from r0h0 at committed")
			s.stopAfter(2004)
			s.holds("r0h0", inDoubt)
		}},
		{"its destination is dead for good, and nobody says in-doubt", false, func(s *story) {
			s.fault(2004, forGood, "crash r1h0 at committed")
			s.stopAfter(2004)
			s.holds("r0h0", record.Copy{VM: "db-0", Gate: fleet.Released})
		}},
		{"it is said to be recovered, and is still in doubt", false, func(s *story) {
			s.fault(2004, 3000, "crash r1h0 at committed")
			s.stopAfter(2004)
			s.recovered(5000)
			s.holds("r0h0", inDoubt)
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t)
			test.change(s)
			if r := s.judge(Options{SafetyOnly: true}); r.Passed() != test.passes {
				t.Errorf("want passed to be %v\n%s", test.passes, r.Table())
			}
		})
	}
}

func TestAFaultHidesNoOtherFailure(t *testing.T) {
	judgeStories(t, []storyCase{
		{"a rebooted host never learns its routes", "convergence broken", func(s *story) { s.fault(3000, 3500, "crash r0h1"); s.forgetsRoutes("r0h1") }},
		{"or learns only an old one", "convergence broken", func(s *story) {
			s.fault(3000, 3500, "crash r0h1")
			s.forgetsRoutes("r0h1")
			s.install(3500, "r0h1", "r0h0", 1)
		}},
		{"which it cannot while the reflectors are down", "convergence excused", func(s *story) {
			s.fault(2500, forGood, "crash ra rb")
			s.fault(3000, 3500, "crash r0h1")
			s.forgetsRoutes("r0h1")
		}},
		{"the ledger is wrong while one reflector is down", "never_lost broken", func(s *story) {
			s.fault(1000, forGood, "crash ra")
			s.ledger(2500, "r0h0", 3, fleet.Settled)
		}},
		{"or one member of the store", "never_lost broken", func(s *story) {
			s.fault(1000, forGood, "crash s0")
			s.ledger(2500, "r0h0", 3, fleet.Settled)
		}},
		{"a store that was just put back may be", "", func(s *story) {
			s.fault(6000, 7000, "rewind s0 s1 s2")
			s.ledger(7000, "r0h0", 1, fleet.Aborted)
		}},
		{"a 5ms freeze does not excuse a second of throttling", "slowdown broken", func(s *story) {
			s.fault(4500, 4505, "freeze-all r1h0")
			s.writing = slowFor(4100, 4900, 0)
		}},
		{"a host is not down while the operator still waits to turn it off", "loss broken", func(s *story) {
			s.Scenario.Steps = append(s.Scenario.Steps, scenario.Step{Verb: scenario.PowerOff, Subject: "r2h0", Expect: []scenario.Outcome{scenario.Done}})
			s.Steps = append(s.Steps, record.Step{Index: 1, Start: at(4000), PoweredOff: at(7000), End: at(7100), Outcome: scenario.Done})
			s.drop(4000, finish+10, "r2h0")
		}},
	})
}

func TestOnlyALostCopyExcusesTheLabsOwnComparison(t *testing.T) {
	uncompared := func(from int, fault string) func(*story) {
		return func(s *story) {
			s.ComparesMemory = true
			s.fault(from, 3000, fault)
		}
	}
	judgeStories(t, []storyCase{
		{"a reflector dies", "identical_memory unchecked", uncompared(1500, "kill ra")},
		{"the source's service dies, and its copy stays", "identical_memory unchecked", uncompared(2050, "kill r0h0")},
		{"the source loses power after the move", "identical_memory unchecked", uncompared(2500, "crash r0h0")},
		{"or during the comparison", "", uncompared(2091, "crash r0h0")},
	})
}

func TestMissingEvidenceIsNoProof(t *testing.T) {
	writes := func(s *story) { s.VMs[0].Workload.Dirty.Rate = 100 * 1000 * fleet.PageSize }
	judgeStories(t, []storyCase{
		{"a copy runs that no move brought", "identical_memory unchecked", func(s *story) {
			s.Trace, s.Ledger, s.Steps, s.Scenario.Steps = nil, nil, nil, nil
			s.ledger(2008, "r1h0", 2, fleet.Settled)
			s.Ledger[0].VM.Move = fleet.Move{}
		}},
		{"a move that never reports its commit is slow to converge", "convergence broken", func(s *story) {
			s.omit(trace.Committed)
			s.Trace[2].Sequence, s.Ledger, s.Steps, s.Scenario.Steps = 2, s.Ledger[:1], nil, nil
			s.converge(3000)
		}},
		{"a second reply comes from old memory", "identical_memory broken", func(s *story) {
			s.repeats = []record.Request{{Sent: at(3000).UnixNano(), Reply: record.Reply{At: at(3001).UnixNano(), Value: 7}}}
		}},
		{"the VM writes at its configured rate", "", writes},
		{"the VM's writer stops with the move, and so misses nothing", "slowdown broken", func(s *story) {
			writes(s)
			s.writing, s.due = slowFor(2000, finish, 0), slowFor(2000, finish, 0)
		}},
		{"a step that moves another VM does not vouch for this one", "expect broken", func(s *story) {
			s.abort(2020)
			s.Steps[0].Outcome = scenario.Committed
			s.Scenario.Steps = append(s.Scenario.Steps, scenario.Step{Verb: scenario.Move, Subject: "web-0", Expect: []scenario.Outcome{scenario.Any}})
			s.Steps = append(s.Steps, record.Step{Index: 1, Start: at(1000), End: at(1100), Outcome: scenario.Refused})
			s.Scenario.Steps[1].Deadline = s.Scenario.Steps[0].Deadline
		}},
		{"a bounce goes to a host that it does not name", "expect broken", func(s *story) {
			step := &s.Scenario.Steps[0]
			step.Verb, step.To, step.Via, step.Moves = scenario.Bounce, "", []string{"r2h0"}, 1
		}},
	})
}

func TestAnExcuseSaysWhyItHasNoTimeToRecovery(t *testing.T) {
	s := newStory(t)
	s.fault(4000, forGood, "cut r2h0")
	s.drop(4000, finish+10, "r2h0")
	if table := s.judge(Options{}).Table(); !strings.Contains(table, "the fault lasted to the end of the run") {
		t.Errorf("a fault that never ended is not named so in\n%s", table)
	}
}

// The VM's clock stops in a pause, and its writer has had no turn in the millisecond on either side.
func TestAPauseIsSilenceAndNoSlowdown(t *testing.T) {
	pausesForLong := func(s *story) {
		s.VMs[0].Policy.MaxSilence = 6 * time.Second
		s.VMs[0].Workload.Dirty.Rate = 100 * 1000 * fleet.PageSize
		s.runs("r1h0", 2005, 4000, 5400, finish+300)
		s.writing, s.due = slowFor(3999, 5401, 0), slowFor(3999, 5401, 0)
	}
	judgeStories(t, []storyCase{
		{"a pause of over a second", "", pausesForLong},
		{"does not hide the throttling around it", "slowdown broken", func(s *story) {
			pausesForLong(s)
			s.writing = slowFor(3700, 5700, 0)
		}},
	})
}
