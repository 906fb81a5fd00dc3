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
