package rollout

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Bug 882.
func TestACanaryThatDiesStopsTheRolloutAlthoughItIsDeclaredDownAtOnce(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.reachRack("r1", ferryv1.RackDraining)
	w.each("r0", func(h *Host) { h.Down, h.Silent, h.SilentFor = true, true, time.Minute })
	w.pass(time.Hour)
	w.expect("the stage and the commands", fmt.Sprint(w.Stage, w.ran), "stopped[r0]")
}

func TestHostsThatWereDownAllAlongStopNoRollout(t *testing.T) {
	w := newWorld(t, 3, 3)
	for _, name := range []string{"r0h0", "r1h0", "r1h1"} {
		w.each(name, func(h *Host) { h.Down, h.Silent, h.SilentFor, h.Used, h.VMs = true, true, time.Hour, 0, 0 })
	}
	w.start(&order{}).pass(time.Hour)
	w.expect("the stage and the number of commands", fmt.Sprint(w.Stage, len(w.ran)), "partial3")
}

// Bug 883.
func TestARolloutWaitsForADrainThatIsRestartingVMs(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.delay = 20 * time.Minute
	w.start(&order{Racks: []string{"r0"}}).until("the drain has begun", func() bool { return len(w.orders) > 0 })
	w.v.Jobs[w.orders[0].Id].Progress.RestartsVms = true
	w.pass(time.Hour)
	w.expect("the stage and the number of drains", fmt.Sprint(w.Stage, len(w.orders)), "done1")
}

// Bug 979.
func TestARevivedRolloutVouchesForNoRack(t *testing.T) {
	w := newWorld(t, 2, 2).start(&order{})
	w.reachRack("r0", ferryv1.RackDone)
	w.EndIfEarlierThan(&ferryv1.Rollout{Order: &order{Id: "later"}, Started: timestamppb.New(w.now)}, "restored", w.now)
	w.expect("the stage and the leftovers", fmt.Sprint(w.Stage, w.leftovers()), "cancelled[r0 r1]")
}
