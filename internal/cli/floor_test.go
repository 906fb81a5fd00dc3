package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestANewVMBeginsAboveTheTombstonesThatHaveBeenDropped(t *testing.T) {
	r := newRig(t)
	floor := ledger.Floor{Sequence: 40, Dropped: 40}
	must.Do(t, r.ledger.SwapFloor(t.Context(), must.Get(r.ledger.Incarnation(t.Context())), ledger.Floor{}, floor))
	r.expect(0, "vm create db --memory 16MiB --tenant acme")
	if vm := must.Get(r.ledger.VM(t.Context(), "db")).VM; vm.Sequence <= floor.Sequence || vm.Permit.Sequence != vm.Sequence {
		t.Errorf("the VM is at sequence %d, and its permit at %d", vm.Sequence, vm.Permit.Sequence)
	}
	r.expect(0, "vm delete db")
}

// The floor would lock out any VM that the ledger lacks when it is raised.
func TestTheFloorRisesOnlyWhileTheLedgerHasEveryVM(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	mayPrune := func() bool { return r.controller.CheckMayPrune(t.Context()) == nil }
	r.expect(0, "vm create db --at r1h0")
	r.await("the controller may prune", mayPrune)

	stray := r.record("db")
	r.expect(0, "vm delete db")
	r.hold("r0h1", "db", runningCopy(stray))
	r.await("a copy without a record holds the floor", func() bool { return !mayPrune() })
	r.hold("r0h1", "db", nil)
	r.await("the controller may prune again", mayPrune)

	r.setDead("r0h0", true)
	r.afterPowerCut(r.store.Wipe)
	if mayPrune() {
		t.Error("the floor may rise before a host has put back its VMs")
	}
	r.expect(0, "host down r0h0 --fenced")
	r.expect(0, "vm create web --at r1h0")
	if mayPrune() {
		t.Error("the floor may rise before a fenced host has put back its stopped VMs")
	}
	r.expect(0, "host remove r0h0")
	r.await("the controller may prune without that host", mayPrune)
}
