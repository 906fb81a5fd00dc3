package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 885. The rig's agents move nothing, so the drain goes on. The excluded host has the most room.
func TestARebootKeepsToTheExclusionsOfItsHostsDrain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm create web --at r0h1")
	r.expect(0, "drain r0h0 --exclude r1 --id dimm --detach")
	r.expect(0, "cancel dimm")
	r.await("the drain has ended, and has closed r0h0", func() bool {
		return r.stage() == "partial" && must.Get(r.ledger.Host(t.Context(), "r0h0")).Cordoned
	})
	r.expect(0, "vm reboot db")
	r.wantBoots("db@r0h0 web@r0h1 db@r0h1")
}

// Bug 885.
func TestNoDomainIsReleasedBetweenItsShutdownAndItsBoot(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.definitions.Store("db", &agentv1.Domain{Name: "db", Uuid: firstUUID, Memory: int64(64 * fleet.MiB), Cpus: 1})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	r.expect(0, "vm adopt db --at r0h0")
	var release result
	r.onShutDown.Store("db", func() {
		r.unmanaged.Delete("r0h0")
		release = r.run("vm release db")
	})
	if reboot := r.run("vm reboot db --force"); reboot.code != 0 || release.code != exitRefused {
		t.Errorf("the reboot got %v, and the release %v", reboot, release)
	}
}
