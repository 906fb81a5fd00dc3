package cli

import (
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 110. The controller has lost its disk too, and the host that has changed racks is silent.
func TestAnotherHostsListKeepsARestoredHostInItsRack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	moveTo := func(rack string) {
		must.Do(t, r.ledger.UpdateHosts(t.Context(), []string{"r0h1"}, func(h *fleet.Host) { h.Rack = rack }))
		r.await("r0h0 has a list with the change", func() bool {
			list, _ := backup.OpenList(listAgent{rig: r, host: "r0h0"}.hostList(), r.store.Authority)
			return len(list.Hosts) == 3 && list.Hosts[1].Rack == rack
		})
	}
	moveTo("r1")
	saved := r.backUp()
	moveTo("r0")
	r.stopController()
	must.Do(t, os.RemoveAll(r.disk))
	r.store.Restore(saved)
	r.setDead("r0h1", true)
	r.startController()
	r.await("r0h1 is in r0 again", func() bool { h, _ := r.ledger.Host(t.Context(), "r0h1"); return h.Rack == "r0" })
}

// Bug 120.
func TestARestoreUndoesNoReleaseThatTheDomainsHostHasMissed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	r.expect(0, "vm adopt db --at r0h0")
	saved := r.backUp()
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.expect(0, "vm release db")
	r.afterPowerCut(func() { r.store.Restore(saved) })
	r.await("db has no record", func() bool { return !r.exists("db") })
}

// No host has a route that shows the deletion.
func TestARestoreBringsBackNoDeletedExternalVMAlthoughEveryTableIsLost(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, 112, "^the deleted VM is back")
	defer bug.End()
	r := newRig(t)
	r.expect(0, "vm create gateway --at r0h1 --interface eth1 --mac 02:77:00:00:00:09")
	saved := r.backUp()
	r.expect(0, "vm delete gateway")
	r.afterPowerCut(func() { r.store.Restore(saved) })
	if r.fenceAndComplete(); r.exists("gateway") {
		bug.Error("the deleted VM is back")
	}
}
