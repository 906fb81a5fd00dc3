package cli

import (
	"strings"
	"sync/atomic"
	"testing"
)

// Bug 976.
func TestANewLeaderTellsAHostOfARevokedVirtualIP(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create lb --at r0h0 --virtual-ip 100.64.9.9")
	r.setDead("r0h0", true)
	r.await("the host is silent", func() bool { return strings.Contains(r.expect(0, "vm list lb"), "unknown") })
	r.expect(0, "host down r0h0")
	r.expect(1, "vm virtual-ip lb --revoke 100.64.9.9", "may still hold the address")
	r.afterLeaderRestarts()

	var told atomic.Bool
	r.onReassert.Store("r0h0", func() { told.Store(true) })
	r.setDead("r0h0", false)
	r.await("the host has read the record", told.Load)
}

// Bug 972. The leader dies as the host refuses the boot.
func TestAnEvacuationsDebtOutlastsTheLeaderOfARefusedBoot(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.setDead("r1h0", true)
	lockDisk := func() {
		r.unfitHosts.Store("r0h0", "the disk is locked")
		r.unfitHosts.Store("r0h1", "the disk is locked")
	}
	lockDisk()
	r.expect(1, "host evacuate r1h0 --fenced")
	r.unfitHosts.Clear()
	replaced := make(chan struct{})
	r.refuseBootAfter.Store("db", func() {
		r.stopController()
		lockDisk()
		r.startController()
		close(replaced)
	})
	r.run("vm start db")
	<-replaced
	r.await("the new leader has given the boot up", func() bool {
		goal, err := r.ledger.Document(t.Context(), "rebooting/db")
		return err == nil && len(goal) == 0
	})
	r.unfitHosts.Clear()
	r.expect(0, "host evacuate r1h0 --fenced", "with 1 VM")
	r.expect(0, "vm list db", "running")
}

// Bug 890.
func TestAnOldPreparationsIDDoesNotPassDuringAnotherMaintenance(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"drain r0", "drain r0 --prepare", "drain r0 --at 8h --detach"} {
		r := newRig(t)
		const first, second = "drain r0 --prepare --id first", "drain r0 --prepare --id second"
		for _, line := range []string{first, second, "drain r0"} {
			r.expect(0, line)
		}
		r.afterLeaderRestarts()
		for _, line := range []string{first, second, "undrain r0", other} {
			r.expect(0, line)
		}
		r.expect(exitFailed, first, "another --id")
		r.expect(exitFailed, second, "another --id")
	}
}

// Bug 1216.
func TestARacksScheduleLetsOneOfItsHostsBeDrained(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0 --at 168h --id weekly --detach")
	r.expect(0, "drain r0h1 --id dimm")
	r.expect(0, "status", "weekly", "scheduled", "dimm")
	r.expect(exitRefused, "drain r0", "--now")
	r.expect(0, "drain r1h0 --at 168h --detach")
	r.expect(exitRefused, "drain r1", "--now")
}

// Bug 1216.
func TestAScheduleThatWasCalledOffIsNoMoveAndItsEventsCanBeCounted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "drain r0 --at 168h --id weekly --detach")
	r.expect(0, "cancel weekly")
	r.await("the schedule has ended", func() bool { return strings.Contains(r.expect(0, "history"), "cancelled") })
	if moves := r.expect(0, "history db"); strings.Contains(moves, "weekly") {
		t.Errorf("db has never moved, and its history is:\n%s", moves)
	}
	r.expect(0, "cordon r1")
	for range 3 {
		r.expect(0, "cordon r0h1")
		r.expect(0, "uncordon r0h1")
	}
	if events := r.expect(0, "events host.cordon --last 2"); strings.Count(events, "host.cordon") != 2 || strings.Contains(events, "r1") {
		t.Errorf("the last two cordons are:\n%s", events)
	}
	r.expect(0, "events weekly --last 1", "weekly")
}
