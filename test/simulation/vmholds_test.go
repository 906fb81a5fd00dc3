package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// These runs drain a rack and bring its VMs home, while operators hold VMs, groups and tenants, and faults strike.

const ruleStill rule = "still"

// Seeds from stillSeeds on stand for these runs.
const stillSeeds = 15_000_000_000

func TestHeldVMsStayStillUnderFaults(t *testing.T) {
	total := tally{}
	for _, r := range playAll(t, build(t), seedsFrom(stillSeeds+*firstSeed, *steps/100), func(result) bool { return false }) {
		if total.add(r.Tally); r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
	if t.Log(total); total["holds of VMs"] == 0 || total["holds of moving VMs"] == 0 || total["restarts"] == 0 {
		t.Error("the runs have proved nothing")
	}
}

func drawHeldVMs(seed int) script {
	story := (*world).holdVMsDuringJobs
	if seed%4 == 0 {
		story = (*world).holdVMsDuringRollout
	}
	return script{seed: seed, racks: 4, steps: []step{{kind: &kind{do: story}, choice: newDice(uint64(seed), 1).Uint64()}}}
}

// A stillBook has the holds of which an operator has been told that they are made.
type stillBook struct{ vmHolds []fleet.VMHold }

// checkIsNotHeld is told of each VM that is paused or shut down.
func (w *world) checkIsNotHeld(vm fleet.Spec, what string) {
	if hold := fleet.IndexVMHolds(w.vmHolds).Of(&vm); hold.LastsAt(w.trueClock()) {
		w.fail(ruleStill, "%s is %s under %v", vm.Name, what, hold)
	}
}

func (w *world) holdVMsDuringJobs(d dice) {
	w.pass(2 * time.Second)
	var vms []*ferryv1.Spec
	oddOne := pick(d, "hot", "calm") // a return restarts no VM
	for i := range 6 + d.IntN(3) {
		spec := &ferryv1.Spec{
			Name: fmt.Sprint(pick(d, oddOne, "calm", "calm"), i), Tenant: pick(d, "bank", "shop"), Memory: int64(smallVM),
			Policy: &ferryv1.Policy{IfStuck: new(ferryv1.IfStuckRestart)},
		}
		if i < 2 {
			spec.Group = "pair"
		}
		vms = append(vms, spec)
		tell(w, ferryv1.FerryServiceClient.CreateVMs, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: spec, At: "r0"}}})
	}
	const window = 5 * time.Minute
	w.windowEnds = time.Now().Add(window)
	if d.oneIn(2) {
		w.holdSome(d, pick(d, vms...), 30*time.Second)
	}
	w.runAmongHolds(d, vms, &ferryv1.Order{Id: "away", Drain: "r0", Deadline: durationpb.New(window)}, ferryv1.Drained)
	if !isHot(oddOne) {
		w.runAmongHolds(d, vms, &ferryv1.Order{Id: "home", ReturnTo: "r0", Deadline: durationpb.New(window)}, ferryv1.Committed)
	}
}

// holdVMsDuringRollout requires every rack to have its turn, although the holds outlast a rollout's patience.
func (w *world) holdVMsDuringRollout(d dice) {
	w.pass(2 * time.Second)
	var vms []*ferryv1.Spec
	for i, h := range w.hosts {
		vms = append(vms, &ferryv1.Spec{Name: fmt.Sprint("vm", i), Tenant: pick(d, "bank", "shop", "mill"), Memory: int64(smallVM)})
		tell(w, ferryv1.FerryServiceClient.CreateVMs, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: vms[i], At: h.Name}}})
	}
	w.holdSome(d, pick(d, vms...), 4*time.Minute)
	c := w.giveRollout(d, time.Hour)
	c.flawless = true
	for range 4 {
		w.pass(d.between(0, 20*time.Second))
		if w.holdSome(d, pick(d, vms...), 4*time.Minute); d.oneIn(2) {
			w.killLeader(d)
		}
	}
	w.awaitUnattended("every rack has had its command", func() error { return failUnless(len(c.ran)*hostsPerRack == len(w.hosts) && len(c.running) == 0) })
}

// runAmongHolds requires the job to finish, since every hold ends long before its deadline.
func (w *world) runAmongHolds(d dice, vms []*ferryv1.Spec, order *ferryv1.Order, want string) {
	w.give(d, order)
	w.orders[len(w.orders)-1].certain = false // the rule `progress` knows nothing of holds
	for range 8 {
		switch w.pass(d.between(0, 500*time.Millisecond)); d.IntN(8) {
		case 0:
			w.strikeControlPlane(d)
		case 1:
			w.killAgent(d)
		case 2:
			w.raise(d, "the orders of r0h0 are late", &w.host("r0h0").delaysOrders)
		case 3:
			w.liftHoldOfTenant(pick(d, vms...).Tenant)
		default:
			w.holdSome(d, pick(d, vms...), 30*time.Second)
		}
	}
	var job *ferryv1.Job
	for until := time.Now().Add(order.Deadline.AsDuration()); !job.Over() && w.broken == "" && time.Now().Before(until); {
		w.pass(time.Second)
		response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: order.Id})
		job = response.GetJob()
	}
	if job.GetOutcome() != want {
		w.fail(ruleProgress, "%s has ended %q, although every hold ended in time", order.Id, job.GetOutcome())
	}
	w.eventually("the faults end", func() error { return failUnless(w.calmFor(settleTime)) })
}

func (w *world) holdSome(d dice, vm *ferryv1.Spec, longest time.Duration) {
	hold := fleet.VMHold{Held: fleet.Held{Kind: fleet.HeldVM, Name: vm.Name}, Until: w.trueClock().Add(d.between(2*time.Second, longest)), Owner: w.operator, Reason: "a test"}
	request := &ferryv1.HoldVMsRequest{Names: []string{vm.Name}, Until: timestamppb.New(hold.Until), Reason: hold.Reason}
	if d.oneIn(3) {
		hold.Held, request.Names, request.Tenant = fleet.Held{Kind: fleet.HeldTenant, Name: vm.Tenant}, nil, vm.Tenant
	} else if vm.Group != "" {
		hold.Held, request.Names = fleet.Held{Kind: fleet.HeldGroup, Name: vm.Group}, []string{vm.Group}
	}
	w.forgetVMHolds(hold.Held) // which this one replaces
	wasMoving := w.store.vms[vm.Name].Move.UnderWay()
	if _, r := tell(w, ferryv1.FerryServiceClient.HoldVMs, request); r.done() {
		w.vmHolds = append(w.vmHolds, hold)
		if w.count("holds of VMs"); wasMoving {
			w.count("holds of moving VMs")
		}
	}
}

func (w *world) liftHoldOfTenant(tenant string) {
	w.forgetVMHolds(fleet.Held{Kind: fleet.HeldTenant, Name: tenant})
	tell(w, ferryv1.FerryServiceClient.HoldVMs, &ferryv1.HoldVMsRequest{Tenant: tenant, Lift: true})
}

func (w *world) forgetVMHolds(held fleet.Held) {
	w.vmHolds = slices.DeleteFunc(w.vmHolds, func(h fleet.VMHold) bool { return h.Held == held })
}
