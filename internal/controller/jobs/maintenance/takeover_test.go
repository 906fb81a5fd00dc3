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
			m.SetJob(job, "rollout night", "night")
		}
		m.KeepFor("night")
		backup, oldHold := m.record(), m.Hold()
		if backup.TakenOver {
			t.Fatal("a rollout has taken over its own maintenance")
		}
		m.SetJob("by-hand", reason, "")
		m.SetJob("again", reason, "")
		if m.Hold().IsKeptBy(oldHold) {
			t.Error("a restored hold passes for the one that was taken over")
		}
		for _, records := range [][]*ferryv1.Maintenance{nil, {backup}} {
			book := Restore(records, "restored")
			book.Recover("r1h0", m.Hold())
			book.Recover("r1h1", oldHold)
			if got := book.Named(m.Name).Hold(); !got.TakenOver || got != m.Hold() {
				t.Errorf("after a restore of %v, the hold is %v", records, got)
			}
		}
	}
}

// Bug 1211.
func TestNoReasonPassesForAMark(t *testing.T) {
	for _, reason := range []string{"rollout night", "x" + oldTakeoverMark, "x" + oldCommandMark + "night"} {
		m := New("night.r1.1", "r1", "ann", time.Unix(1e9, 0))
		m.Enter(Draining, true)
		m.SetJob(m.Name, reason, "")
		m.SetJob("night.r1.2", "", "")
		for _, records := range [][]*ferryv1.Maintenance{nil, {m.record()}} {
			book := Restore(records, "")
			book.Recover("r1h0", m.Hold())
			book.Recover("r1h1", m.Hold())
			if got := book.Named(m.Name).Hold(); got.Reason != reason || got.RolloutMarks != (fleet.RolloutMarks{}) {
				t.Errorf("the reason %q has become %#v", reason, got)
			}
		}
	}
}

func TestTheMarksInAnOldRecordsReasonAreMigrated(t *testing.T) {
	type marks = fleet.RolloutMarks
	for _, test := range []struct {
		job, stored, onHold, reason string
		want                        marks
	}{
		{"night.r1.1", "rollout night", "", "rollout night", marks{Rollout: "night"}},
		{"night.r1.2", "rollout night: CVE", "; closed for the command of night", "rollout night: CVE", marks{Rollout: "night", CommandOf: "night"}},
		{"pdu", "new PDU; taken over from a rollout", "; closed for the command of night", "new PDU", marks{TakenOver: true, CommandOf: "night"}},
		{"", "rollout night; taken over from a rollout", "", "rollout night", marks{Rollout: "night", TakenOver: true}},
		{"kernel", "rollout of kernel 6.12", "", "rollout of kernel 6.12", marks{}},
	} {
		record := &ferryv1.Maintenance{Name: "night.r1.1", Place: "r1", Stage: string(Safe), Held: true, Job: test.job, Reason: test.stored}
		hold := fleet.Hold{Maintenance: record.Name, Place: "r1", Reason: test.stored + test.onHold}
		for leader := range 2 { // the first stores the record, and dies before it rewrites the hold
			book := Restore([]*ferryv1.Maintenance{record}, "")
			book.Recover("r1h0", hold)
			m := book.Named(record.Name)
			if got := m.Hold(); got.Reason != test.reason || got.RolloutMarks != test.want {
				t.Errorf("leader %d makes %#v of %q", leader, got, hold.Reason)
			}
			record = m.record()
		}
	}
}
