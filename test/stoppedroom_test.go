package test

import "testing"

// Bug 542.
func TestADrainIsRefusedOnlyForAStoppedVMThatWouldGoWhereItCannotStart(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.ferry("vm", "stop", "db-0", "--force")
	l.ferry("vm", "create", "filler", "--at", "r1h0", "--memory", "900MiB")
	for _, flag := range []string{"--dry-run", "--deadline=2m"} {
		l.expect(3, "drain r0 "+flag, "no open host could start it", "--partial")
	}

	l.makeOverlay("r0h0", "clone.qcow2", "db-0.raw")
	for _, flag := range []string{"--dry-run", "--deadline=2m"} {
		l.expect(0, "drain r0 "+flag, "db-0", "clone.qcow2")
	}
}
