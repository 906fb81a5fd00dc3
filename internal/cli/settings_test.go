package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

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
