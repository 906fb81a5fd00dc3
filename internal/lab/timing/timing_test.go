package timing

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

func at(seconds float64) time.Time { return time.Unix(1e9, 0).Add(lasting(seconds)) }

func lasting(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// addMove has a move stage for a second, copy for so long, converge for a second, and end a second after its pause.
func addMove(run *record.Run, from string, begins, copies float64, outcome trace.Outcome) {
	vm := fmt.Sprint("vm", len(run.Trace))
	add := func(phase trace.Phase, after float64, report *trace.Report) {
		run.Trace = append(run.Trace, trace.Event{At: at(begins + after), VM: vm, Move: fleet.Move{ID: vm, From: from, To: "r1h0"}, Phase: phase, Report: report})
	}
	add(trace.Copying, 1, nil)
	if outcome == trace.Moved {
		add(trace.Paused, copies+2, nil)
	}
	add(trace.Ended, copies+3, &trace.Report{Outcome: outcome, Took: lasting(copies + 3), Sent: fleet.GiB, Rounds: []trace.Round{{Took: lasting(copies)}}})
}

func TestAHostThatFailedAndWaitedIsTheTail(t *testing.T) {
	run := &record.Run{Steps: []record.Step{{Start: at(0), End: at(40)}}}
	run.Scenario = must.Get(scenario.Parse([]byte("name: x\nfleet: {racks: 2, hosts_per_rack: 10, host_memory: 1GiB}\nvms: [{group: a, at: [r0], memory: 64MiB, tenant: t}]\nsteps: [{drain: r0}]")))
	for i := range 9 {
		addMove(run, fmt.Sprint("r0h", i), 1, 7, trace.Moved)
	}
	addMove(run, "r0h9", 1, 7, trace.Aborted)
	addMove(run, "r0h9", 30, 7, trace.Moved)
	addMove(run, "r1h1", 0, 1, trace.Moved) // of another job
	link := func(seconds float64, sent fleet.Bytes) record.Link {
		return record.Link{Name: "r0", Out: true, Rate: fleet.GiB.Per(time.Second), Bytes: sent, Before: at(seconds)}
	}
	run.Links = []record.Link{link(-10, 0), link(20, 12*fleet.GiB), link(40, 16*fleet.GiB)}
	run.Usages = []record.Usage{{At: at(0)}, {At: at(10), CoreTime: record.CoreTime{Kernel: 15, Idle: 5}}, {At: at(40), CoreTime: record.CoreTime{Kernel: 20, Idle: 60}}}

	d := Of(run)[0]
	for name, figure := range map[string][2]float64{
		"hosts":                        {float64(d.Hosts), 10},
		"failed attempts":              {float64(d.Aborts), 1},
		"nine tenths empty":            {d.Phases[2].Ninety, 10},
		"all empty":                    {d.Phases[2].Last, 39},
		"a first pass":                 {d.Parts[1].P50, 7},
		"the share of first passes":    {d.States[inFirstPass].Share, 0.7},
		"the share before any move":    {d.States[beforeFirstMove].Share, 0.1},
		"the uplink's time":            {d.BusiestLink.Seconds, 12},
		"its share until nine tenths":  {d.Links[0].Share, 0.4},
		"the machine's time":           {d.BusiestMachine.Seconds, 10},
		"its kernel until nine tenths": {d.Machines[0].Kernel, 0.75},
		"the last host's waiting":      {d.Last[0].Waiting, 20.0 / 39},
	} {
		if math.Abs(figure[0]-figure[1]) > 1e-6 {
			t.Errorf("%s: %g, want %g", name, figure[0], figure[1])
		}
	}
	if len(d.Last) != 1 || !strings.Contains(d.Table(), "\nr0h9 ") {
		t.Errorf("r0h9 is not the only host in the tail:\n%s", d.Table())
	}
}
