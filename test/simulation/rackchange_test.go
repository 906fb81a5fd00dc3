package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The sick fleets' seeds from rackChangeSeeds on stand for runs of changeRackDuringCheck.
const rackChangeSeeds = tightSeeds - 1_000_000

// Bug 1020.
func TestARackIsNotSafeIfAHostWithAVMJoinsItDuringTheCheck(t *testing.T) {
	for _, r := range playAll(t, build(t), seedsFrom(rackChangeSeeds, 4), func(result) bool { return false }) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
}

// changeRackDuringCheck has a host with a VM change into a drained rack, during the last question of that rack's check.
func (w *world) changeRackDuringCheck(d dice) {
	h := w.host("r1h0")
	tell(w, ferryv1.FerryServiceClient.CreateVMs, w.newVM(d, h.Name))
	tell(w, ferryv1.FerryServiceClient.MarkHosts, &ferryv1.MarkHostsRequest{Targets: []string{h.Name}, Cordoned: new(true)})
	w.give(d, &ferryv1.Order{Id: "drain", Drain: "r0", Deadline: durationpb.New(time.Minute)})
	isSafe := func() bool {
		answer, _ := ask(w, ferryv1.FerryServiceClient.CheckPowerOff, &ferryv1.CheckPowerOffRequest{Target: "r0"})
		return answer.GetSafe()
	}
	w.eventually("r0 is safe", func() error { return failUnless(isSafe()) })

	w.onConfirmation = func() {
		w.onConfirmation, w.reshaped, w.troubled = nil, true, time.Now()
		h.Rack = "r0"
		must.Work(h.ledger.RegisterHost(w.ctx, h.Host))
	}
	if isSafe() {
		w.fail(ruleSafe, "`host check r0` says safe, and %s has a VM and is in %s", h.Name, h.Rack)
	}
}
