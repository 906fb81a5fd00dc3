package cli

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bugs 669 and 817.
func TestARestoreKeepsAnExternalVMThatReplacedAnotherAndWithdrawsTheOldRoute(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create gateway --at r0h0 --interface eth1 --mac 02:77:00:00:00:09")
	old, backup := r.record("gateway"), r.backUp()
	r.expect(0, "vm delete gateway")
	r.expect(0, "vm create gateway --at r0h0 --interface eth2 --mac 02:77:00:00:00:0a")
	later := r.record("gateway")
	r.afterPowerCut(func() { r.store.Restore(backup) })
	if r.fenceAndComplete(); r.record("gateway").Spec != later.Spec {
		t.Errorf("after the restore there are:\n%s", r.expect(0, "vm list"))
	}
	withdraws := func(stone ledger.Tombstone) bool { return stone.NIC == old.NIC && stone.Sequence > old.Sequence }
	if tombstones := must.Get(r.ledger.Tombstones(t.Context())); !slices.ContainsFunc(tombstones, withdraws) {
		t.Errorf("nothing withdraws the old route: %v", tombstones)
	}
}
