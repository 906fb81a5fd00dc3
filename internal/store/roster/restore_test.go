package roster

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

func restoredDisk(name, backup string, epoch int64) Position {
	return Position{Epoch: epoch, Backup: epoch, Restored: true, Restore: Restore{Name: name, Digest: backup}}
}

func TestNoRestoreIsPassedOverInSilence(t *testing.T) {
	used := Position{Epoch: 60, Backup: 50, PastRestores: "first second"}
	earlierRelease := Position{Epoch: 60, Backup: 50}
	tests := []struct {
		name  string
		disks [3]Position
		want  string // in the reason for the first member's step
	}{
		{"a later restore", [3]Position{restoredDisk("new", "a", 55), used, used}, "most recent"},
		{"an old copy of the last", [3]Position{used, used, restoredDisk("second", "a", 50)}, "most recent"},
		{"an old copy of the one before", [3]Position{used, used, restoredDisk("first", "a", 40)}, "most recent"},
		{"an old copy of one that an earlier release used", [3]Position{earlierRelease, {}, restoredDisk("second", "a", 50)}, "most recent"},
		{"an old copy of one that an earlier release made", [3]Position{used, used, restoredDisk("", "", 40)}, "most recent"},
		{"an old copy beside a later restore", [3]Position{restoredDisk("new", "b", 55), used, restoredDisk("second", "a", 50)}, "most recent"},
		{"a slow clock", [3]Position{used, used, restoredDisk("new", "a", 40)}, "restore again at 10.0.0.2"},
		{"a slow clock after an earlier release", [3]Position{earlierRelease, {}, restoredDisk("new", "a", 40)}, "restore again at 10.0.0.2"},
		{"the same epoch as the last", [3]Position{used, used, restoredDisk("new", "a", 50)}, "restore again at 10.0.0.2"},
		{"one backup on two members", [3]Position{restoredDisk("new", "a", 70), restoredDisk("too", "a", 40), used}, "most recent"},
		{"two backups", [3]Position{restoredDisk("new", "a", 80), restoredDisk("too", "b", 70), used}, "different backups"},
	}
	for _, test := range tests {
		self, others := reports("w0 w0 w0")
		self.Disk, others[0].Disk, others[1].Disk = test.disks[0], test.disks[1], test.disks[2]
		step := Next(self, others)
		if !strings.Contains(step.Why, test.want) {
			t.Errorf("%s: got %s, because %s", test.name, step.Action, step.Why)
		}
		for _, disk := range test.disks {
			if step.Action == Found && disk.Restored && !step.Cluster.Origin.knows(disk) {
				t.Errorf("%s: the member with %+v would not join", test.name, disk)
			}
		}
	}
}

func TestARestoreThatTheStoreNeverSawIsNeitherUsedNorDropped(t *testing.T) {
	for past, want := range map[string]Action{"mine other": Join, "other": Stay} {
		for _, lapsed := range []bool{false, true} {
			self, others := reports("w0 V v")
			self.Disk = restoredDisk("mine", "a", 40)
			self.Disk.Restored, self.LapsedRestore = !lapsed, lapsed
			others[0].Seats[0].Ticket = self.Ticket
			others[0].Cluster.Origin = Position{Epoch: 60, Backup: 50, PastRestores: past}
			if step := Next(self, others); step.Action != want {
				t.Errorf("after %q, lapsed %v: got %s, because %s", past, lapsed, step.Action, step.Why)
			}
			if step := Next(others[0], []Report{self, others[1]}); step.Action != Stay {
				t.Errorf("after %q, lapsed %v: the leader's step is %s, because %s", past, lapsed, step.Action, step.Why)
			}
		}
	}
}

// stepAfterAWaiver is what the leader does on meeting a disk without which an operator had the store begin, at epoch 61.
func stepAfterAWaiver(t *testing.T, present, absent Position) Step {
	founder, others := reports("w0 w0 -")
	founder.Disk, founder.LastEpoch, founder.Waived = present, 60, founder.Members[2:]
	founding := Next(founder, others)
	if founding.Action != Found {
		t.Fatalf("the store does not begin, because %s", founding.Why)
	}
	leader, others := reports("V v w0")
	leader.Cluster, others[0].Cluster, others[1].Disk = founding.Cluster, founding.Cluster, absent
	return Next(leader, others)
}

func TestARestoreDoesNotOverruleAStoreThatBeganWithoutIt(t *testing.T) {
	for _, present := range []Position{{}, {Epoch: 30}, restoredDisk("first", "a", 40)} {
		if step := stepAfterAWaiver(t, present, restoredDisk("second", "a", 50)); step.Action != Stay {
			t.Errorf("from %+v: got %s, because %s", present, step.Action, step.Why)
		}
	}
}

func TestARestoreByAFastClockDoesNotOverruleAStoreThatBeganWithoutIt(t *testing.T) {
	if step := stepAfterAWaiver(t, Position{Epoch: 30}, restoredDisk("early", "a", 70)); step.Action != Stay {
		t.Errorf("got %s, because %s", step.Action, step.Why)
	}
}

func TestAWaiverOverrulesOnlyARestoreThatMayHaveComeBeforeIt(t *testing.T) {
	written := Position{Epoch: 62, Backup: 61, Waiver: Waiver{Epoch: 61, Without: "10.0.0.2, 10.0.0.30"}}
	for _, test := range []struct {
		on         string
		knewWaiver int64
		lapsed     bool
		want       int
	}{{"10.0.0.2", 0, false, -1}, {"10.0.0.30", 40, true, -1}, {"10.0.0.2", 61, false, 1}, {"10.0.0.3", 0, false, 1}} {
		restored := restoredDisk("fast", "a", 70)
		restored.Restore.On, restored.Restore.KnewWaiver, restored.Restored = netip.MustParseAddr(test.on), test.knewWaiver, !test.lapsed
		if restored.Compare(written) != test.want || written.Compare(restored) != -test.want {
			t.Errorf("%+v: got %d", test, restored.Compare(written))
		}
	}
}

func TestADiskListsOnlyTheLatestRestores(t *testing.T) {
	var disk Position
	for i := range 100 {
		disk.Restore.Name = fmt.Sprint(1000 + i)
		disk.PastRestores = PastRestores(disk)
	}
	if names := strings.Fields(disk.PastRestores); len(names) != maxPastRestores || names[len(names)-1] != "1099" {
		t.Errorf("got %v", names)
	}
}
