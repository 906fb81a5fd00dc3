package handover

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Whatever record a host finds after its copy has shut down, it makes only writes that the
// store allows, and stops the VM only if that copy was the VM.
func TestRecordingAShutdown(t *testing.T) {
	db := fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}
	onA := fleet.Permit{Serial: 1, Sequence: 5, Host: "A"}
	toB := fleet.Permit{Serial: 2, Sequence: 5, Host: "A", MoveID: "1", To: "B"}
	now := func(vm fleet.VM) Record { return Record{vm, true, "now"} }
	restored := func(vm fleet.VM) Record { return Record{vm, true, "later"} }

	atRest := fleet.VM{Spec: db, Host: "A", Sequence: 5, Incarnation: "now", Permit: onA}
	open := Open(now(atRest), toB)
	ranOnA := Label{}.Agree(now(atRest))
	ranOnB := Label{Move: toB.Move()}.Agree(now(settled(open)))
	tests := []struct {
		story, host string
		label       Label
		record      Record
		stops       bool
	}{
		{"the VM is at rest", "A", ranOnA, now(atRest), true},
		{"it was being sent away", "A", ranOnA, now(open), true},
		{"it had just arrived", "B", ranOnB, now(open), true},
		{"the store was restored meanwhile", "A", ranOnA, restored(atRest), true},
		{"the store was wiped meanwhile", "A", ranOnA, Record{Incarnation: "later"}, true},
		{"it has been booted again", "A", ranOnA, now(Reboot(now(atRest))), false},
		{"it has been booted again, and is moving", "A", ranOnA, now(Open(now(Reboot(now(atRest))), toB)), false},
		{"its source has recovered it", "B", ranOnB, now(recovered(open)), false},
		{"it has been deleted", "A", ranOnA, Record{Incarnation: "now"}, false},
	}
	for _, test := range tests {
		r, label := test.record, test.label
		for next, needed := Stop(r, db, label, test.host); needed; next, needed = Stop(r, db, label, test.host) {
			if err := CheckWrite(test.host, r, next); err != nil {
				t.Fatalf("%s: %v", test.story, err)
			}
			r.VM, r.Exists = next, true
			label = label.Agree(r)
		}
		switch {
		case !test.stops && r != test.record:
			t.Errorf("%s: the record was changed to %+v", test.story, r)
		case test.stops && (!r.VM.Stopped || r.VM.Host != test.host || r.VM.Move.UnderWay() || MayBoot(r, db, test.host)):
			t.Errorf("%s: the record ends as %+v", test.story, r)
		}
	}

	if CheckWrite("B", now(atRest), stopped(atRest)) == nil || CheckWrite("A", now(open), stopped(open)) == nil {
		t.Error("a host may stop another's VM, or one whose move is open")
	}
	if CheckWrite("A", now(stopped(atRest)), Open(now(stopped(atRest)), toB)) == nil {
		t.Error("a host may open the move of a stopped VM")
	}
	claimed, err := Claim(now(stopped(atRest)), db, ranOnA, "A")
	if err != nil || claimed != atRest || CheckWrite("A", now(stopped(atRest)), claimed) != nil {
		t.Errorf("a running copy cannot take back a stop that landed late: %+v, %v", claimed, err)
	}
}
