package judge

import (
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// Every lab test judges with SafetyOnly, which is meant to forgive the machine's own stalls. In a
// story the control VM answers each request at once, so no stall explains what is late there.
func TestLatenessThatNoStallExplainsFailsALabTest(t *testing.T) {
	for name, change := range map[string]func(*story){
		"a route takes two seconds":           func(s *story) { s.converge(4005, "r2h1") },
		"a pause takes ten times max_silence": func(s *story) { s.runs("r1h0", 2500, finish+300); s.converge(2510) },
		"a step overruns its deadline":        func(s *story) { s.Steps[0].End = at(7500) },
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, 66, `passes, although the control VM never stalled`)
			defer bug.End()
			s := newStory(t)
			change(s)
			if r := s.judge(Options{}); r.Passed() {
				t.Fatalf("the story breaks no promise\n%s", r.Table())
			}
			if r := s.judge(Options{SafetyOnly: true}); r.Passed() {
				bug.Errorf("a run with %q passes, although the control VM never stalled", findings(r))
			}
		})
	}
}
