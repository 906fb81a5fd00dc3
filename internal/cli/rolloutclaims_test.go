package cli

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// Bug 680.
func TestADrainOfAHostInsideARolloutsCommandHoldsIt(t *testing.T) {
	r := newRig(t)
	t.Setenv(claimVariable, "a-claim")
	t.Setenv("FERRY_RACK", "r0")
	t.Setenv("FERRY_HOSTS", "r0h0 r0h1")
	r.expect(0, "drain r0h1 --id dimm --detach")
	r.expect(0, "status", "dimm")
}

// Bug 681.
func TestADrainThatTakesARackFromItsRolloutMarksTheHolds(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	api := r.api(pki.Operator)
	order := &ferryv1.RolloutOrder{Id: "night", Racks: []string{"r1"}, Command: "patch"}
	must.Get(api.SubmitRollout(ctx, &ferryv1.SubmitRolloutRequest{Order: order}))
	r.await("r1 is ready", func() bool { return r.stageInRollout("night", "r1") == ferryv1.RackSafe })
	r.expect(0, "drain r1 --id pdu", "is safe to power off")
	r.await("the hold says who has it", func() bool {
		return slices.ContainsFunc(must.Get(r.ledger.Host(ctx, "r1h0")).Holds, func(h fleet.Hold) bool { return h.TakenOver })
	})
}

// Bug 683.
func TestARestoredRolloutCallsNoRackSafe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "rollout r1 --id night --detach")
	r.await("r1 is safe", func() bool { return r.stageInRollout("night", "r1") == ferryv1.RackSafe })
	r.restoreWithRoutes()
	if shown := r.expect(0, "status --rollouts"); r.stageInRollout("night", "r1") == ferryv1.RackSafe || strings.Contains(shown, "is safe") {
		t.Errorf("the store may have forgotten an undrain, and says:\n%s", shown)
	}
}

// Bug 685.
func TestTheCommandItselfAsksForReboots(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var shown struct{ Order struct{ Reboots bool } }
	must.Do(t, json.Unmarshal([]byte(r.expect(0, "rollout r1 --run true --dry-run --json")), &shown))
	if !shown.Order.Reboots {
		t.Error("a leader of the last release would not wait for the reboots")
	}
}

func (r *rig) stageInRollout(id, rack string) string {
	return must.Get(r.api(pki.Viewer).GetRollout(r.Context(), &ferryv1.GetRolloutRequest{Id: id})).Rollout.Rack(rack).Stage
}

// Bug 692. The backup is from the middle of the first rollout, and a terminal has the second.
func TestAnEarlierRolloutDoesNotKeepThePresentOneFromBeingPutBack(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	r.expect(0, "rollout r1 --id first --detach")
	r.await("r1 is safe", func() bool { return r.stageInRollout("first", "r1") == ferryv1.RackSafe })
	api := r.api(pki.Operator)
	second := must.Get(api.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: "first"})).Rollout
	second.Order.Id, second.Started, second.Racks[0].Stage, second.Racks[0].Job = "second", timestamppb.Now(), ferryv1.RackWaiting, ""
	r.restoreWithRoutes()
	restored := must.Get(api.RestoreRollout(ctx, &ferryv1.RestoreRolloutRequest{Id: "second", Record: must.Get(proto.Marshal(second))})).Rollout
	if first := must.Get(api.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: "first"})).Rollout; !first.Over() || restored.Stage != ferryv1.RolloutPaused {
		t.Errorf("the first rollout is %s, and the second %s", first.Stage, restored.Stage)
	}
	r.expect(0, "host list r1", "cordoned")
}

// Bug 850. Only the hosts remember the claim.
func TestARestoreOnNewMachinesRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	api := r.api(pki.Operator)
	order := &ferryv1.RolloutOrder{Id: "night", Racks: []string{"r0h1", "r1h0"}, Command: "patch", NoReboot: true}
	must.Get(api.SubmitRollout(ctx, &ferryv1.SubmitRolloutRequest{Order: order}))
	claim := func(rack string) bool {
		_, err := api.ClaimRack(ctx, &ferryv1.ClaimRackRequest{Id: "night", Rack: rack, Claim: rack})
		return err == nil
	}
	backup := r.backUp()
	for _, rack := range order.Racks {
		r.await(rack+" is claimed", func() bool { return claim(rack) })
		must.Get(api.ReleaseRack(ctx, &ferryv1.ReleaseRackRequest{Id: "night", Rack: rack, Claim: rack, Result: ferryv1.CommandSucceeded}))
		r.await(rack+" is done", func() bool { return r.stageInRollout("night", rack) == ferryv1.RackDone })
	}
	r.stopController()
	r.store.Restore(backup)
	must.Do(t, os.Remove(r.disk))
	r.startController()
	r.await("the rollout has ended", func() bool {
		r.run("resume night")
		if slices.ContainsFunc(order.Racks, claim) {
			t.Fatal("a command is granted again")
		}
		got, _ := api.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: "night"}) // which fails until the controller leads
		return got != nil && got.Rollout.Over()
	})
}
