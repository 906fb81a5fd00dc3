package handover

import (
	"fmt"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAStrayCopyOnADestinationCannotClaimTheRecord(t *testing.T) {
	spec := fleet.Spec{Name: "db-0", NIC: fleet.NIC{VNI: 1}}
	permit := fleet.Permit{Serial: 9, Sequence: 5, Host: "A", MoveID: "m", To: "B"}
	claimedBySource := reclaimed(rebuilt(spec, permit), "A", "y", 5)
	stray := Label{Sequence: 1, Incarnation: "x", Permit: fleet.Permit{Serial: 1, Sequence: 1, Host: "B"}}
	if vm, err := Claim(Record{claimedBySource, true, "y"}, spec, stray, "B"); err == nil {
		t.Errorf("a copy that was deleted before the VM was created again claimed %s@%d", vm.Host, vm.Sequence)
	}
}

func TestClaim(t *testing.T) {
	mine := fleet.Spec{Name: "db-0", NIC: fleet.NIC{VNI: 1}}
	permit := fleet.Permit{Serial: 1, Sequence: 5, Host: "A", MoveID: "m", To: "B"}
	record := func(host string, sequence uint32, state fleet.MoveState, written, now string) Record {
		vm := fleet.VM{Spec: mine, Host: host, Sequence: sequence, Incarnation: written, Move: fleet.Move{ID: "m", From: "A", To: "B", State: state}, Permit: permit}
		return Record{vm, true, now}
	}
	namesake := record("C", 1, "", "x", "x")
	namesake.VM.VNI = 2
	tests := []struct {
		name     string
		host     string
		sequence uint32
		record   Record
		want     string
	}{
		{"a destination settles", "B", 6, record("A", 5, fleet.Open, "x", "x"), "B@6 settled"},
		{"a source aborts", "A", 5, record("A", 5, fleet.Open, "x", "x"), "A@5 aborted"},
		{"a restored store is overruled", "B", 6, record("A", 5, fleet.Open, "x", "y"), "B@1008 settled"},
		{"a restarted store changes no sequence", "A", 5, record("A", 5, fleet.Aborted, "x", "y"), "A@5 aborted"},
		{"unless it has forgotten one", "A", 7, record("A", 5, fleet.Aborted, "x", "y"), "A@1009 aborted"},
		{"or has a move open, whose destination may have used the next", "A", 5, record("A", 5, fleet.Open, "x", "y"), "A@1007 aborted"},
		{"a wiped store is filled in", "B", 6, Record{Incarnation: "y"}, "B@1008 settled"},
		{"a deleted VM stays deleted", "B", 6, Record{Incarnation: "x"}, "error"},
		{"a namesake is left alone", "B", 6, namesake, "error"},
		{"so is a VM recovered elsewhere", "B", 6, record("A", 7, fleet.Aborted, "x", "x"), "error"},
	}
	for _, test := range tests {
		label := Label{Sequence: test.sequence, Incarnation: "x", Move: fleet.Move{ID: "m", From: "A", To: "B"}, Permit: permit}
		vm, err := Claim(test.record, mine, label, test.host)
		got := fmt.Sprintf("%s@%d %s", vm.Host, vm.Sequence, vm.Move.State)
		if err != nil {
			got = "error"
		}
		if got != test.want {
			t.Errorf("%s: got %s (%v), want %s", test.name, got, err, test.want)
		}
	}
}

// The backup was taken during a move. The store was then wiped, and the VM went elsewhere under a
// permit from a controller whose clock was slow.
func TestACopyThatHasOutlivedAWipeClaimsARecordFromBeforeIt(t *testing.T) {
	spec := fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}
	unused := fleet.Permit{Serial: 60, Sequence: 1, Host: "a", MoveID: "first", To: "b"}
	backup := Record{VM: fleet.VM{Spec: spec, Host: "a", Sequence: 1, Incarnation: "1", Permit: unused, Move: unused.Move()}, Exists: true, Incarnation: "3"}
	later := fleet.Permit{Serial: 2, Sequence: 1 + recoveryStep + restoreJump, Host: "a", MoveID: "second", To: "c"}
	label := Label{Sequence: later.Sequence + 1, Incarnation: "2", Move: later.Move(), Permit: later}

	claimed, err := Claim(backup, spec, label, "c")
	if err != nil || claimed.Host != "c" || CheckWrite("c", backup, claimed) != nil {
		t.Errorf("the claim is %+v, %v; the store says %v", claimed, err, CheckWrite("c", backup, claimed))
	}
	claimed.VNI = 2
	if CheckWrite("c", backup, claimed) == nil {
		t.Error("an older VM of the same name took the record")
	}
}

// The VM is booted from an old backup under a slow clock, and then a newer backup is restored.
func TestACopyClaimsItsRecordFromANewerBackupThanItWasBootedFrom(t *testing.T) {
	spec := fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}
	older := fleet.VM{Spec: spec, Host: "a", Sequence: 1, Incarnation: "1", Permit: fleet.Permit{Serial: 10, Sequence: 1, Host: "a"}}
	newer := fleet.VM{Spec: spec, Host: "b", Sequence: 5, Incarnation: "1", Permit: fleet.Permit{Serial: 60, Sequence: 5, Host: "b"}}
	booted := Reboot(Record{VM: older, Exists: true, Incarnation: "2"})
	label := Label{Sequence: booted.Sequence, Incarnation: "2", Permit: fleet.Permit{Serial: 11, Sequence: booted.Sequence, Host: "a"}}
	if _, err := Claim(Record{VM: newer, Exists: true, Incarnation: "3"}, spec, label, "a"); err != nil {
		t.Error(err)
	}
}
