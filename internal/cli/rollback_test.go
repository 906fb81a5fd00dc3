package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
)

// snapshot returns what puts a VM's record, the census and the controller's disk back to now, and
// restarts the store. No job outlasts that.
func (r *rig) snapshot(vm string) (rollBack func()) {
	record, disk, census := r.record(vm), must.Get(os.ReadFile(r.disk)), must.Get(r.ledger.Document(r.Context(), "census"))
	return func() {
		r.editRecord(vm, func(vm *fleet.VM) { *vm = record })
		must.Do(r, r.ledger.PutDocument(r.Context(), "census", census))
		must.Do(r, os.WriteFile(r.disk, disk, 0o600))
		for _, prefix := range []string{"jobs/", "events/draft/"} {
			for _, d := range must.Get(r.ledger.Documents(r.Context(), prefix)) {
				must.Do(r, r.ledger.PutDocument(r.Context(), d.Key, nil))
			}
		}
		r.store.Restart()
	}
}

// permitMove returns once the VM's host has been told to move it. It calls then before the host answers.
func (r *rig) permitMove(vm, to string, then func()) (permit fleet.Permit) {
	r.Helper()
	var first sync.Once
	var sent atomic.Bool
	r.onSend.Store(vm, func(p fleet.Permit) {
		first.Do(func() {
			permit = p
			then()
			sent.Store(true)
		})
	})
	r.await("the move is accepted", func() bool { return r.run("move "+vm+" --detach --id the-move --to "+to).code == 0 })
	r.await("the source has its permit", sent.Load)
	return permit
}

// claim has the VM's host say that it still runs the VM, whether or not that is true.
func (r *rig) claim(name string) {
	entry := must.Get(r.ledger.VM(r.Context(), name))
	vm := entry.VM
	claimed := must.Get(handover.Claim(handover.Record(entry), vm.Spec, handover.Label{Sequence: vm.Sequence, Permit: vm.Permit}, vm.Host))
	r.editRecord(name, func(vm *fleet.VM) { *vm = claimed })
}

// The source lies, and the destination is silent.
func TestAMoveIsNotForgottenIfTheControllersGoBackWithTheStore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h1")
	rollBack := r.snapshot("web")
	r.permitMove("web", "r0h0", func() { // the heralds hear nothing later
		r.setDead("r0h1", true)
		r.setDead("r1h0", true)
	})
	r.afterPowerCut(func() {
		r.setDead("r0h1", false)
		r.setDead("r1h0", false)
		rollBack()
		r.claim("web")
	})
	r.await("the heralds have been heard", func() bool { // before that, no reclaimed VM moves anyway
		var now recovery.State
		must.Do(t, json.Unmarshal(must.Get(r.ledger.Document(t.Context(), "census")), &now))
		return now.Heard && now.Incarnation == r.record("web").Incarnation
	})
	r.expect(3, "move web --to r1h0 --dry-run --deadline 3s", "may be running on r0h0")
	r.expect(0, "host down r0h0 --fenced")
	r.expect(0, "move web --to r1h0 --dry-run")
}

// The control plane goes back to after the order's checkpoint, and to before the move's permit, so no
// herald knows better. The source lies, the destination is silent, and no table has the move's route.
func TestAMoveIsNotForgottenIfAllGoBackToJustBeforeItsPermit(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h1")
	r.expect(0, "vm create other --at r0h1")
	var rollBack func()
	r.permitMove("web", "r0h0", func() { rollBack = r.snapshot("web") })
	r.stopController()
	r.afterPowerCut(func() {
		r.hostLists.Clear()
		rollBack()
		must.Do(t, r.ledger.UpdateDocument(t.Context(), recovery.StateKey, func(old []byte) ([]byte, error) {
			var state recovery.State
			must.Do(t, json.Unmarshal(old, &state))
			state.Permitted = nil
			return json.Marshal(state)
		}))
		r.claim("web")
		r.claim("other")
	})
	r.await("the other VM can be moved", func() bool { return r.run("move other --to r1h0 --dry-run").code == 0 })
	r.expect(3, "move web --to r1h0 --dry-run --deadline 3s", "may be running on r0h0")

	r.setDead("r0h0", false)
	r.await("web can be moved", func() bool { return r.run("move web --to r1h0 --dry-run").code == 0 })
	r.await("the plan has been dropped", func() bool { return len(must.Get(r.ledger.Documents(t.Context(), "planned/"))) == 0 })
}

// Any of the silent heralds may have heard of a move.
func TestNoReclaimedVMMovesAfterAPowerCutUntilHalfOfTheHeraldsAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	setRackDead := func(dead bool) {
		for i := range 15 {
			r.setDead(fmt.Sprint("r2h", i), dead)
		}
	}
	for i := range 15 {
		r.register(rigHost(fmt.Sprint("r2h", i), byte(10+i)))
	}
	r.expect(0, "vm create web --at r0h1")
	r.afterPowerCut(func() {
		setRackDead(true)
		r.store.Restart()
		r.claim("web")
	})
	r.expect(3, "move web --to r1h0 --dry-run --deadline 3s", "may be running on r0h0")
	setRackDead(false)
	r.await("web can be moved, though r0h0 is dead", func() bool { return r.run("move web --to r1h0 --dry-run").code == 0 })
}

// The heralds know no more than the census, so this looks like a plain restart.
func TestAVMWaitsForItsDestinationIfAllHaveGoneBackToTheMiddleOfItsMove(t *testing.T) {
	t.Parallel()
	for name, opened := range map[string]bool{"permitted": false, "opened": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.expect(0, "vm create web --at r0h1")
			r.expect(0, "vm create other --at r0h1")
			var rollBack func()
			permit := r.permitMove("web", "r0h0", func() { rollBack = r.snapshot("web") })
			r.afterPowerCut(func() {
				r.hostLists.Clear()
				rollBack()
				if opened {
					r.editRecord("web", func(vm *fleet.VM) { vm.Permit, vm.Move = permit, permit.Move() })
				}
				r.claim("web")
				r.claim("other")
			})
			r.await("the other VM can be moved", func() bool { return r.run("move other --to r1h0 --dry-run").code == 0 })
			r.expect(3, "move web --to r1h0 --dry-run --deadline 3s", "may be running on r0h0")
		})
	}
}

func TestADeadDestinationHoldsUpNoVMIfAControllerHasOutlivedTheStoresRestart(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h1")
	r.setDead("r0h0", true)
	r.store.Restart()
	incarnation := must.Get(r.ledger.Incarnation(t.Context()))
	r.editRecord("web", func(vm *fleet.VM) {
		vm.Incarnation, vm.Reclaimed, vm.AbortPresumed = incarnation, true, true
		vm.Move = fleet.Move{ID: "m", From: "r0h1", To: "r0h0", State: fleet.Aborted}
	})
	r.await("web can be moved", func() bool { return r.run("move web --to r1h0 --dry-run").code == 0 })
}

// The clock was a day ahead of the present one when the newer backup's permit was issued.
func TestASlowClocksPermitOutranksAnyNewerBackup(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"controller", "heralds"} {
		t.Run(witness, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.expect(0, "vm create web --at r0h1")
			rollBack := r.snapshot("web")
			r.editRecord("web", func(vm *fleet.VM) { vm.Permit.Serial += (24 * time.Hour).Microseconds() })
			r.expect(0, "vm reboot web")
			newer := r.record("web")
			r.stopController()
			disk := must.Get(os.ReadFile(r.disk))
			rollBack()
			if witness == "controller" {
				must.Do(t, os.WriteFile(r.disk, disk, 0o600))
				r.hostLists.Clear()
			}
			r.claim("web")
			r.afterLeaderRestarts()

			if moved := r.permitMove("web", "r1h0", func() {}); moved.Serial <= newer.Permit.Serial {
				t.Errorf("the move's permit has the serial %d, and the newer backup's %d", moved.Serial, newer.Permit.Serial)
			}
		})
	}
	t.Run("boot", func(t *testing.T) {
		t.Parallel()
		r := newRig(t)
		r.expect(0, "vm create web --at r0h1")
		rollBack := r.snapshot("web")
		r.editRecord("web", func(vm *fleet.VM) { vm.Permit.Serial += (24 * time.Hour).Microseconds() })
		r.expect(0, "vm reboot web")
		newer := r.record("web")
		r.stopController()
		r.hold("r0h1", "web", nil)
		rollBack()
		r.afterLeaderRestarts()
		r.await("web starts", func() bool { return r.run("vm start web --at r1h0").code == 0 })

		booted := r.record("web")
		newer.Sequence = booted.Sequence // which leaves only the serials to tell
		restored := handover.Record{VM: newer, Exists: true, Incarnation: "third"}
		if _, err := handover.Claim(restored, booted.Spec, handover.Label{Sequence: booted.Sequence, Permit: booted.Permit}, "r1h0"); err != nil {
			t.Error(err)
		}
	})
}

// Such a host answers its polls, and lets every call to keep a list run out of time.
func TestAHeraldWhoseDiskIsFrozenIsNotWaitedForAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var calls atomic.Int32
	r.onKeepList.Store("r0h0", func(call context.Context) {
		if <-call.Done(); calls.Add(1) > 3 {
			<-t.Context().Done() // so a caller that still waited would do so for ever
		}
	})
	for i := 0; calls.Load() < 5; i++ {
		r.expect(0, fmt.Sprint("network create acme", i, " --subnet 10.1.0.0/24"))
		time.Sleep(100 * time.Millisecond)
	}
	r.expect(0, "vm create web --at r0h1")
	r.permitMove("web", "r1h0", func() {})
}

func TestANewVMsPermitOutranksADeletedOnesWhileTheClockIsBehind(t *testing.T) {
	t.Parallel()
	createAgainBehindTheReserve(newRig(t), t, func() {})
}

func TestANewVMsPermitOutranksADeletedOnesUnderTheNextLeaderToo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	createAgainBehindTheReserve(r, t, func() { r.afterPowerCut(func() {}) })
}

// The clock was a day ahead when the first VM got its last permit, and neither the store nor the leader has restarted.
func TestANewVMsPermitOutranksADeletedOnesAfterTheClockIsPutBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h1")
	r.editRecord("web", func(vm *fleet.VM) { vm.Permit.Serial += (24 * time.Hour).Microseconds() })
	deleted := r.record("web").Permit
	r.expect(0, "vm delete web")
	r.expect(0, "vm create web --at r1h0")
	if created := r.record("web").Permit; created.Serial <= deleted.Serial {
		t.Errorf("the new VM's permit has the serial %d, and the deleted one's %d", created.Serial, deleted.Serial)
	}
}

// The serials that were reserved are a day ahead of the clock, so it orders no permits.
func createAgainBehindTheReserve(r *rig, t testing.TB, afterDeletion func()) {
	r.expect(0, "vm create other --at r0h1")
	r.editRecord("other", func(vm *fleet.VM) { vm.Permit.Serial += (24 * time.Hour).Microseconds() })
	r.expect(0, "vm reboot other")
	r.afterPowerCut(r.store.Restart)

	r.expect(0, "vm create web --at r0h1")
	for range 10 { // each permit raises the serial by one, and so might a create that has to be repeated
		r.expect(0, "vm reboot web")
	}
	deleted := r.record("web").Permit
	r.expect(0, "vm delete web")
	afterDeletion()
	r.expect(0, "vm create web --at r1h0")
	if created := r.record("web").Permit; created.Serial <= deleted.Serial {
		t.Errorf("the new VM's permit has the serial %d, and the deleted one's %d", created.Serial, deleted.Serial)
	}
}

// The host was down when the backup was taken. It has come back since, and only its agent has stopped.
func TestAHostThatABackupDeclaresDownIsNotSafeToPowerOff(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0h0")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.expect(0, "host check r0h0")

	r.afterPowerCut(r.store.Restart)
	r.expect(0, "host check r0h0") // the store has forgotten nothing

	r.afterPowerCut(func() {
		must.Do(t, r.ledger.PutDocument(t.Context(), ledgerv1.RestoreMark, []byte("today")))
		r.store.Restart()
	})
	r.expect(3, "host check r0h0 --wait 0s", "the agent of r0h0 does not answer")

	r.expect(0, "host down r0h0")
	r.afterPowerCut(func() {})
	r.expect(0, "host check r0h0")
}

// No agent is there to renew its record.
func TestAServerBehindAThirdPartyIsStillRunningAfterTheStoreRestarts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create server --at frr --interface server --mac 02:00:00:00:00:09")
	r.expect(0, "vm list server", "running")
	r.afterPowerCut(r.store.Restart)
	r.expect(0, "vm list server", "running")
}

// restoreRack restores a backup in which r0h1 is in the rack r1. The controller is stopped meanwhile.
func (r *rig) restoreRack(meanwhile func()) {
	r.stopController()
	must.Do(r, r.ledger.UpdateHosts(r.Context(), []string{"r0h1"}, func(h *fleet.Host) { h.Rack = "r1" }))
	must.Do(r, r.ledger.PutDocument(r.Context(), ledgerv1.RestoreMark, []byte("today")))
	r.store.Restart()
	meanwhile()
	r.startController()
	r.await("a controller leads", func() bool { return r.run("host list").code == 0 })
}

func TestARestoreTakesNoHostOutOfItsRack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r1h0")
	backup := must.Get(r.ledger.Document(t.Context(), "census"))
	r.expect(0, "vm create db --at r1h0") // which begins a new edition, as a change of rack does
	r.restoreRack(func() {
		must.Do(t, r.ledger.PutDocument(t.Context(), "census", backup))
		r.setDead("r0h1", true)
	})
	if h := must.Get(r.ledger.Host(t.Context(), "r0h1")); h.Rack != "r0" {
		t.Errorf("r0h1 is in %s", h.Rack)
	}
}

// The controller has lost its disk too, so only the host knows.
func TestARackIsNotSafeWhileARestoredHostSaysThatItIsThere(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restoreRack(func() {
		must.Do(t, os.RemoveAll(r.disk))
		r.refusedRacks.Store("r0h1", "r0")
	})
	r.expect(0, "cordon r0")
	r.await("the host has been heard", func() bool {
		return strings.Contains(r.run("host check r0 --wait 0s").stdout, "r0h1 says that it is in r0")
	})
	r.expect(3, "host check r0 --wait 0s", "ferry cordon r0h1")
}

// restoreRackThatOnlyTheHostKnows returns once the leader has heard that r0h1 is in r0.
func (r *rig) restoreRackThatOnlyTheHostKnows() {
	r.restoreRack(func() {
		must.Do(r, os.RemoveAll(r.disk))
		r.refusedRacks.Store("r0h1", "r0")
	})
	r.awaitVouching()
}

func TestAnAuditNamesARestoredHostThatSaysItIsInAnotherRack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restoreRackThatOnlyTheHostKnows()
	r.expect(1, "audit", "r0h1 says that it is in r0", "ferry cordon r0h1")
	r.refusedRacks.Store("r0h1", "r1") // some other setting is refused
	r.await("the audit is clean", func() bool { return r.run("audit").code == 0 })
}

func TestADrainMovesNoVMToARestoredHostThatSaysItIsInTheRack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restoreRackThatOnlyTheHostKnows()
	r.expect(0, "vm create web --at r0h0")
	r.expect(0, "cordon r1h0")

	got := r.run("drain r0 --dry-run")
	if regexp.MustCompile(`web .* r0h0 +r0h1 `).MatchString(got.stdout) {
		t.Errorf("the drain would move web to r0h1, which is in r0:\n%s", got.stdout)
	}
}
