package maintenance

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 681.
func TestATakeoverFromARolloutIsKnownFromTheHoldsAlone(t *testing.T) {
	for _, reason := range []string{"", "new PDU"} {
		m := New("night.r1.1", "r1", "ann", time.Unix(1e9, 0))
		m.Enter(Draining, true)
		for _, job := range []string{"night.r1.1", "night.r1.2"} {
			m.SetJob(job, "rollout night")
		}
		m.KeepFor("night")
		backup, oldHold := m.record(), m.Hold()
		if fleet.IsTakenOver(backup.Reason) {
			t.Fatal("a rollout has taken over its own maintenance")
		}
		m.SetJob("by-hand", reason)
		m.SetJob("again", reason)
		if m.Hold().IsKeptBy(oldHold) {
			t.Error("a restored hold passes for the one that was taken over")
		}
		for _, records := range [][]*ferryv1.Maintenance{nil, {backup}} {
			book := Restore(records, "restored")
			book.Recover("r1h0", m.Hold())
			book.Recover("r1h1", oldHold)
			if got := book.Named(m.Name).Hold(); !fleet.IsTakenOver(got.Reason) || got != m.Hold() {
				t.Errorf("after a restore of %v, the hold is %v", records, got)
			}
		}
	}
}
