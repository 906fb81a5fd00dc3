package handover

import (
	"math"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// TestWhatAHostMayWrite tries the lies. TestEveryHistory shows that every honest
// write is allowed.
func TestWhatAHostMayWrite(t *testing.T) {
	// The VM was created on Z, came to A, and is now to go to B.
	db := fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}
	onZ := fleet.Permit{Serial: 1, Sequence: 4, Host: "Z"}
	toA := fleet.Permit{Serial: 2, Sequence: 4, Host: "Z", MoveID: "1", To: "A"}
	toB := fleet.Permit{Serial: 3, Sequence: 5, Host: "A", MoveID: "2", To: "B"}

	now := func(vm fleet.VM) Record { return Record{vm, true, "now"} }
	with := func(vm fleet.VM, edit func(*fleet.VM)) fleet.VM { edit(&vm); return vm }
	restored := func(vm fleet.VM) Record { vm.Incarnation = "then"; return now(vm) }
	wiped := Record{Incarnation: "now"}
	claim := func(host string, permit fleet.Permit, highest uint32) fleet.VM {
		return reclaimed(rebuilt(db, permit), host, "now", highest)
	}
	atRest := with(settled(rebuilt(db, toA)), func(vm *fleet.VM) { vm.Sequence, vm.Incarnation = 5, "now" })
	open := Open(now(atRest), toB)
	reclaimedByA := now(confirmed(atRest, "now"))
	toBAfterRestore := toB
	toBAfterRestore.Incarnation = "now"
	last := with(atRest, func(vm *fleet.VM) { vm.Sequence = fleet.MaxSequence })
	poisoned := with(atRest, func(vm *fleet.VM) { vm.Sequence = math.MaxUint32 })

	tests := []struct {
		name, host string
		record     Record
		next       fleet.VM
		allowed    bool
	}{
		{"the owner opens a permitted move", "A", now(atRest), open, true},
		{"the owner opens a move that was permitted after a restore", "A", reclaimedByA, Open(reclaimedByA, toBAfterRestore), true},
		{"the owner opens one that was permitted before it", "A", reclaimedByA, Open(reclaimedByA, toB), false},
		{"the source aborts", "A", now(open), aborted(open), true},
		{"the source recovers the VM", "A", now(open), recovered(open), true},
		{"the destination aborts", "B", now(open), aborted(open), true},
		{"the destination aborts after a restore", "B", restored(open), aborted(restored(open).VM), true},
		{"the destination declines a pause", "B", now(declined(open, 1)), declined(open, 2), true},
		{"the destination settles after it declined a pause", "B", now(declined(open, 1)), settled(open), true},
		{"the destination settles", "B", now(open), settled(open), true},
		{"the owner fills in a wiped store", "A", wiped, claim("A", toA, 5), true},
		{"a former owner gets there first", "Z", wiped, claim("Z", onZ, MaxDrift), true},
		{"the owner overrules the former owner", "A", now(claim("Z", onZ, 4)), claim("A", toA, 1006), true},
		{"the owner overrules its last source", "A", now(claim("Z", toA, 4)), claim("A", toA, 1006), true},

		{"a host invents a VM", "C", wiped, fleet.VM{Spec: db, Host: "C", Sequence: 1, Incarnation: "now"}, false},
		{"a host invents an open move", "A", wiped, open, false},
		{"a stranger takes a VM", "C", now(atRest), with(atRest, func(vm *fleet.VM) { vm.Host, vm.Sequence = "C", 6 }), false},
		{"a stranger uses a permit that it read in the ledger", "C", wiped, claim("C", toB, 5), false},
		{"the owner confirms a restored record", "A", restored(atRest), confirmed(atRest, "now"), true},
		{"a stranger confirms it", "C", restored(atRest), confirmed(atRest, "now"), false},
		{"a stranger claims a restored record", "C", restored(atRest), reclaimed(atRest, "C", "now", 5), false},
		{"a stranger settles a move", "C", now(open), settled(open), false},
		{"a stranger aborts a move", "C", now(open), aborted(open), false},
		{"the destination opens the move", "B", now(atRest), open, false},
		{"the destination settles after the abort", "B", now(aborted(open)), settled(open), false},
		{"the destination disputes a recorded abort after a restore", "B", restored(aborted(open)), claim("B", toB, 5), false},
		{"the destination settles at a higher sequence", "B", now(open), with(settled(open), func(vm *fleet.VM) { vm.Sequence++ }), false},
		{"the source declines a pause", "A", now(open), declined(open, 1), false},
		{"the destination takes back that it declined a pause", "B", now(declined(open, 2)), declined(open, 1), false},
		{"the destination declines a pause after the abort", "B", now(aborted(open)), declined(aborted(open), 1), false},
		{"the source settles", "A", now(open), settled(open), false},
		{"the source takes the VM back once it has settled", "A", now(settled(open)), recovered(open), false},
		{"the source does so after a restore", "A", restored(settled(open)), claim("A", toB, 6), false},
		{"the source does so after its destination's claim", "A", now(claim("B", toB, 6)), claim("A", toB, 1008), false},
		{"the source passes off a restored move as aborted", "A", restored(open), aborted(restored(open).VM), false},
		{"a former owner claims a restored record", "Z", restored(atRest), claim("Z", onZ, 5), false},
		{"a former owner overrules the owner's claim", "Z", now(claim("A", toA, 5)), claim("Z", onZ, 1007), false},
		{"a host claims with a new permit though nothing was restored", "B", now(atRest), claim("B", toB, 5), false},
		{"the owner uses a permit twice", "A", now(aborted(open)), open, false},
		{"the owner moves the VM with no permit", "A", now(atRest), with(open, func(vm *fleet.VM) { vm.Permit = toA }), false},
		{"the owner changes the destination", "A", now(atRest), with(open, func(vm *fleet.VM) { vm.Move.To = "C" }), false},
		{"the owner changes the disk", "A", now(open), with(aborted(open), func(vm *fleet.VM) { vm.Guest.Disk = "/etc/shadow" }), false},
		{"the owner changes the tenant after a restore", "A", restored(atRest), with(claim("A", toA, 5), func(vm *fleet.VM) { vm.VNI++ }), false},
		{"the owner gives the VM away", "A", now(atRest), with(atRest, func(vm *fleet.VM) { vm.Host, vm.Sequence = "B", 6 }), false},
		{"the owner raises the sequence", "A", now(atRest), with(atRest, func(vm *fleet.VM) { vm.Sequence++ }), false},
		{"the owner lowers the sequence", "A", now(atRest), with(atRest, func(vm *fleet.VM) { vm.Sequence-- }), false},
		{"the owner claims twice", "A", now(claim("A", toA, 5)), claim("A", toA, 1007), false},
		{"a claim jumps too far", "A", wiped, claim("A", toA, 5+MaxDrift), false},
		{"a move begins at the last sequence", "A", now(last), Open(now(last), toB), false},
		{"a claim wraps around", "A", restored(poisoned), claim("A", toA, math.MaxUint32), false},
	}
	for _, test := range tests {
		if err := CheckWrite(test.host, test.record, test.next); (err == nil) != test.allowed {
			t.Errorf("%s: got %v", test.name, err)
		}
	}
}
