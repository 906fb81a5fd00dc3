package handover

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A former host keeps every permit that ever named it. Whatever it writes with them after a
// restore, the record must go on yielding to the host that runs the VM.
func TestNoWritesOfAFormerHostLockTheTrueHostOut(t *testing.T) {
	t.Run("a young VM", func(t *testing.T) { tryToLockTheTrueHostOut(t, 4) })
	t.Run("one that has outlived a wipe before", func(t *testing.T) { tryToLockTheTrueHostOut(t, 4+restoreJump) })
}

func tryToLockTheTrueHostOut(t *testing.T, sequence uint32) {
	// The VM was created on Z. One move to A was aborted, the next settled, and it may have gone on to B.
	db := fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}
	onZ := fleet.Permit{Serial: 1, Sequence: sequence, Host: "Z"}
	abortedToA := fleet.Permit{Serial: 2, Sequence: sequence, Host: "Z", MoveID: "1", To: "A"}
	toA := fleet.Permit{Serial: 3, Sequence: sequence, Host: "Z", MoveID: "2", To: "A"}
	toB := fleet.Permit{Serial: 4, Sequence: sequence + 1, Host: "A", MoveID: "3", To: "B"}

	backup := func(vm fleet.VM) Record {
		vm.Sequence = sequence
		vm.Incarnation = "then"
		return Record{vm, true, "now"}
	}
	stores := map[string]Record{
		"wiped":                 {Incarnation: "now"},
		"before the first move": backup(rebuilt(db, onZ)),
		"in the aborted move":   backup(rebuilt(db, abortedToA)),
		"after the abort":       backup(aborted(rebuilt(db, abortedToA))),
		"in the settled move":   backup(rebuilt(db, toA)),
	}
	for name, restored := range stores {
		for _, r := range recordsThatAHostCanMake("Z", restored, db, []fleet.Permit{onZ, abortedToA, toA}) {
			for _, arrivedBy := range []fleet.Permit{toA, toB} {
				label := Label{Sequence: arrivedBy.Sequence + 1, Incarnation: "then", Move: arrivedBy.Move(), Permit: arrivedBy}
				claimed, err := Claim(r, db, label, arrivedBy.To)
				if err != nil || CheckWrite(arrivedBy.To, r, claimed) != nil {
					t.Fatalf("%s: %s cannot claim its VM (%v) once Z has written %+v", name, arrivedBy.To, err, r.VM)
				}
			}
		}
	}
}

// recordsThatAHostCanMake tries every kind of write, in every order, and returns the records
// that the store would take.
func recordsThatAHostCanMake(host string, first Record, spec fleet.Spec, permits []fleet.Permit) []Record {
	withAnotherPolicy := spec // which no permit covers
	withAnotherPolicy.Policy.MaxSilence++
	records := []Record{first}
	seen := map[Record]bool{first: true}
	for i := 0; i < len(records); i++ {
		r := records[i]
		writes := []fleet.VM{
			aborted(r.VM), settled(r.VM), recovered(r.VM), stopped(r.VM), running(r.VM),
			confirmed(r.VM, r.Incarnation), reclaimed(r.VM, host, r.Incarnation, r.VM.Sequence),
		}
		for _, permit := range permits {
			writes = append(writes, Open(r, permit))
			for _, spec := range []fleet.Spec{spec, withAnotherPolicy} {
				writes = append(writes, reclaimed(rebuilt(spec, permit), host, r.Incarnation, r.VM.Sequence))
				for _, sequence := range []uint32{0, permit.Sequence} {
					waiting := rebuilt(spec, permit)
					waiting.Sequence = sequence
					waiting.Incarnation = "then"
					writes = append(writes, waiting)
				}
			}
		}
		for _, write := range writes {
			next := Record{write, true, r.Incarnation}
			if !seen[next] && CheckWrite(host, r, write) == nil {
				seen[next] = true
				records = append(records, next)
			}
		}
	}
	return records
}
