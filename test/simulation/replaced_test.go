package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The seed replacedSeeds + story*seedsPerStory + n plays one of the storiesOfOrders, and kills the
// leader just after its nth write. With an n of zero, the leader lives.
const (
	replacedSeeds = rackChangeSeeds - 2_000_000
	seedsPerStory = 1000
)

// storyWrites is the tally of the leaders' writes during a story.
const storyWrites = "writes in stories"

// Each story begins with three VMs on r0.
var storiesOfOrders = []func(*world, dice){
	(*world).cordonAGrowingRack,
	(*world).prepareDrainAndReturn,
	(*world).scheduleAndCallOff,
	(*world).changeVMs,
	(*world).evacuateTwice,
	(*world).rollOut,
}

func TestAnyLeaderFinishesAnOrderAfterAnyWrite(t *testing.T) {
	binary := build(t)
	never := func(result) bool { return false }
	for story := range storiesOfOrders {
		first := replacedSeeds + story*seedsPerStory
		calm := playAll(t, binary, []int{first}, never)[0]
		writes := calm.Tally[storyWrites]
		if calm.Failure != "" || writes == 0 || writes >= seedsPerStory {
			t.Fatalf("seed %d has %d writes: %s", first, writes, calm.Failure)
		}
		t.Logf("seed %d has %d writes, and ends with:\n%s", first, writes, calm.End)
		for _, r := range playAll(t, binary, seedsFrom(first+1, writes), never) {
			switch {
			case r.Failure != "":
				t.Errorf("seed %d: %s", r.Seed, r.Failure)
			case r.Tally["faults"] == 0:
				t.Errorf("seed %d has replaced no leader", r.Seed)
			case r.End != calm.End:
				t.Errorf("seed %d ends otherwise than seed %d, with:\n%s", r.Seed, first, r.End)
			}
		}
	}
}

// drawReplacedLeader gives all runs of a story one seed for their delays, so that they agree up to the kill.
func drawReplacedLeader(seed int) script {
	story, fatalWrite := (seed-replacedSeeds)/seedsPerStory, (seed-replacedSeeds)%seedsPerStory
	play := func(w *world, d dice) {
		w.result.Seed = seed
		for range 3 {
			tell(w, ferryv1.FerryServiceClient.CreateVMs, w.newVM(d, "r0"))
		}
		w.afterWrite = func(writer string, changes []*ledgerv1.Change) {
			if strings.HasPrefix(changes[0].Old.Key, "leader/") {
				return // of the election
			}
			if w.count(storyWrites); w.result.Tally[storyWrites] == fatalWrite {
				w.replace(writer, changes[0].Old.Key)
			}
		}
		storiesOfOrders[story](w, d)
		w.awaitRest()
		w.afterWrite = nil
		w.result.End = w.describeEnd()
		w.note("the story ends with:\n%s", w.result.End)
	}
	return script{seed: seed - fatalWrite, racks: 3, steps: []step{{kind: &kind{do: play}}}}
}

// replace kills a controller before it hears that its write has succeeded, and starts it again later.
func (w *world) replace(name, key string) {
	n := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name })]
	w.note("FAULT %s is killed after writing %s", name, key)
	w.count("faults")
	w.active++
	n.process.kill()
	w.background.Go(func() {
		if wait.For(w.ctx, 2*time.Second) {
			n.start()
			w.active--
			w.troubled = time.Now()
		}
	})
}

// awaitRest gives a leader the time to finish what it has found.
func (w *world) awaitRest() {
	w.pass(3 * time.Second)
	w.eventually("a controller leads", func() error { return failUnless(w.active == 0 && w.leader() != nil) })
	w.pass(5 * time.Second)
}

// describeEnd leaves out the hosts that Ferry is free to choose.
func (w *world) describeEnd() string {
	var end strings.Builder
	for name, h := range fleet.InOrder(w.store.hosts) {
		if h.Cordoned || h.Down {
			fmt.Fprintln(&end, name, "down:", h.Down, "holds:", h.Holds)
		}
	}
	for name, vm := range fleet.InOrder(w.store.vms) {
		runs := slices.Contains(w.host(vm.Host).running(), name)
		fmt.Fprintln(&end, name, "runs:", runs, "stopped:", vm.Stopped, "on a closed host:", w.store.hosts[vm.Host].Cordoned, vm.Virtual)
	}
	maintenances, _ := ask(w, ferryv1.FerryServiceClient.ListMaintenances, &ferryv1.ListMaintenancesRequest{})
	for _, m := range maintenances.GetMaintenances() {
		fmt.Fprintln(&end, "maintenance", m.Name, m.Place, m.Stage)
	}
	for _, o := range w.orders {
		if found, r := ask(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: o.Id}); r.done() {
			fmt.Fprintln(&end, "job", o.Id, found.Job.Outcome)
		}
	}
	rollouts, _ := ask(w, ferryv1.FerryServiceClient.ListRollouts, &ferryv1.ListRolloutsRequest{})
	for _, rollout := range rollouts.GetRollouts() {
		fmt.Fprintln(&end, "rollout", rollout.Order.Id, rollout.Stage)
	}
	for key := range fleet.InOrder(w.store.records) {
		kind, _, _ := strings.Cut(strings.TrimPrefix(key, ledgerv1.DocumentPrefix), "/")
		if slices.Contains([]string{"rebooting", "deleting", "evacuation", "notice"}, kind) {
			fmt.Fprintln(&end, "work is left:", key)
		}
	}
	return end.String()
}

func (w *world) cordonAGrowingRack(dice) {
	tell(w, ferryv1.FerryServiceClient.MarkHosts, &ferryv1.MarkHostsRequest{Targets: []string{"r1", "r2"}, Cordoned: new(true), Reason: "PDU"})
	w.addHostTo("r1")
	w.uncordonPlace("r1h0")
	w.addHostTo("r1")
	w.addHostTo("r2")
	w.uncordonPlace("r1h7")
	w.uncordonPlace("r2")
}

// carryOut gives an order, and waits for its outcome.
func (w *world) carryOut(d dice, o *ferryv1.Order) {
	o.Deadline = durationpb.New(time.Minute)
	w.give(d, o)
	w.eventually(o.Id+" has an outcome", func() error {
		found, _ := ask(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: o.Id})
		return failUnless(found.GetJob().GetOutcome() != "")
	})
}

func (w *world) prepareDrainAndReturn(d dice) {
	w.carryOut(d, &ferryv1.Order{Id: "ahead", Drain: "r0", Prepare: true, Keep: durationpb.New(time.Minute)})
	w.carryOut(d, &ferryv1.Order{Id: "out", Drain: "r0"})
	w.carryOut(d, &ferryv1.Order{Id: "back", ReturnTo: "r0"})
	w.carryOut(d, &ferryv1.Order{Id: "dimm", Drain: "r0h0", Reason: "DIMM"})
}

func (w *world) scheduleAndCallOff(d dice) {
	for _, rack := range []string{"r0", "r1"} {
		nextWeek := timestamppb.New(w.likelyLeader().wallClock().Add(7 * 24 * time.Hour))
		w.give(d, &ferryv1.Order{Id: "weekly-" + rack, Drain: rack, At: nextWeek, Deadline: durationpb.New(time.Minute)})
	}
	w.carryOut(d, &ferryv1.Order{Id: "failing", Drain: "r1h0"})
	w.steer(&ferryv1.SteerJobRequest{Id: "weekly-r0", Cancel: true})
}

func (w *world) changeVMs(d dice) {
	tell(w, ferryv1.FerryServiceClient.CreateVMs, w.newVM(d, "r1"))
	tell(w, ferryv1.FerryServiceClient.StopVMs, &ferryv1.StopVMsRequest{Names: []string{"vm1", "vm2"}})
	tell(w, ferryv1.FerryServiceClient.StartVMs, &ferryv1.StartVMsRequest{Names: []string{"vm1"}, At: "r2"})
	w.deleteNamed("vm3")
}

// evacuateTwice has an evacuation and a start fail for lack of room, and repeats the evacuation once there is some.
func (w *world) evacuateTwice(dice) {
	dead := w.host(w.store.vms["vm1"].Host)
	w.note("%s is dead", dead.Name)
	w.active++
	dead.powerOff()
	setMemory := func(memory fleet.Bytes) {
		for _, h := range w.hosts {
			h.Memory = memory // which their records do not say, so each boot is refused
		}
	}
	evacuate := &ferryv1.EvacuateHostRequest{Host: dead.Name, Fenced: true}
	setMemory(0)
	tell(w, ferryv1.FerryServiceClient.EvacuateHost, evacuate)
	tell(w, ferryv1.FerryServiceClient.StartVMs, &ferryv1.StartVMsRequest{Names: []string{"vm1"}})
	setMemory(hostMemory)
	tell(w, ferryv1.FerryServiceClient.EvacuateHost, evacuate)
	dead.powerOn()
	w.active--
	w.troubled = time.Now()
}

func (w *world) rollOut(d dice) {
	c := w.giveRollout(d, 10*time.Minute)
	c.flawless = true
	w.eventually("the rollout ends", func() error {
		live, _ := w.liveRollout()
		return failUnless(live == nil)
	})
}
