package agent

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// stopKeeper stops the keeper of the host's copy.
func (h *host) stopKeeper() (wake func()) {
	stat := func(pid int) procfs.ProcStat { return must.Get(must.Get(procfs.NewProc(pid)).Stat()) }
	pid := stat(h.copy().Keeper().Memory().Pid).PPID
	wake = func() { must.Work(unix.Kill(pid, unix.SIGCONT)) }
	must.Work(unix.Kill(pid, unix.SIGSTOP))
	h.rig.await("the keeper to stop", func() bool { return stat(pid).State == "T" })
	return wake
}

// restartBesideStuckKeeper is stopKeeper, and then restarts the host's agent.
func (h *host) restartBesideStuckKeeper() (wake func()) {
	wake = h.stopKeeper()
	h.keeperIsStuck = true
	h.killAgent()
	h.startAgent()
	return wake
}

func TestTheCopyOfAStuckKeeperKeepsItsRoomUntilItIsAdopted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	wake := r.a.restartBesideStuckKeeper()
	vms := r.a.mover().vms

	if err := vms.Boot(t.Context(), vmName); !errors.Is(err, keeper.ErrNoAnswer) {
		t.Errorf("booting the VM again gave %v", err)
	}
	if _, _, err := vms.Stage(t.Context(), testVM, 0, handover.Label{}); !errors.Is(err, keeper.ErrNoAnswer) {
		t.Errorf("staging a second copy gave %v", err)
	}
	large := testVM
	large.Name, large.Memory = "large", r.a.self.Memory-testVM.Memory+fleet.PageSize
	if _, _, err := vms.Stage(t.Context(), large, 0, handover.Label{}); err == nil {
		t.Error("the copy's memory was given to another VM")
	}
	r.await("the ledger's record to be found", func() bool { return vms.Unadopted()[0].RecordedUnder == "first" })

	wake()
	r.await("the copy to be adopted", func() bool { return len(vms.Unadopted()) == 0 })
	r.moveUntilCommitted()
}

// A source recovers a VM, with no fencing, from a destination that says it has no copy.
func TestADestinationNeverDeniesTheCopyOfAStuckKeeper(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var wake func()
	r.moveAndStrike(trace.Committed, func(r *rig) { wake = r.b.restartBesideStuckKeeper() })
	r.await("the VM to be in doubt", func() bool { return r.a.copy().State().InDoubt })
	r.await("a recovery to be refused for want of fencing", func() bool {
		err := r.latestMove().Recover(t.Context(), false)
		if err == nil {
			wake()
			t.Fatal("the source recovered a VM whose destination has a committed copy")
		}
		return strings.Contains(err.Error(), "--fenced")
	})

	wake()
	if owner := r.awaitRest(); owner != "B" {
		t.Errorf("the VM runs on %q after %v", owner, r.passed())
	}
}

// Until a host has vouched, none of its VMs can move.
func TestAStuckKeeperDoesNotKeepItsHostFromVouchingAfterTheStoreRestarts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.await("the first claim", func() bool { return r.a.copy().State().Claimed })
	wake := sync.OnceFunc(r.a.stopKeeper())
	defer wake()
	r.ledger.edit(func() { r.ledger.entry.Incarnation = "second" })
	r.a.mover().storeChanged("second")
	r.await("the host to vouch", func() bool { return ledgerAgrees(r.a.copy().State(), "second") })

	wake()
	r.await("the keeper to learn of the restart", func() bool { return r.a.copy().State().Label.Incarnation == "second" })
	r.moveUntilCommitted()
}

func TestAStuckKeeperDoesNotKeepItsHostFromVouchingAfterAWipe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.await("the first claim", func() bool { return r.a.copy().State().Claimed })
	wake := sync.OnceFunc(r.a.stopKeeper())
	defer wake()
	r.ledger.edit(func() { r.ledger.entry = wiped })
	_, err := r.a.copy().Reassert(t.Context())
	if !ledgerAgrees(r.a.copy().State(), wiped.Incarnation) {
		t.Errorf("the host cannot vouch: %v", err)
	}
	if vm := r.ledger.read().VM; vm.Host != "A" || vm.Stopped {
		t.Errorf("the host vouches, and the ledger has %+v", vm)
	}

	wake()
	var sequence uint32
	r.await("the keeper to answer", func() bool { // until its overdue answer has come, it still counts as stuck
		sequence, err = r.a.copy().Reassert(t.Context())
		return !errors.Is(err, keeper.ErrNoAnswer)
	})
	if err != nil || sequence != r.ledger.read().VM.Sequence {
		t.Errorf("the keeper is left with the sequence %d: %v", sequence, err)
	}
}

func TestAStuckKeeperDoesNotKeepARestartedAgentFromVouching(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.await("the host to keep the record", func() bool {
		_, err := os.Stat(filepath.Join(r.a.disk(), vmName+".record"))
		return err == nil
	})
	wake := sync.OnceFunc(r.a.restartBesideStuckKeeper())
	defer wake()
	vouchesUnder := func(incarnation string) func() bool {
		return func() bool { return r.a.mover().vms.Unadopted()[0].RecordedUnder == incarnation }
	}
	r.ledger.edit(func() { r.ledger.entry.Incarnation = "restarted" })
	r.await("the host to vouch after a restart", vouchesUnder("restarted"))
	r.ledger.edit(func() { r.ledger.entry = wiped })
	r.await("the host to vouch after a wipe", vouchesUnder(wiped.Incarnation))
	vm := r.ledger.read().VM
	if err := handover.CheckWrite("A", handover.Record(wiped), vm); err != nil || vm.Host != "A" || vm.Stopped || vm.Incarnation == wiped.Incarnation {
		t.Errorf("for a copy whose state is unknown, the ledger has %+v: %v", vm, err)
	}

	wake()
	r.await("the copy to claim its record", func() bool { return r.ledger.read().VM.Incarnation == wiped.Incarnation })
}
