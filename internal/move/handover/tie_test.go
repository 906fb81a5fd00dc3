package handover

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestEachRestoreOfOneBackupBootsAVMAtANewSequence(t *testing.T) {
	bug := knownbug.Expect(t, 158, "given twice")
	defer bug.End()
	backup := fleet.VM{Host: "r0h0", Sequence: 3, Incarnation: "first", Stopped: true}
	once := Reboot(Record{VM: backup, Exists: true, Incarnation: "second"})
	again := Reboot(Record{VM: backup, Exists: true, Incarnation: "third"})
	if once.Sequence == again.Sequence {
		bug.Errorf("the sequence %d is given twice", once.Sequence)
	}
}
