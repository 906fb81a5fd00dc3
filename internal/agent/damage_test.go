package agent

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are of bug 218.

// newRigWithUntoldDamage has the VM run on B without a write. Only A knows that, and has no agent.
func newRigWithUntoldDamage(t *testing.T) *rig {
	r := newRigWith(t, sleeper())
	r.missAWriteUnheard()
	r.atEachPhase(nil)
	r.await("the source to delete its copy", func() bool { return r.a.copy() == nil })
	r.a.killAgent()
	r.b.startAgent()
	return r
}

func (h *host) hasToldOfAllDamage() bool {
	return len(must.Get(filepath.Glob(filepath.Join(h.disk(), "*.damage")))) == 0
}

func TestAVMThatHasMovedOnIsMarkedWhereItRunsAndItsMoveIsCancelled(t *testing.T) {
	t.Parallel()
	r := newRigWithUntoldDamage(t)
	c := r.newHost(r.authority, "C")
	r.await("the VM to move on", func() bool { return r.report(r.sendBetween(r.b, c, wholePath)).Outcome == trace.Moved })
	r.await("B to delete its copy", func() bool { return r.b.copy() == nil })
	next := r.sendBetween(c, r.b, grantOf(control.Copy, path))
	r.await("the next move to wait for its turn", func() bool { now, _ := next.Progress(); return now.Stage == control.Copied })

	r.a.startAgent()
	r.await("the first source to be done", r.a.hasToldOfAllDamage)
	if !c.copy().State().Label.Damaged {
		t.Fatal("the VM is not marked")
	}
	if report := r.report(next); report.Outcome != trace.Aborted {
		t.Errorf("the move that was under way is %s", report.Outcome)
	}
	if report := r.report(r.sendBetween(c, r.b, wholePath)); !strings.Contains(report.Reason, "cannot be moved safely") {
		t.Errorf("a later move is %s: %s", report.Outcome, report.Reason)
	}
}

func TestAVMThatHasBeenBootedSinceItsDamageIsNotMarked(t *testing.T) {
	t.Parallel()
	r := newRigWithUntoldDamage(t)
	r.b.killAgent()
	r.b.killVMs()
	r.ledger.edit(func() {
		vm := &r.ledger.entry.VM
		vm.Move, vm.Sequence = fleet.Move{}, vm.Sequence+1
		vm.Permit = r.authority.PermitToRun(*vm)
	})
	r.b.startAgent()
	must.Do(t, r.b.mover().vms.Boot(t.Context(), vmName))

	r.a.startAgent()
	r.await("the source to be done", r.a.hasToldOfAllDamage)
	if r.b.copy().State().Label.MissedWrite {
		t.Error("the new boot is marked")
	}
}
