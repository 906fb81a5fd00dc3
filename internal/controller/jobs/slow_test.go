package jobs

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A host that stalls for a second looks slow for ten, and a deadline is far longer.
func TestNoMoveIsGivenUpForWhatItsDestinationOnlySeemsToCarry(t *testing.T) {
	now := time.Now()
	r := &Runner{journal: newJournal(nil), slow: map[string]suspicion{"r1h0": {"r1h0", fleet.Mbit, now}}}
	vm := fleet.VM{Spec: fleet.Spec{Name: "a", Memory: fleet.GiB, Policy: fleet.DefaultPolicy}, Host: "r0h0"}
	s := snapshot{Snapshot: inventory.Snapshot{Fleet: plan.Fleet{}, VMs: map[string]inventory.VM{"a": {VM: vm}}}}
	for _, name := range []string{"r0h0", "r1h0"} {
		s.Fleet[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: name[:2], Memory: fleet.GiB, Link: 10 * fleet.Gbit}}
	}
	s.Fleet = r.allowForSlowness(s.Fleet, now)

	move := newJob(&ferryv1.Order{Drain: "r0", Deadline: durationpb.New(time.Minute)}, "ann", now).add(vm.Spec, vm.Host)
	move.SetProfile(unseen(vm.Spec))
	move.profiled = true
	plan.Place(s.Fleet, []*plan.Move{&move.Move})
	if r.consider(move, true, s, now); move.over() || move.Cost().Time < time.Minute {
		t.Errorf("it is %s (%s), and forecast to take %v", move.state, move.reason, move.Cost().Time)
	}
}
