package test

import (
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// wipeWithHostOff returns the VM "ran" of the host r0h1. The VM "halted" was stopped there.
func (l *lab) wipeWithHostOff() (ran listedVM) {
	ran = l.createStandIn("ran", "acme", "--at", "r0h1")
	l.createStandIn("halted", "acme", "--at", "r0h1")
	l.createStandIn("gone", "acme", "--at", "r0h1")
	l.ferry("vm", "stop", "halted", "--force")
	l.ferry("vm", "delete", "gone") // which waits for the controllers' own records
	l.ferry("lab", "power", "off", "r0h1")
	store := l.kill("store0")
	must.Do(l.t, os.RemoveAll(*store.flag("--data")))
	store.start()
	return ran
}

// Bug 541.
func TestAnEvacuationAfterAWipeBootsTheVMsThatRan(t *testing.T) {
	l := newLab(t, fourHosts).up()
	ran := l.wipeWithHostOff()
	l.eventuallyRuns("host", "evacuate", "r0h1", "--fenced")
	l.expect(0, "vm list ran", "running")
	l.wantPing(ran, "r1h0")
	l.expect(0, "vm list halted", "stopped")
}

// Bug 541. A failed boot leaves a VM as the wipe does: it is stopped, and is owed a boot.
func TestNoEvacuationBootsAVMThatWasStoppedSinceItsHostDied(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.wipeWithHostOff()
	l.eventuallyRuns("host", "down", "r0h1", "--fenced")
	l.eventuallyRuns("vm", "stop", "ran")
	l.expect(0, "host evacuate r0h1 --fenced")
	l.expect(0, "vm list ran", "stopped")
}

// Bug 541.
func TestAHostWithAPreparedDrainIsEvacuated(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.ferry("drain", "r0", "--prepare")
	l.ferry("lab", "power", "off", "r0h0")
	l.expect(0, "host evacuate r0h0 --fenced")
	l.expect(0, "vm list idle-0", "running")
}
