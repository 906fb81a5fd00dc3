package inventory

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 539.
func TestAGuestIsBootingUntilAWhileAfterItsFirstFrame(t *testing.T) {
	inv, now := New(nil, nil), time.Unix(1e9, 0)
	inv.vms = map[string]fleet.VM{"db-0": {Spec: fleet.Spec{Group: "db"}, Host: "r0h0"}}
	for i, step := range []struct {
		after      time.Duration
		host       string
		says, want bool
	}{
		{0, "a liar", true, false},
		{0, "r0h0", true, true},
		{20 * time.Second, "r0h0", false, true},
		{servicesStartIn / 2, "r0h0", false, true},
		{servicesStartIn / 2, "r0h0", false, false},
		{0, "r0h0", true, true},
		{2 * fleet.LongestBoot, "another host", false, false},
	} {
		now = now.Add(step.after)
		inv.Views.noteBoots(step.host, &Report{Copies: []*agentv1.Copy{{Vm: "db-0", Booting: step.says}}}, now)
		v := job.NewView()
		if inv.Views.showBoots(v, now); (v.Booting["db-0"] == "db") != step.want {
			t.Errorf("after step %d, the view has %v", i, v.Booting)
		}
	}
}

// Bug 818.
func TestAGuestThatMovesWhileItBootsIsBootingForAsLongAsAnyBootTakes(t *testing.T) {
	inv, began := New(nil, nil), time.Unix(1e9, 0)
	first, second := fleet.Move{ID: "first", From: "r0h0"}, fleet.Move{ID: "second", From: "r1h0"}
	for i, step := range []struct {
		at   time.Duration
		host string
		move fleet.Move
		held []*agentv1.Copy // on r0h0
		want bool
	}{
		{0, "r0h0", fleet.Move{}, []*agentv1.Copy{{Vm: "db-0", Booting: true}}, true},
		{time.Second, "r0h0", first, []*agentv1.Copy{{Vm: "db-0", Move: "first"}}, true},
		{10 * time.Second, "r1h0", first, nil, true},
		{fleet.LongestBoot, "r2h0", second, nil, true},
		{fleet.LongestBoot + servicesStartIn, "r2h0", second, nil, false},
	} {
		inv.vms = map[string]fleet.VM{"db-0": {Spec: fleet.Spec{Group: "db"}, Host: step.host, Move: step.move}}
		inv.Views.noteBoots("r0h0", &Report{Copies: step.held}, began.Add(step.at))
		v := job.NewView()
		if inv.Views.showBoots(v, began.Add(step.at)); (v.Booting["db-0"] == "db") != step.want {
			t.Errorf("after step %d, the view has %v", i, v.Booting)
		}
	}
}
