package cli

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func (r *rig) wantNoRefusalOnRecord() {
	r.Helper()
	if events := r.expect(0, "events"); strings.Contains(events, "refused") {
		r.Errorf("an event says that nothing was changed:\n%s", events)
	}
}

func TestACommandThatHasChangedOneVMOfAGroupIsNotRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0h0")
	r.editRecord("web-1", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Open} })
	for _, command := range []string{"vm policy web --max-silence 1s", "vm virtual-ip web --allow 100.64.0.200", "vm reboot web", "vm stop web", "vm start web --at r1"} {
		got := r.run(command)
		// On a busy machine the leader may lose its term in the middle of the call.
		if told := strings.Contains(got.stderr, "did change web-0.") || strings.Contains(got.stderr, "An earlier try"); got.code != 1 || !told {
			t.Errorf("%s ended with exit code %d\n%s", command, got.code, got.stderr)
		}
	}
	r.wantNoRefusalOnRecord()
	r.expect(3, "vm stop web-1")
	r.expect(3, "vm policy web --max-silence 1s") // which web-0 has already
}

func TestARebootStartsItsVMAlthoughEveryHostIsClosedMeanwhile(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	check := make(chan result, 1)
	r.onShutDown.Store("db", func() {
		r.run("cordon r0 r1")
		check <- r.run("host check r0 --wait 0s")
	})
	r.expect(0, "vm reboot db", "r0h0", "running")
	r.wantBoots("db@r0h0 db@r0h0")
	if got := <-check; got.code != 3 {
		t.Errorf("between the stop and the start, Ferry said: %s", got.stdout)
	}
}

func TestARebootStartsItsVMAlthoughItsCallerHasGone(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	before := r.record("db")
	ctx, interrupt := context.WithCancel(t.Context())
	gone := make(chan struct{})
	r.onShutDown.Store("db", func() {
		interrupt()
		<-gone
	})
	_, _ = r.api(pki.Operator).StopVMs(ctx, &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true})
	close(gone)
	r.await("db runs again", func() bool {
		return r.record("db").Sequence > before.Sequence && listAgent{rig: r, host: "r0h0"}.holds("db")
	})
}

// restartStoreAt ends the leader's term, and so loses its answer, once a VM has shut down.
func (r *rig) restartStoreAt(vm string, meanwhile func()) {
	r.onShutDown.Store(vm, func() {
		meanwhile()
		r.store.Restart()
	})
}

func TestARebootOutlastsItsLeaderAndRebootsNoVMTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create first --at r0h0")
	r.expect(0, "vm create second --at r1h0")
	first := r.record("first")
	r.restartStoreAt("second", func() {
		r.await("first runs again", func() bool {
			return r.record("first").Sequence > first.Sequence && listAgent{rig: r, host: "r0h0"}.holds("first")
		})
	})
	r.claimAfterRestart("first")
	r.expect(0, "vm reboot first second")
	r.wantBoots("first@r0h0 second@r1h0 first@r0h0 second@r1h0")
}

// claimAfterRestart does for a VM what its agent would, once the store has begun again.
func (r *rig) claimAfterRestart(vm string) {
	known := must.Get(r.ledger.Incarnation(r.Context()))
	claimed := make(chan struct{})
	r.Cleanup(func() { <-claimed })
	go func() {
		defer close(claimed)
		if next, err := r.ledger.NextIncarnation(r.Context(), known); err == nil {
			r.editRecord(vm, func(vm *fleet.VM) { vm.Incarnation = next })
		}
	}()
}

func TestACallThatIsRepeatedAfterALostAnswerIsNotRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.restartStoreAt("db", func() {
		r.editRecord("db", func(vm *fleet.VM) {
			vm.Stopped = false
			vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Open}
		})
		r.hold("r0h0", "db", runningCopy(r.record("db")))
	})
	r.expect(1, "vm stop db", "db is moving", "An earlier try")
	r.wantNoRefusalOnRecord()
}

func TestARebootStopsNoVMWhoseDiskADeadSourceMayStillLock(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0 --disk /d")
	r.editRecord("db", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Settled} })
	r.hold("r0h0", "db", &agentv1.Copy{Vm: "db", Gate: string(fleet.Released)})
	r.run("host check r0h0 --wait 0s") // so that the controller has heard of that copy
	r.setDead("r0h0", true)
	r.expect(3, "vm reboot db", "was left running", "r0h0")
}

// The VM is paused on its source, and its destination has lost power.
func TestAStartDoesNotCallAVMRunningThatNoHostRuns(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.editRecord("db", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Open} })
	r.expect(0, "vm start db")
	r.hold("r0h0", "db", &agentv1.Copy{Vm: "db", Gate: string(fleet.Released)})
	r.setDead("r1h0", true)
	r.expect(1, "vm start db", "no host says that it runs")
	r.expect(1, "vm create db --at r0h0", "no host says that it runs")
}

// The source's keeper has stopped before it has released the VM.
func TestAStartDoesNotCallAVMRunningThatIsHeldInItsPause(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.editRecord("db", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Open} })
	r.hold("r0h0", "db", &agentv1.Copy{Vm: "db", Gate: string(fleet.Running), Paused: true})
	r.expect(1, "vm start db", "no host says that it runs")
}

func TestACallIsStillRefusedIfItsFirstTryIsKnownToHaveChangedNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.wipeWhileSilent()
	answer := make(chan result, 1)
	go func() { answer <- r.run("vm create db") }() // which waits some seconds for r0h0
	time.Sleep(time.Second)
	r.store.Restart()
	if got := <-answer; got.code != 3 {
		t.Errorf("vm create ended with exit code %d\n%s", got.code, got.stderr)
	}
}

// A host that puts back a record raises its sequence, as a boot does.
func TestARepeatedRebootDoesNotTakeAHostsClaimForABoot(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	request := &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true, Sequences: map[string]uint32{"db": r.record("db").Sequence}}
	r.editRecord("db", func(vm *fleet.VM) { vm.Sequence += 1000 })
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set(ferryv1.RepeatedHeader, "true")
	must.Get(r.api(pki.Operator).StopVMs(ctx, request))
	r.wantBoots("db@r0h0 db@r0h0")
}

// A second operator stops the VM, and checks the rack, while the reboot still makes its own checks.
func TestARebootBootsNoVMInARackThatHasBeenCalledSafe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.editRecord("db", func(vm *fleet.VM) { vm.Reclaimed = true }) // so that the reboot reads the hosts' routes
	r.run("vm list")
	r.run("host check r0 --wait 0s")
	r.run("host check r1 --wait 0s") // every host has now reported
	check := make(chan result, 1)
	meanwhile := func() {
		r.run("vm stop db")
		r.run("cordon r0")
		check <- r.run("host check r0 --wait 0s")
		r.onShutDown.Store("db", func() { r.run("cordon r1") })
	}
	r.onNextHops.Store(&meanwhile)
	r.run("vm reboot db")
	if got := <-check; got.code == 0 && (listAgent{rig: r, host: "r0h0"}).holds("db") {
		t.Errorf("db has booted on r0h0, after Ferry said: %s", got.stdout)
	}
}

func TestOnlyAStoreThatHasForgottenSomethingMayHaveLostAJob(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	mayBeLost := func() bool {
		_, err := r.api(pki.Operator).GetJob(t.Context(), &ferryv1.GetJobRequest{Id: "unheard-of"})
		answer := new(connect.Error)
		return errors.As(err, &answer) && answer.Meta().Get(ferryv1.MayBeLostHeader) != ""
	}
	if r.afterPowerCut(r.store.Restart); mayBeLost() {
		t.Error("a restart may have lost a job")
	}
	if r.afterPowerCut(r.store.Wipe); !mayBeLost() {
		t.Error("a wipe cannot have lost a job")
	}
}

// The store was wiped between two tries, while web-1 was shut down.
func TestARebootFailsIfTheStoreHasLostOneOfItsVMs(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0h0")
	request := &ferryv1.StopVMsRequest{Names: []string{"web"}, ToStartAgain: true, Sequences: map[string]uint32{"web-0": 1, "web-1": 1}}
	r.expect(0, "vm delete web-1")
	if _, err := r.api(pki.Operator).StopVMs(t.Context(), request); connect.CodeOf(err) != connect.CodeAborted || !strings.Contains(err.Error(), "web-1") {
		t.Errorf("the reboot ended with %v", err)
	}
	if r.record("web-0").Sequence == 1 {
		t.Error("web-0 was not rebooted")
	}
}

func TestAGroupIsNotCalledStoppedWhileTheStoreMayHaveForgottenOneOfItsVMs(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0h0")
	claimed := r.record("web-1")
	claimed.Host = "r1h0"
	r.hold("r0h0", "web-1", nil)
	r.hold("r1h0", "web-1", runningCopy(claimed))
	r.afterPowerCut(func() {
		r.store.Wipe()
		claimed.Incarnation = must.Get(r.ledger.Incarnation(t.Context()))
		must.Do(t, r.ledger.Create(t.Context(), claimed))
	})
	r.expect(3, "vm stop web", "r0h0 has not reported")
	r.expect(0, "vm stop web-1")
}

func TestNoCommandTakesAForgottenVMForOneThatDoesNotExist(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r1h0")
	claimed := r.record("web-1")
	r.hold("r0h0", "web-0", runningCopy(r.record("web-0")))
	r.hold("r1h0", "web-0", nil)
	r.afterPowerCut(func() {
		r.store.Wipe()
		claimed.Incarnation = must.Get(r.ledger.Incarnation(t.Context()))
		must.Do(t, r.ledger.Create(t.Context(), claimed))
	})
	r.expect(0, "host down r0h0") // so that no command waits for its report
	for _, command := range []string{"vm delete web-0", "vm reboot web-0", "vm policy web --max-silence 1s", "vm delete web"} {
		if got := r.run(command); got.code != 3 || !strings.Contains(got.stderr, "r0h0 has not reported") {
			t.Errorf("%s ended with exit code %d\n%s", command, got.code, got.stderr)
		}
	}
	r.expect(0, "host down r0h0 --fenced")
	r.expect(2, "vm delete web-2", "no VM or group")
	r.expect(0, "vm delete web-0", "deleted") // which the controller has put back
	r.expect(0, "vm delete web")
}

func TestADeadHostHoldsUpNoGroupIfTheStoreHasOnlyRestarted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm create web --count 2 --at r1h0")
	r.afterPowerCut(func() {
		r.store.Restart()
		incarnation := must.Get(r.ledger.Incarnation(t.Context()))
		for _, name := range []string{"web-0", "web-1"} { // as their agent would
			r.editRecord(name, func(vm *fleet.VM) { vm.Incarnation = incarnation })
		}
	})
	for _, command := range []string{"vm reboot web", "vm stop web", "vm start web", "vm policy web --max-silence 1s", "vm delete web"} {
		r.expect(0, command)
	}
}

// The first try did nothing, and its answer was lost.
func TestARepeatedRebootDoesNotTakeARoutesRepairForABoot(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	before := r.record("db")
	want := location.At(before.NIC, rigHost("r0h0", 1).Addr, before.Sequence)
	ahead := location.At(before.NIC, rigHost("r1h0", 3).Addr, before.Sequence+1)
	setWrongRoutes := func(wrong ...reflector.Difference) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.wrongRoutes = wrong
	}
	setWrongRoutes(reflector.Difference{VM: "db", Want: &want, Has: &ahead, Hosts: []string{"r0h1", "r1h0"}})
	r.await("the route is repaired", func() bool {
		r.run("audit")
		return r.record("db").Permit.Sequence > before.Sequence
	})
	setWrongRoutes()

	var stopped atomic.Bool
	r.onShutDown.Store("db", func() { stopped.Store(true) })
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set(ferryv1.RepeatedHeader, "true")
	must.Get(r.api(pki.Operator).StopVMs(ctx, &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true, Sequences: map[string]uint32{"db": before.Sequence}}))
	if !stopped.Load() {
		t.Error("the reboot has succeeded, and db was not rebooted")
	}
}

func TestARebootOutlastsBothItsCallerAndItsLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	ctx, interrupt := context.WithCancel(t.Context())
	r.onShutDown.Store("db", func() {
		r.setDead("r0h0", true) // so that this leader cannot boot it
		interrupt()
	})
	_, _ = r.api(pki.Operator).StopVMs(ctx, &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true})
	r.afterLeaderRestarts()
	r.setDead("r0h0", false)
	r.await("db runs again", func() bool { return listAgent{rig: r, host: "r0h0"}.holds("db") })
}

// It runs by itself: if a starved leader lost its term, the repeated reboot would come after the stop.
func TestAStopCallsOffAnUnfinishedReboot(t *testing.T) {
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.onShutDown.Store("db", func() { r.run("vm stop db") })
	got := r.run("vm reboot db")
	if got.code != 1 || !strings.Contains(got.stderr, "another command has stopped") {
		t.Fatalf("the reboot ended with exit code %d\n%s", got.code, got.stderr)
	}
	r.afterLeaderRestarts()
	r.expect(0, "vm list db", "stopped")
	r.wantBoots("db@r0h0")
}

func (r *rig) storedReboot(vm string) []byte {
	return must.Get(r.ledger.Document(r.Context(), "rebooting/"+vm))
}

// The stop comes when the reboot has looked for the last time whether it was called off.
func TestAStopThatIsTooLateToCallOffARebootStopsTheNewCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	ctx, interrupt := context.WithCancel(t.Context())
	stop := make(chan result, 1)
	r.onConfirmAbsent.Store("db", func() {
		interrupt() // so that no election has the reboot repeated
		go func() { stop <- r.run("vm stop db") }()
		r.await("the reboot is called off", func() bool { return len(r.storedReboot("db")) == 0 })
	})
	_, _ = r.api(pki.Operator).StopVMs(ctx, &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true})
	r.await("the reboot is about to boot db", func() bool { return ctx.Err() != nil })
	if got := <-stop; got.code != 0 {
		t.Fatalf("the stop ended with exit code %d\n%s", got.code, got.stderr)
	}
	if eventually(time.Second, func() bool { return listAgent{rig: r, host: "r0h0"}.holds("db") }) {
		t.Error("db runs, and the stop has succeeded")
	}
}

func TestARebootFromABackupBootsNoVMThatHasBeenStoppedSince(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	backup := make(chan []byte, 1)
	r.onShutDown.Store("db", func() { backup <- r.storedReboot("db") })
	r.expect(0, "vm reboot db")
	r.expect(0, "vm stop db")
	stopped := r.record("db")
	r.afterPowerCut(func() {
		r.store.Wipe()
		_, _, err := r.ledger.Swap(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")), stopped) // as its host would
		must.Do(t, errors.Join(err, r.ledger.PutDocument(t.Context(), "rebooting/db", <-backup)))
		r.register(rigHost("r0h0", 1))
		r.setDead("r0h0", false)
	})
	r.await("the reboot has been dealt with", func() bool { return len(r.storedReboot("db")) == 0 })
	if (listAgent{rig: r, host: "r1h0"}).holds("db") {
		t.Error("the restore has booted db")
	}
}

func TestARepeatedRebootKnowsItsOwnBootButNotAnEarlierOne(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm reboot db")
	request := &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true, Sequences: map[string]uint32{"db": r.record("db").Sequence}}
	for range 2 {
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set(ferryv1.RepeatedHeader, "true")
		must.Get(r.api(pki.Operator).StopVMs(ctx, request))
		r.wantBoots("db@r0h0 db@r0h0 db@r0h0")
	}
}
