package judge

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// The lab tests of lateness judge with Timely, which forgives the machine's own stalls and nothing else.
func TestLatenessThatNoStallExplainsFailsALabTest(t *testing.T) {
	for name, change := range map[string]func(*story){
		"a route takes two seconds":           func(s *story) { s.converge(4005, "r2h1") },
		"a pause takes ten times max_silence": func(s *story) { s.runs("r1h0", 2500, finish+300); s.converge(2510) },
		"a step overruns its deadline":        func(s *story) { s.Steps[0].End = at(7500) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			change(s)
			if r := s.judge(Options{}); r.Passed() {
				t.Fatalf("the story breaks no promise\n%s", r.Table())
			}
			passesWith := func(node string, endsAt int, waited time.Duration) bool {
				s.Delays = []record.Delay{{Start: at(endsAt - 50), End: at(endsAt), Waited: map[string]time.Duration{node: waited}}}
				return s.judge(Options{SafetyOnly: true, Timely: true}).Passed()
			}
			if passesWith("r1h0", 2400, 0) || passesWith("r1h0", 2400, 20*time.Millisecond) {
				t.Error("the run passes, although the machine hardly stalled")
			}
			if passesWith("r1h0", 9000, 2*time.Second) {
				t.Error("a stall that came long afterwards excuses the run")
			}
			if !passesWith("r1h0", 2400, 2*time.Second) || !passesWith(record.TheLab, 2400, 2*time.Second) {
				t.Error("a stall of the destination, or of the lab itself, does not excuse the run")
			}
			if r := s.judge(Options{SafetyOnly: true, Timely: true}); !r.MachineStalled || !strings.Contains(r.Table(), "could not judge the times") {
				t.Errorf("the report does not say that the machine stalled\n%s", r.Table())
			}
			if everyNodeCounts := s.Steps[0].End.Equal(at(7500)); passesWith("r0h1", 2400, 2*time.Second) != everyNodeCounts {
				t.Error("a stall of a host that took no part must excuse only a deadline")
			}
		})
	}
}
