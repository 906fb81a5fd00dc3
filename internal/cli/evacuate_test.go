package cli

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAnEvacuationBootsWhatRanAndRemembersWhatItCouldNot(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create small --count 2 --memory 128MiB --at r0h0")
	r.expect(0, "vm create large --count 2 --memory 320MiB --at r0h0")
	r.expect(0, "vm create idle --memory 64MiB --at r0h0")
	r.expect(0, "vm stop idle")
	r.expect(0, "vm create filler --memory 704MiB --at r0h1")
	r.expect(0, "vm create other --memory 768MiB --at r1h0")
	r.expect(3, "host evacuate r0h0 --fenced", "its agent answers")
	r.setDead("r0h0", true)
	r.expect(3, "host evacuate r0h0", "add --fenced")
	r.expect(2, "host evacuate r0 --fenced", "no host")

	// Only one of the large VMs fits, and only if it chooses before the small ones.
	r.expect(1, "host evacuate r0h0 --fenced", "partial: 1 VM", "large-1 needs 320MiB", "left so: idle")
	r.expect(0, "vm delete filler")
	r.expect(0, "host evacuate r0h0 --fenced", "with 1 VM")
	if list := r.expect(0, "vm list small large"); strings.Count(list, "running") != 4 || strings.Contains(list, "r0h0") {
		t.Errorf("after the evacuation, the VMs are\n%s", list)
	}
	r.expect(0, "vm list idle", "stopped")
}

func TestAnEvacuationOutlastsBothItsCallerAndItsLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host label r0h0 licence=oracle")
	r.expect(0, "host label r1h0 licence=oracle")
	r.expect(0, "vm create db --at r0h0 --require licence=oracle")
	r.expect(0, "vm create web --count 40 --memory 16MiB --at r0h0") // more than are booted at once
	r.setDead("r0h0", true)
	r.interrupt("host evacuate r0h0 --fenced", &r.refuseBootAfter)
	r.awaitRunning("db", "r1h0")
	r.await("every VM runs", func() bool { return strings.Count(r.expect(0, "vm list"), "running") == 41 })
}

func TestAnEvacuationVouchesForNoOtherHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h0", true)
	r.setDead("r0h1", true)
	r.editRecord("db", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r0h1", State: fleet.Open} })
	r.expect(0, "host down r0h1")
	r.expect(1, "host evacuate r0h0 --fenced", "may still be running on r0h1")
	r.wantBoots("db@r0h0")
	r.expect(0, "host down r0h1 --fenced")
	r.expect(0, "host evacuate r0h0 --fenced")
	r.wantBoots("db@r0h0 db@r1h0")
}

// Bug 972. Each command gives the VM's record a new sequence.
func TestAnEvacuationOwesABootUntilTheVMHasRun(t *testing.T) {
	t.Parallel()
	for command, code := range map[string]int{"vm start db": exitRefused, "undrain r0 --return": 0} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.expect(0, "vm create db --at r0h0")
			r.expect(0, "vm stop db")
			r.expect(0, "drain r0")
			r.expect(0, "vm start db")
			r.expect(0, "undrain r0")
			r.expect(0, "vm create web --at r0h0") // so that the failed boot is not on db's home
			r.setDead("r1h0", true)
			r.unfitHosts.Store("r0h0", "the disk is locked")
			r.unfitHosts.Store("r0h1", "the disk is locked")
			r.expect(1, "host evacuate r1h0 --fenced")
			r.expect(code, command)
			r.unfitHosts.Clear()
			r.expect(0, "host evacuate r1h0 --fenced", "with 1 VM")
			r.expect(0, "vm list db", "running")
		})
	}
}

// Bug 973. The other rack has room for the VM only once.
func TestAnEvacuationTakesOverFromARestartWhoseSourceHasDied(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --memory 768MiB --disk /d")
	r.obstacles.Store("db", "a device is passed through")
	r.onPowerButton.Store("db", func() { r.setDead("r0h0", true) })
	r.expect(0, "drain r0 --if-stuck restart --reason failing --detach")
	r.await("the host has died", func() bool { _, err := listAgent{rig: r, host: "r0h0"}.held(); return err != nil })
	r.expect(0, "host evacuate r0h0 --fenced", "with 1 VM")
	r.awaitRunning("db", "r1h0")
	r.wantBoots("db@r0h0 db@r1h0")
}
