package judge

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// A route reaches r2h0, on part 2, after 900 ms. The reflectors are on part 1.
func TestALateRouteIsSetBesideTheStallsOfItsOwnPaths(t *testing.T) {
	stall := func(from, to, start, ms int) record.Stall {
		return record.Stall{From: from, To: to, Start: at(start), End: at(start + ms), Held: time.Duration(ms) * time.Millisecond}
	}
	tests := []struct {
		name      string
		stall     record.Stall
		explained bool
	}{
		{"its path stalls", stall(1, 2, 2100, 700), true},
		{"its machine stands still", stall(2, 2, 2100, 700), true},
		{"another path stalls", stall(1, 3, 2100, 700), false},
		{"its path stalls later", stall(1, 2, 3000, 700), false},
		{"its path stalls too briefly", stall(1, 2, 2100, 300), false},
	}
	for _, test := range tests {
		s := newStory(t)
		s.converge(2905, "r2h0")
		s.Parts = map[string]int{"ra": 1, "rb": 1, "r2h0": 2, "r2h1": 3}
		s.ProbeInterval = 10 * time.Millisecond
		s.Stalls = []record.Stall{test.stall}
		report := s.judge(Options{})
		if late := report.Paths.LateRoutes; len(late) != 1 || late[0].Explained != test.explained {
			t.Errorf("%s: the late routes are %+v", test.name, late)
		}
		if report.Passed() || report.Convergence.Max != 900 {
			t.Errorf("%s: the stall changed the verdict to %s, or convergence to %s", test.name, report.Verdict, report.Convergence.Max)
		}
	}
}
