package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// oldHost has an agent of release 0.1.
const oldHost = "old"

func TestEveryChangeOfSettingsIsSignedAsTheLatest(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	last := int64(0)
	for _, command := range []string{"vm create db", "vm policy db --max-silence 1s", "vm virtual-ip db --allow 100.64.0.200"} {
		r.expect(0, command)
		serial := r.record("db").Signed.Serial
		if serial <= last {
			t.Errorf("after %s the serial is %d, and it was %d", command, serial, last)
		}
		last = serial
	}
	r.expect(0, "vm reboot db")
	if permit := r.record("db").Permit; permit.SettingsSerial != last {
		t.Errorf("the permit is good with the settings of %d, and the latest are of %d", permit.SettingsSerial, last)
	}
}

func TestSettingsAreSignedFromWhenNoAgentIsTooOldForThat(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	host := rigHost("r0h0", 9)
	host.Name = oldHost
	must.Do(t, r.ledger.RegisterHost(t.Context(), host))
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm policy db --max-silence 1s")
	if r.record("db").Signed.Serial != 0 {
		t.Error("an old agent could not take db")
	}
	r.expect(0, "host down "+oldHost)
	r.expect(0, "vm reboot db")
	r.expect(0, "host up "+oldHost)
	r.expect(0, "vm create web --at r0h0")
	if r.record("db").Signed.Serial == 0 || r.record("web").Signed.Serial == 0 {
		t.Error("the settings of db or web are not signed")
	}
}

// Signing never ends once it has begun, and an old agent can neither move nor stop a VM with signed settings.
func TestASilentAgentIsNotTakenForAnUpgradedOne(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	host := rigHost("r0h0", 9)
	host.Name = oldHost
	r.register(host)
	r.expect(0, "vm create db --at "+oldHost)
	r.setDead(oldHost, true)
	r.afterLeaderRestarts()
	r.expect(0, "vm policy db --max-silence 1s")
	if r.record("db").Signed.Serial != 0 {
		t.Error("while its agent was silent, db has got settings which that cannot read")
	}
}

// The host was powered off while the others were upgraded.
func TestAnOldAgentThatComesBackIsGivenNoSignedSettings(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	host := rigHost("r0h0", 9)
	host.Name = oldHost
	host.Memory *= 8 // which would draw every new VM
	r.register(host)
	r.expect(0, "vm create db --at "+oldHost)
	r.setDead(oldHost, true)
	r.expect(0, "host down "+oldHost)
	r.expect(0, "vm create web --at r0h0")
	r.setDead(oldHost, false)
	r.expect(0, "host up "+oldHost)

	for _, command := range []string{"vm policy db --max-silence 1s", "vm virtual-ip db --allow 100.64.0.200", "vm reboot db", "vm create new"} {
		r.expect(0, command)
		for _, vm := range []fleet.VM{r.record("db"), r.record("new")} {
			if vm.Host == oldHost && vm.Signed.Serial != 0 {
				t.Fatalf("after %s, %s has settings that its host cannot read", command, vm.Name)
			}
		}
	}
	r.expect(3, "move web --dry-run --to "+oldHost, "too old", "upgrade that host")

	r.expect(0, "cordon r0")
	r.expect(0, "cordon r1")
	r.expect(0, "uncordon "+oldHost)
	r.expect(3, "vm reboot web", "left running", "too old")
}

func TestARestoredRecordsSettingsAreNotChangedBeforeItsHostHasReported(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	backup := r.record("db")
	r.afterPowerCut(func() {
		r.store.Wipe()
		restored := ledger.Entry{Incarnation: must.Get(r.ledger.Incarnation(t.Context()))}
		_, _, err := r.ledger.Swap(t.Context(), restored, backup)
		must.Do(t, err)
	})
	r.expect(0, "host down r0h0") // so that no command waits for its report
	r.expect(3, "vm policy db --max-silence 1s", "later settings")
	r.expect(3, "vm virtual-ip db --revoke 100.64.0.200", "later settings")
	r.expect(0, "host down r0h0 --fenced")
	r.expect(0, "vm policy db --max-silence 1s")
}

// The ledger is not whole, so a register may take only settings from it. The VM's host has the change, and is then lost with the store.
func TestSettingsThatAreChangedBetweenTwoWipesOutlastTheirHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	claimed := r.record("db")
	r.afterPowerCut(func() {
		r.store.Wipe()
		empty := must.Get(r.ledger.VM(t.Context(), "db"))
		claimed.Incarnation = empty.Incarnation
		_, _, err := r.ledger.Swap(t.Context(), empty, claimed)
		must.Do(t, err)
	})
	r.expect(0, "vm policy db --max-silence 1s")
	changed := r.record("db")
	r.afterPowerCut(func() {
		r.store.Wipe()
		r.hold("r1h0", "db", nil)
	})
	if r.fenceAndComplete(); !r.exists("db") {
		t.Fatal("the VM is gone")
	}
	if r.record("db").Policy != changed.Policy {
		t.Error("the VM has its former policy")
	}
}

// Both the backup's record and the running copy have the serial 0, so the store takes no settings from the host.
func TestABackupFromBeforeTheUpgradeDoesNotUndoARunningVMsPolicy(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, 156, "has the backup's policy")
	defer bug.End()
	r := newRig(t)
	host := rigHost("r0h0", 9)
	host.Name = oldHost
	r.register(host)
	r.expect(0, "vm create db --at r0h0")
	backup := r.record("db")
	r.expect(0, "vm policy db --max-silence 1s")
	r.expect(0, "host down "+oldHost) // which ends the upgrade
	r.expect(0, "vm create web --at r0h0")
	running := r.record("db")

	restored := handover.Record{VM: backup, Exists: true, Incarnation: "restored"}
	label := handover.Label{Sequence: running.Sequence, Incarnation: running.Incarnation, Permit: running.Permit}
	claimed := must.Get(handover.Claim(restored, running.Spec, label, "r0h0"))
	must.Do(t, handover.CheckWrite("r0h0", restored, claimed))
	if claimed.Policy != running.Policy {
		bug.Error("the VM has the backup's policy")
	}
}
