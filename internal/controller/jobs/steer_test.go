package jobs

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
	j := newJob(&ferryv1.Order{Id: "a", Drain: "r0"}, "ann", start)
	j.steer(&ferryv1.SteerJobRequest{Paused: new(true)}, "bob", minute(5))
	j.steer(&ferryv1.SteerJobRequest{Paused: new(true), Bandwidth: new(float64(fleet.Gbit))}, "bob", minute(7))

	j = restore(j.describeWhole())
	j.steer(&ferryv1.SteerJobRequest{Paused: new(false)}, "ann", minute(65))
	j.standStill(minute(70))
	if !j.due.Equal(minute(80)) || j.Limit != fleet.Gbit || len(j.interventions) != 3 {
		t.Errorf("after an hour's pause it is due in %v, capped at %v, after %v", j.due.Sub(start), j.Limit, j.interventions)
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
		var history []*job
		for drain := range strings.FieldsSeq(test.history) {
			j := newJob(&ferryv1.Order{Drain: "r0"}, "ann", time.Time{})
			outcome, moved, _ := strings.Cut(drain, ":")
			for vm := range strings.FieldsSeq(strings.ReplaceAll(moved, ",", " ")) {
				j.add(fleet.Spec{Name: vm}, "r0h0").set(ferryv1.Committed, "")
			}
			j.add(fleet.Spec{Name: "neighbour"}, "r0h1").set(ferryv1.Committed, "")
			j.outcome, history = outcome, slices.Insert(history, 0, j)
		}
		if got := strings.Join(drainedFrom("r0h0", history), " "); got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}
