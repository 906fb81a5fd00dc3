package handover

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The VM has moved from A to B, and was stopped there.
func TestAStoppedVMIsPutBackUnlessTheStoreKnowsBetter(t *testing.T) {
	spec := fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}
	onA := fleet.VM{Spec: spec, Host: "A", Sequence: 1, Incarnation: "then", Permit: fleet.Permit{Serial: 1, Sequence: 1, Host: "A"}}
	moving := Open(Record{VM: onA}, fleet.Permit{Serial: 2, Sequence: 1, Host: "A", MoveID: "m", To: "B"})
	kept := Record{VM: stopped(settled(moving)), Exists: true, Incarnation: "then"}
	kept.VM.DiskGeneration = 7
	if err := CheckWrite("B", Record{settled(moving), true, "then"}, kept.VM); err != nil || Reboot(kept).DiskGeneration != 7 {
		t.Errorf("the disk's generation does not reach the next boot: %v", err)
	}
	onC := fleet.VM{Spec: spec, Host: "C", Sequence: 4, Incarnation: "then", Permit: fleet.Permit{Serial: 3, Sequence: 4, Host: "C"}}

	otherPolicy := settled(moving) // which, like all that release 0.1 has set, is not signed
	otherPolicy.Policy.MaxSilence = 1
	stoppedWithIt := kept.VM
	stoppedWithIt.Policy = otherPolicy.Policy

	for name, test := range map[string]struct{ found, want fleet.VM }{
		"no record":               {fleet.VM{}, kept.VM},
		"before the move":         {onA, kept.VM},
		"in the move":             {moving, kept.VM},
		"before the stop":         {settled(moving), kept.VM},
		"with another policy":     {otherPolicy, stoppedWithIt},
		"after the stop":          {kept.VM, kept.VM},
		"started elsewhere since": {onC, onC},
	} {
		r := Record{VM: test.found, Exists: test.found.Name != "", Incarnation: "now"}
		next, needed := PutBack(r, kept, "B")
		if next != test.want || needed != (next != r.VM) {
			t.Errorf("%s: got %+v, %v", name, next, needed)
		}
		if !needed {
			continue
		}
		if err := CheckWrite("B", r, next); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		current, ahead := next, next
		current.Incarnation = "now"
		ahead.Sequence += 2 * MaxDrift
		if CheckWrite("C", r, next) == nil || CheckWrite("B", r, current) == nil || CheckWrite("B", r, ahead) == nil {
			t.Errorf("%s: the store takes a record that no permit bears out", name)
		}
	}

	wiped, mayRun := Record{Incarnation: "now"}, Record{running(kept.VM), true, "then"}
	if next, needed := PutBackUnknown(wiped, mayRun, "B"); !needed || next != mayRun.VM || CheckWrite("B", wiped, next) != nil || CheckWrite("C", wiped, next) == nil {
		t.Errorf("for a stuck keeper, the record comes back as %+v, or only from another host", next)
	}

	r := Record{VM: kept.VM, Exists: true, Incarnation: "now"}
	next, err := Claim(r, spec, Label{Sequence: 4, Incarnation: "then", Permit: onC.Permit}, "C")
	if err != nil || next.Host != "C" || next.Stopped || CheckWrite("C", r, next) != nil {
		t.Errorf("a host that runs the VM cannot overrule the record that was put back: %+v, %v", next, err)
	}
}

// The VM was booted again after the backup, and then died with its host.
func TestARestoreDoesNotMakeALostVMAStoppedOne(t *testing.T) {
	backup := fleet.VM{Spec: fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}, Host: "A", Sequence: 1, Incarnation: "then", Permit: fleet.Permit{Serial: 1, Sequence: 1, Host: "A"}}
	kept := Record{VM: backup, Exists: true, Incarnation: "then"}
	kept.VM.Sequence, kept.VM.Permit = 3, fleet.Permit{Serial: 2, Sequence: 3, Host: "A"}
	restored := Record{VM: backup, Exists: true, Incarnation: "now"}
	if next, needed := PutBack(restored, kept, "A"); needed {
		t.Errorf("the record of a lost VM became %+v", next)
	}
	for news, change := range map[string]func(*fleet.VM){
		"a later VM of the same name": func(vm *fleet.VM) { vm.VNI = 2 },
		"a later policy":              func(vm *fleet.VM) { vm.Policy.MaxSilence, vm.Signed.Serial = 1, 1 },
		"a later disk":                func(vm *fleet.VM) { vm.DiskGeneration = 1 },
	} {
		later := kept
		change(&later.VM)
		if next, _ := PutBack(restored, later, "A"); next.Spec != later.VM.Spec || next.DiskGeneration != later.VM.DiskGeneration {
			t.Errorf("%s was forgotten for %+v", news, next)
		}
	}
}

// The VM has moved from A to B, got a later policy there, and died.
func TestALostVMsLaterSettingsArePutBackUnderTheSamePermit(t *testing.T) {
	onA := fleet.VM{Spec: fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}, Host: "A", Sequence: 1, Incarnation: "then"}
	moving := Open(Record{VM: onA}, fleet.Permit{Serial: 2, Sequence: 1, Host: "A", MoveID: "m", To: "B"})
	kept := Record{VM: settled(moving), Exists: true, Incarnation: "then"}
	kept.VM.Policy.MaxSilence, kept.VM.Signed.Serial = 1, 1
	for name, backup := range map[string]fleet.VM{"in the move": moving, "after it": settled(moving)} {
		r := Record{VM: backup, Exists: true, Incarnation: "now"}
		next, needed := PutBack(r, kept, "B")
		if err := CheckWrite("B", r, next); err != nil || !needed || next.Spec != kept.VM.Spec || next.Host != "B" {
			t.Errorf("%s: got %+v, %v: %v", name, next, needed, err)
		}
		if _, again := PutBack(Record{next, true, "now"}, kept, "B"); again {
			t.Errorf("%s: the record is put back for ever", name)
		}
	}
}
