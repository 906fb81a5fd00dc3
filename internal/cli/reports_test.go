package cli

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// strandMovedVM restarts the reflectors, and the store by that means, while a host with a moved VM is dead.
func (r *rig) strandMovedVM(restartStore func()) {
	r.expect(0, "vm create db --at r0h0")
	r.moveTo("db", "r1h0")
	r.awaitRunning("db", "r1h0")
	r.expect(0, "cordon r0")
	r.setDead("r1h0", true)
	r.lackedRoutes.Store(r.record("db").MAC, true)
	restartStore()
}

// Bug 1213.
func TestADeadHostKeepsNoRackUnsafeAfterALosslessRestart(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.strandMovedVM(r.store.Restart)
	r.expect(0, "host check r0 --wait 1m")
}

func TestAfterARestoreTheCheckNamesTheHostWhoseRoutesAreMissing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.strandMovedVM(r.restoreInPlace)
	r.await("the check blames r1h0", func() bool {
		got := r.run("host check r0 --wait 0")
		if got.code == 0 {
			t.Fatal("r0 is safe, although no endpoint has confirmed the route of a VM that has left it")
		}
		return strings.Contains(got.stdout+got.stderr, "r1h0 has not confirmed its VMs")
	})
	r.expectNot(3, "host check r0 --wait 0", "start a route reflector", "ferry host down r1h0")
}

// Bug 1215.
func TestAVMThatCrashesIsInStatusAndInOneEvent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm create web --at r0h0")
	r.expect(0, "vm stop web")
	r.expectNot(0, "status", "lost")
	r.hold("r0h0", "db", nil)
	losses := func() int { return strings.Count(r.run("events --json").stdout, "vm.lost") }
	r.await("an event says that db is lost", func() bool { return losses() > 0 })
	r.expectNot(0, "status", "web", "lost, and running nowhere: db", "ferry vm start db")
	r.expect(0, "vm start db")
	r.expectNot(0, "status", "lost")
	if n := losses(); n != 1 {
		t.Errorf("one crash has %d events", n)
	}
}

func TestARepeatedDrainIsRefusedIfItWouldIgnoreItsDeadlineOrItsCap(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0 --id night --deadline 2m --bandwidth 1Gbit")
	for _, flags := range []string{"--deadline 30m", "--deadline 20m", "--deadline 1m", "--bandwidth 2Gbit"} {
		r.expect(2, "drain r0 --id night "+flags, "its flags cannot change")
	}
	r.expect(0, "drain r0 --id night --deadline 2m")
	r.expect(0, "drain r0 --id night")
}

func TestAScheduleIsAtRiskIfADomainWouldKeepItsHostUnsafe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0h0 --at 3h --id night --detach")
	r.expectNot(0, "status", "AT RISK")
	r.unmanaged.Store("r0h1", []*agentv1.UnmanagedDomain{{Name: "new", Uuid: firstUUID}})
	r.expect(3, "host check r0h1 --wait 0", "libvirt runs the domain new")
	r.expect(0, "drain r0h1 --at 5h --id morning --detach")
	r.expect(0, "status", "AT RISK", "libvirt runs the domain new")
}
