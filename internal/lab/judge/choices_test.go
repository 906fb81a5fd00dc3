package judge

import "testing"

func TestAHostThatFerryShouldHaveAvoidedExcusesNothing(t *testing.T) {
	// After the move, r1h0 is cut off. Before it, the host has had faults that began at those times.
	flaps := func(to, fault string, length int, earlier ...int) func(*story) {
		return func(s *story) {
			s.Scenario.Steps[0].To = to
			for _, from := range earlier {
				s.fault(from, from+length, fault+" r1h0")
			}
			s.fault(4000, 5000, "cut r1h0")
			s.drop(4000, 5000)
		}
	}
	twice := flaps("", "cut", 2500, -20_000, -10_000)
	besides := func(from, to int, fault string) func(*story) {
		return func(s *story) {
			twice(s)
			s.fault(from, to, fault)
		}
	}
	const excused, broken = "loss excused, silence excused", "loss broken, silence broken"
	judgeStories(t, []storyCase{
		{"it was cut off twice", broken, twice},
		{"its agent was killed twice", broken, flaps("", "kill", 100, -20_000, -10_000)},
		{"it failed once", excused, flaps("", "cut", 2500, -10_000)},
		{"it first failed over a minute ago", excused, flaps("", "cut", 2500, -70_000, -10_000)},
		{"its faults were short", broken, flaps("", "cut", 100, -20_000, -10_000)},
		{"the operator named it", excused, flaps("r1h0", "cut", 2500, -20_000, -10_000)},
		{"the rest of its rack was full", excused, flaps("r1", "cut", 2500, -20_000, -10_000)},
		{"no other host was sound", excused, besides(-40_000, -39_000, "cut r0h1 r2h0 r2h1")},
		{"the others had failed over a minute ago", broken, besides(-80_000, -79_000, "cut r0h1 r2h0 r2h1")},
		{"its first failure lasted into the minute", broken, flaps("", "cut", 15_000, -70_000, -20_000)},
		{"a controller was down meanwhile", broken, besides(-21_000, -15_000, "kill controller0")},
	})

	for length, passes := range map[int]bool{100: true, 2500: false} {
		s := newStory(t)
		flaps("", "cut", length, -20_000, -10_000)(s)
		if r := s.judge(Options{SafetyOnly: true}); r.Passed() != passes || findings(r) != broken {
			t.Errorf("after cuts of %d ms on a noisy machine:\n%s", length, r.Table())
		}
	}
}
