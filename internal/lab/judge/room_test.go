package judge

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// In each story db-0 moves, although the only step is for another host.
func TestTheJudgeFindsExtraMovesByItself(t *testing.T) {
	for want, planned := range map[string]scenario.Step{
		"no other VM took its room":            {Verb: scenario.Drain, Subject: "r2h0"},
		"paused db-0 before its window opened": {Verb: scenario.Drain, Subject: "r2h0", In: time.Second},
		"it paused or throttled db-0":          {Verb: scenario.Prepare, Subject: "r2h0"},
		"web-0 had no copy outside it":         {Verb: scenario.Prepare, Subject: "r1h1"},
	} {
		s := newStory(t)
		planned.Deadline, planned.Expect = 5*time.Second, []scenario.Outcome{scenario.Any}
		s.Scenario.Steps[0], s.Steps[0].Outcome = planned, scenario.Drained
		if planned.Verb == scenario.Prepare {
			s.Steps[0].Outcome = scenario.Prepared
		}
		if planned.In > 0 {
			s.Steps[0].Opens = at(2050)
		}
		if report := s.judge(Options{}); !strings.Contains(report.Table(), want) {
			t.Errorf("want %q:\n%s", want, report.Table())
		}
	}
}
