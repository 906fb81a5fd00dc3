package cli

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are about commands whose caller and leader both go away in the middle.

// interrupt runs a command until one of the rig's hooks is called for db. It then ends the command and
// the leader, and starts another leader.
func (r *rig) interrupt(command string, at *sync.Map) {
	r.Helper()
	caller, giveUp := context.WithCancel(r.Context())
	defer giveUp()
	stopped := make(chan struct{})
	at.Store("db", func() {
		go func() {
			defer close(stopped)
			r.stopController()
		}()
		r.await("the term has ended", func() bool { return connect.CodeOf(r.controller.CheckMayPrune(r.Context())) == connect.CodeUnavailable })
		giveUp()
	})
	if got := r.runUntil(caller, command); got.code == 0 {
		r.Fatalf("%s was not interrupted", command)
	}
	<-stopped
	r.afterLeaderRestarts()
}

func (r *rig) awaitRunning(vm, host string) {
	r.Helper()
	r.await(vm+" runs on "+host, func() bool { return listAgent{rig: r, host: host}.holds(vm) && !r.record(vm).Stopped })
	r.await("its goal has been removed", func() bool { return len(r.storedReboot(vm)) == 0 })
}

// Its first host cannot run the VM, whose record has just been marked as stopped for the next host.
func TestACreateOutlastsBothItsCallerAndItsLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.unfitHosts.Store("r0h0", "it lacks sha-ni")
	r.interrupt("vm create db --at r0", &r.onConfirmAbsent)
	r.awaitRunning("db", "r0h1")
	r.wantBoots("db@r0h1")
}

func TestAnInterruptedCreateThatNoHostWillBootLeavesNoRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.unfitHosts.Store("r0h0", "it lacks sha-ni")
	r.interrupt("vm create db --at r0h0", &r.onConfirmAbsent)
	r.await("the record has gone", func() bool { return r.record("db").Name == "" })
}

func TestAStartOutlastsBothItsCallerAndItsLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.hold("r0h0", "db", nil)
	r.interrupt("vm start db --at r1", &r.onConfirmAbsent)
	r.awaitRunning("db", "r1h0")
	r.wantBoots("db@r0h0 db@r1h0")
}

// Bug 975.
func TestAStartThatHasBegunOutlastsItsCaller(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm stop db")
	caller, giveUp := context.WithCancel(r.Context())
	defer giveUp()
	r.onConfirmAbsent.Store("db", func() {
		giveUp()
		time.Sleep(200 * time.Millisecond) // for the controller to notice; if it has not, the test only proves less
	})
	r.runUntil(caller, "vm start db")
	r.awaitRunning("db", "r0h0")
}

func TestAStartComesAfterAStopThatAnEarlierLeaderHasLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	db := r.record("db")
	r.stopController()
	must.Do(t, r.ledger.PutDocument(t.Context(), "rebooting/db", lifecycle.Goal{Kind: lifecycle.Stop, VM: "db"}.For(db, ferryv1.Running, db.Incarnation).Encode()))
	r.afterLeaderRestarts()
	r.expect(0, "vm start db")
	r.wantBoots("db@r0h0 db@r0h0")
	r.awaitRunning("db", "r0h0")
}

func TestARebootThatTheLastReleaseHasStoredIsFinished(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create running --at r0h0")
	r.expect(0, "vm create halted --at r1h0")
	r.expect(0, "vm stop halted")
	r.stopController()
	for _, vm := range []fleet.VM{r.record("running"), r.record("halted")} {
		document := fmt.Appendf(nil, `{"vm":%q,"mac":%q,"sequence":%d,"grace":1000000000,"may_stay":true,"incarnation":%q,"stopped":%v}`, vm.Name, vm.MAC, vm.Sequence, vm.Incarnation, vm.Stopped)
		must.Do(t, r.ledger.PutDocument(t.Context(), "rebooting/"+vm.Name, document))
	}
	r.afterLeaderRestarts()
	r.awaitRunning("running", "r0h0")
	r.awaitRunning("halted", "r1h0")
	if r.record("running").Sequence == 1 {
		t.Error("the VM that was running has not been rebooted")
	}
}

// Bug 978. The host has room for the VM only once.
func TestAStartThatANewLeaderFinishesDoesNotTakeItsOwnRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --memory 768MiB")
	r.hold("r0h0", "db", nil)
	r.interrupt("vm start db --at r0h0", &r.onConfirmAbsent)
	r.awaitRunning("db", "r0h0")
}
