package judge

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// In each story, the move of db-0 is a rollout's drain of r0h0.
func TestARolloutIsHeldToWhatItDid(t *testing.T) {
	off := func(place string, from, to int) record.Reboot {
		return record.Reboot{Place: place, Off: at(from), On: at(to), Back: at(to + 10)}
	}
	for want, reboots := range map[string][]record.Reboot{
		"":                         {off("r0h0", 3000, 3100), off("r0h1", 3200, 3400), off("r2h0", 3300, 3500)},
		"with db-0 still on r0h0":  {off("r0h0", 1500, 3100), off("r0h1", 3200, 3400), off("r2h0", 3300, 3500)},
		"before its canary":        {off("r0h0", 3000, 3250), off("r0h1", 3200, 3400), off("r2h0", 3450, 3500)},
		"which was never rebooted": {off("r0h0", 3000, 3100), off("r0h1", 3200, 3400)},
		"rebooted r0h1 twice":      {off("r0h0", 3000, 3100), off("r0h1", 3200, 3400), off("r2h0", 3300, 3500), off("r0h1", 3600, 3700)},
		"had 3 racks off":          {off("r0h0", 3000, 3100), off("r0h1", 3200, 3400), off("r2h0", 3300, 3500), off("r2h1", 3350, 3700)},
	} {
		s := newStory(t)
		s.Scenario.Steps[0] = scenario.Step{
			Verb: scenario.Rollout, Subject: "r0h0", Also: []string{"r0h1", "r2h0"}, AtOnce: 2, Deadline: 5 * time.Second, Expect: []scenario.Outcome{scenario.Done},
		}
		s.Steps[0] = record.Step{Start: at(990), End: at(4000), Outcome: scenario.Done, Reboots: reboots}
		if report := s.judge(Options{}); (report.failed[Expect] == 0) != (want == "") || !strings.Contains(report.Table(), want) {
			t.Errorf("want %q:\n%s", want, report.Table())
		}
	}
}
