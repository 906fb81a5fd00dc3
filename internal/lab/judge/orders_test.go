package judge

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// The store loses a drain that has moved db-0, and the order that is given again is refused.
func TestARefusalIsNotBlamedForTheMovesOfALostOrder(t *testing.T) {
	for name, test := range map[string]struct {
		givenAgainAt int
		want         string
	}{
		"the lost order made the move":    {2500, ""},
		"the refused order made the move": {992, "expect broken"},
	} {
		s := newStory(t)
		s.Scenario.Steps[0] = scenario.Step{Verb: scenario.Drain, Subject: "r0", Deadline: s.Scenario.Steps[0].Deadline, Expect: []scenario.Outcome{scenario.Refused}}
		s.Steps = []record.Step{
			{Start: at(990), End: at(test.givenAgainAt), Outcome: scenario.Failed},
			{Start: at(test.givenAgainAt), End: at(2600), Outcome: scenario.Refused},
		}
		if r := s.judge(Options{}); findings(r) != test.want || len(r.Steps) != 1 || r.Steps[0].Outcome != scenario.Refused {
			t.Errorf("%s: the judge finds %q\n%s", name, findings(r), r.Table())
		}
	}
}

// The VM leaves its destination again before its source has made its check.
func TestOnlyAFaultThatHidesTheSourceExcusesTheComparisonOfAVMThatMovedOn(t *testing.T) {
	for what, want := range map[string]bool{"freeze r0h0": true, "cut r2h0": true, "kill s0": true, "kill ra": false, "freeze r2h0": false} {
		s := newStory(t)
		s.fault(1500, 3000, what)
		c := newChecker(&s.Run, Options{})
		m := c.moves[0]
		m.vm.moves = append(m.vm.moves, &move{Move: fleet.Move{ID: "next"}, resumed: m.resumed + 1})
		if got := c.faultTookACopy(m); got != want {
			t.Errorf("after %q, excused is %v", what, got)
		}
	}
}
