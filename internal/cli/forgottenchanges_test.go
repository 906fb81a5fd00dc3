package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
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

// Bug 112. No host has a route that shows the deletion.
func TestARestoreBringsBackNoDeletedExternalVMAlthoughEveryTableIsLost(t *testing.T) {
	t.Parallel()
	for restarts := range 3 { // each has the register written afresh
		r := newRig(t)
		r.expect(0, "vm create gateway --at r0h1 --interface eth1 --mac 02:77:00:00:00:09")
		r.expect(0, "vm create router --at r0h1 --interface eth2 --mac 02:77:00:00:00:0a")
		r.expect(0, "vm create moved --at r0h1 --interface eth3 --mac 02:77:00:00:00:0b")
		saved := r.backUp()
		r.expect(0, "vm delete gateway moved")
		r.expect(0, "vm create moved --at r1h0 --interface eth3 --mac 02:77:00:00:00:0b")
		for i := range restarts {
			r.afterLeaderRestarts()
			r.expect(0, fmt.Sprint("vm create web", i, " --at r1h0"))
		}
		r.afterPowerCut(func() {
			r.store.Restore(saved)
			r.hold("r1h0", "moved", nil) // or its host would put the record back
		})
		if r.fenceAndComplete(); r.exists("gateway") || !r.exists("router") || r.record("moved").Host != "r1h0" {
			t.Errorf("after %d restarts and a restore, there are:\n%s", restarts, r.expect(0, "vm list"))
		}
	}
}

// Bug 1330. The standby's disk lags, and the standby is the first to reach the wiped store.
func TestARecoveryWaitsForTheLastLeadersBackupIfItsOwnLags(t *testing.T) {
	t.Parallel()
	const outer = "vm create outer --at r0h1 --interface eth1 --mac 02:77:00:00:00:09"
	const gone = "vm create gone --at r0h1 --interface eth2 --mac 02:77:00:00:00:0a"
	for _, story := range [][]string{{outer, gone, "vm delete gone"}, {gone, outer}} {
		r := newRig(t)
		must.Do(t, r.ledger.UpdateDocument(t.Context(), recovery.StateKey, func(old []byte) ([]byte, error) {
			var state recovery.State
			err := json.Unmarshal(old, &state)
			state.Controllers = append(state.Controllers, "standby")
			return must.Get(json.Marshal(state)), err
		}))
		last := len(story) - 1
		for _, line := range story[:last] {
			r.expect(0, line)
		}
		lagging := r.copyDisk()
		r.expect(0, story[last])
		whole := r.copyDisk()
		r.hold("r0h1", "outer", nil) // its interface is gone
		r.afterPowerCut(func() {
			r.store.Wipe()
			lagging(r.disk)
		})
		r.expect(0, "host down r0h0 --fenced")
		if r.run("vm create new --at r1h0").code == 0 && !r.exists("outer") {
			t.Fatalf("after %q, addresses are given out without the external VM", story)
		}
		r.startStandby(whole)
		r.await("the external VM is back", func() bool { return r.exists("outer") })
		r.await("a VM can be created", func() bool { return r.run("vm create later --at r1h0").code == 0 })
	}
}
