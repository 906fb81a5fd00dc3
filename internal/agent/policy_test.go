package agent

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func (r *rig) setMaxSilence(limit time.Duration) {
	r.ledger.edit(func() {
		vm := &r.ledger.entry.VM
		vm.Policy.MaxSilence = limit
		vm.Spec = r.authority.SignSettings(vm.Spec)
	})
}

func TestAMoveObeysThePolicyInTheLedger(t *testing.T) {
	r := newRig(t)
	r.setMaxSilence(time.Microsecond) // no pause can be so short
	r.await("the move to be given up for its policy", func() bool {
		report := r.report(r.send())
		if report.Outcome != trace.Aborted || report.Pauses > 0 {
			t.Fatalf("the move of a VM whose policy was tightened reports %+v", report)
		}
		return strings.Contains(report.Reason, "max_silence of 1µs")
	})

	r.setMaxSilence(time.Minute)
	r.moveUntilCommitted()
}

func TestAChangedPolicyOutlivesTheAgentAndTheStore(t *testing.T) {
	r := newRig(t)
	r.setMaxSilence(time.Hour)
	r.a.copy().Recheck()
	r.await("the copy to learn its policy", func() bool { return r.a.copy().Spec().Policy.MaxSilence == time.Hour })

	r.a.killAgent()
	r.ledger.edit(func() { r.ledger.entry = wiped })
	r.a.startAgent()
	r.awaitRest()
	if got := r.ledger.read().VM.Policy; got != (fleet.Policy{MaxSilence: time.Hour}) {
		t.Errorf("the host gave the empty store the policy %+v", got)
	}
}

func TestARestoredRecordDoesNotUndoARunningVMsPolicy(t *testing.T) {
	r := newRig(t)
	r.awaitRest()
	backup := r.ledger.read()
	r.setMaxSilence(time.Hour)
	r.a.copy().Recheck()
	r.await("the copy to learn its policy", func() bool { return r.a.copy().Spec().Policy.MaxSilence == time.Hour })

	r.a.killAgent()
	backup.Incarnation = "restored"
	r.ledger.edit(func() { r.ledger.entry = backup })
	r.a.startAgent()
	r.await("the host to claim the record", func() bool { return r.ledger.read().VM.Incarnation == "restored" })
	r.awaitRest()
	if got := r.ledger.read().VM.Policy.MaxSilence; got != time.Hour {
		t.Errorf("the restore has put max_silence back to %v", got)
	}
}

func TestARecordThatIsNewerThanItsCopyKeepsItsPolicyThroughARestartOfTheStore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setMaxSilence(time.Hour)
	r.moveUntilCommitted()
	r.awaitRest()
	r.b.killAgent()
	r.setMaxSilence(2 * time.Hour)
	r.ledger.edit(func() { r.ledger.entry.Incarnation = "restarted" })
	r.b.startAgent()
	r.await("the copy to learn its policy", func() bool { return r.b.copy().Spec().Policy.MaxSilence == 2*time.Hour })
}
