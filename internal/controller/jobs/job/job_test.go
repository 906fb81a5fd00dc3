package job

import (
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestADeadlineStandsStillThroughAPauseAndAChangeOfLeader(t *testing.T) {
	start := time.Unix(1e9, 0)
	minute := func(n time.Duration) time.Time { return start.Add(n * time.Minute) }
	j := New(&ferryv1.Order{Id: "a", Drain: "r0"}, "ann", start)
	j.Steer(&ferryv1.SteerJobRequest{Paused: new(true)}, "bob", minute(5))
	j.Steer(&ferryv1.SteerJobRequest{Paused: new(true), Bandwidth: new(float64(fleet.Gbit))}, "bob", minute(7))

	j = Restore(j.Describe(minute(7)))
	j.Steer(&ferryv1.SteerJobRequest{Paused: new(false)}, "ann", minute(65))
	j.ExtendIfPaused(minute(70))
	if !j.Due.Equal(minute(80)) || j.Limit != fleet.Gbit || len(j.Interventions) != 3 {
		t.Errorf("after an hour's pause it is due in %v, capped at %v, after %v", j.Due.Sub(start), j.Limit, j.Interventions)
	}
}

func TestDrainedFrom(t *testing.T) {
	tests := []struct{ name, history, want string }{ // oldest first; outcome:VMs moved off the host
		{"never drained", "", ""},
		{"one drain", "drained:a,b", "a b"},
		{"cancelled, and then finished", "partial:a drained:b", "b a"},
		{"drained again when already empty", "drained:a drained:", "a"},
		{"last week's VMs, which were not brought back, stay away", "partial:a drained:b drained:c", "c"},
	}
	for _, test := range tests {
		var history []*Job
		for drain := range strings.FieldsSeq(test.history) {
			j := New(&ferryv1.Order{Drain: "r0"}, "ann", time.Time{})
			outcome, moved, _ := strings.Cut(drain, ":")
			for vm := range strings.FieldsSeq(strings.ReplaceAll(moved, ",", " ")) {
				j.Add(fleet.Spec{Name: vm}, "r0h0").SetState(ferryv1.Committed, "")
			}
			j.Add(fleet.Spec{Name: "neighbour"}, "r0h1").SetState(ferryv1.Committed, "")
			j.Outcome, history = outcome, slices.Insert(history, 0, j)
		}
		if got := strings.Join(DrainedFrom("r0h0", history), " "); got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}
