package agent

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

func (r *rig) awaitStopped() {
	r.t.Helper()
	r.await("the ledger to say that the VM is stopped", func() bool { return r.ledger.read().VM.Stopped })
	must.Do(r.t, r.a.mover().vms.ConfirmAbsent(r.t.Context(), vmName))
	if r.a.mover().vms.Boot(r.t.Context(), vmName) == nil {
		r.t.Error("a late request booted a VM that is stopped")
	}
}

func TestAShutdownIsRecordedThoughTheAgentAndTheStoreWereAway(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.a.killAgent()
	kept := must.Get(must.Get(keeper.Orphans(r.a.keepers))[0].Adopt())
	defer kept.Close()
	must.Do(t, kept.ShutDown(time.Hour))
	<-kept.Gone()
	r.ledger.edit(func() { r.ledger.failures = 3 })
	r.a.startAgent()
	r.awaitStopped()
}

func TestSeveralBootsOfOneVMAtOnceAllSucceed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must.Do(t, r.a.copy().Stop(t.Context()))
	r.await("the copy to have gone", func() bool { return r.a.copy() == nil })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var boots sync.WaitGroup
	for range 8 {
		boots.Go(func() {
			if err := r.a.mover().vms.Boot(ctx, vmName); err != nil {
				t.Error(err)
			}
		})
	}
	boots.Wait()
}

func TestADeletionStopsACopyThatIsStillBeingLaunched(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must.Do(t, r.a.copy().Stop(t.Context()))
	r.await("the copy to have gone", func() bool { return r.a.copy() == nil })
	agent := r.api()
	stopped := make(chan error, 1)
	stopDuringTheBoot := sync.OnceFunc(func() {
		go func() {
			_, err := agent.Stop(t.Context(), connect.NewRequest(&agentv1.StopRequest{Vm: vmName}))
			stopped <- err
		}()
		time.Sleep(100 * time.Millisecond) // for a host that does not wait
	})
	must.Do(t, agent.vms.Boot(context.WithValue(t.Context(), beforeCall{}, stopDuringTheBoot), vmName))
	must.Do(t, <-stopped)
	if r.a.copy() != nil {
		t.Error("the host has confirmed the stop, and runs the VM")
	}
}

// The write of "stopped" may be on its way, and would land beside the new copy.
func TestAVMIsNotBootedAgainWhileItsStopIsUnrecorded(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const outage = 1000 // calls
	r.a.killAgent()
	kept := must.Get(must.Get(keeper.Orphans(r.a.keepers))[0].Adopt())
	defer kept.Close()
	must.Do(t, kept.ShutDown(time.Hour))
	<-kept.Gone()
	r.ledger.edit(func() { r.ledger.failures = outage })
	r.a.startAgent()
	r.await("the agent to try the store twice", func() (tried bool) {
		r.ledger.edit(func() { tried = r.ledger.failures <= outage-2 })
		return tried
	})

	r.ledger.edit(func() { r.ledger.failures = 0 })
	if r.a.mover().vms.Boot(t.Context(), vmName) == nil {
		t.Fatal("the VM was booted under the record that it had shut down under")
	}
	r.awaitStopped()
}

func TestAGuestThatShutsDownAbortsItsMoveAndIsNotLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	move := r.sendWith(grantOf(control.Prepare, path))
	r.await("the copy to be prepared", func() bool {
		now, _ := move.Progress()
		return now.Stage == control.Prepared
	})
	must.Do(t, r.a.copy().Keeper().ShutDown(time.Hour))
	if report := r.report(move); report.Outcome != trace.Aborted {
		t.Errorf("the move ended as %s: %s", report.Outcome, report.Reason)
	}
	r.awaitStopped()
	r.await("the staged copy to go", func() bool { return r.b.copy() == nil })
}

func TestARunningCopyIsNeitherConfirmedAbsentNorStoppedByALateRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.await("the first claim", func() bool { return r.a.copy().State().Claimed })
	r.ledger.edit(func() { r.ledger.entry.VM.Stopped = true }) // as by a write that was delayed
	if r.a.mover().vms.ConfirmAbsent(t.Context(), vmName) == nil {
		t.Fatal("the host let another start a VM that it runs")
	}
	r.await("the record to follow the copy", func() bool { return !r.ledger.read().VM.Stopped })

	if r.a.copy().ShutDown(t.Context(), 0, 0) == nil {
		t.Fatal("a request for an earlier copy stopped this one")
	}
	must.Do(t, r.a.copy().ShutDown(t.Context(), math.MaxUint32, 0))
	r.awaitStopped()
}

func TestAVMThatOnlyALaterVersionUnderstandsIsNotBooted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.ledger.edit(func() { r.ledger.entry.VM.Host, r.ledger.entry.VM.TooNew = "B", true })
	if err := r.b.mover().vms.Boot(t.Context(), vmName); err == nil || !strings.Contains(err.Error(), "too old") {
		t.Errorf("booting ended with %v", err)
	}
}

func TestAHostPutsBackAStoppedVMThatTheStoreHasLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must.Do(t, r.a.copy().ShutDown(t.Context(), math.MaxUint32, 0))
	r.awaitStopped()
	must.Do(t, r.a.mover().vms.RecordStops(t.Context()))

	r.a.killAgent()
	r.ledger.edit(func() { r.ledger.entry = wiped })
	r.a.startAgent()
	must.Do(t, r.a.mover().vms.RecordStops(t.Context()))
	if !r.ledger.read().VM.Stopped {
		t.Error("after the wipe the stopped VM is gone")
	}
}

func TestAHostPutsBackAVMThatHadDiedBeforeTheStoreLostIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.a.killAgent()
	r.a.killVMs()
	r.ledger.edit(func() { r.ledger.entry = ledger.Entry{Incarnation: "second"} })
	r.a.startAgent()
	must.Do(t, r.a.mover().vms.RecordStops(t.Context()))
	if !r.ledger.read().Exists {
		t.Error("after the wipe the lost VM is gone")
	}
}

func TestOnlyAMovesDestinationPutsBackAVMThatHasDiedSince(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.report(r.send())
	kept := func(h *host) bool {
		_, err := os.Stat(filepath.Join(h.disk(), vmName+".record"))
		return err == nil
	}
	r.await("the record to follow the VM", func() bool { return kept(r.b) && !kept(r.a) })
	r.b.killAgent()
	r.b.killVMs()
	r.ledger.edit(func() { r.ledger.entry = wiped })
	r.b.startAgent()
	must.Do(t, r.b.mover().vms.RecordStops(t.Context()))
	if vm := r.ledger.read().VM; vm.Host != "B" || !vm.Stopped {
		t.Errorf("after the wipe the record is %+v", vm)
	}
}

// A record that said "stopped" would let the VM be started elsewhere.
func TestAVMThatRunsOrIsListedAsLostIsNotPutBackAsStopped(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.await("the first claim", func() bool { return r.a.copy().State().Claimed })
	r.ledger.edit(func() { r.ledger.entry = wiped })
	must.Do(t, r.a.mover().vms.CheckKept(t.Context(), vmName))
	if r.ledger.read().VM.Stopped {
		t.Error("a running VM was put back as stopped")
	}
	must.Get(r.a.copy().Reassert(t.Context()))

	r.a.killAgent()
	r.a.killVMs()
	r.ledger.edit(func() { r.ledger.entry.Incarnation = "third" })
	r.a.startAgent()
	must.Do(t, r.a.mover().vms.RecordStops(t.Context()))
	if r.ledger.read().VM.Stopped {
		t.Error("a restart of the store has made a lost VM a stopped one")
	}
}

func TestAWipeDoesNotBringBackAVMThatWasDeletedWhileItRan(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	agent := r.api()
	must.Get(agent.Stop(t.Context(), connect.NewRequest(&agentv1.StopRequest{Vm: vmName})))
	must.Do(t, agent.vms.CheckKept(t.Context(), vmName)) // before the controller has deleted the record
	r.ledger.edit(func() { r.ledger.entry = wiped })
	must.Do(t, agent.vms.CheckKept(t.Context(), vmName))
	if r.ledger.read().Exists {
		t.Error("the deleted VM has come back")
	}
}

// A drain gives the stopped VM to B, and an operator then changes its policy. Each time the hosts are polled.
func TestAStoppedVMsRecordFollowsItToAnotherHostAndEndsWithIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must.Do(t, r.a.copy().ShutDown(t.Context(), math.MaxUint32, 0))
	r.awaitStopped()
	poll := func() {
		vm := r.ledger.read().VM
		for name, h := range map[string]*host{"A": r.a, "B": r.b} {
			digests := map[string]uint64{}
			if vm.Host == name {
				digests[vmName] = vm.Digest()
			}
			h.mover().vms.ExpectStopped(digests)
			must.Do(t, h.mover().vms.RecordStops(t.Context()))
		}
	}
	wipe := func(incarnation string) {
		r.ledger.edit(func() { r.ledger.entry = ledger.Entry{Incarnation: incarnation} })
		for _, h := range []*host{r.a, r.b} {
			if h.mover().vms.StopsAreRecordedUnder(incarnation) {
				t.Error("a host vouches for stopped VMs that it has not put back")
			}
			h.mover().storeChanged(incarnation)
			r.await("the host to vouch", func() bool { return h.mover().vms.StopsAreRecordedUnder(incarnation) })
		}
	}
	r.ledger.edit(func() {
		vm := &r.ledger.entry.VM
		vm.Host = "B"
		vm.Permit = r.authority.PermitToRun(*vm)
	})
	poll()
	r.setMaxSilence(time.Hour)
	poll()
	want := r.ledger.read().VM
	wipe("second")
	if got := r.ledger.read().VM; got != want {
		t.Errorf("after a wipe the record is %+v, and it was %+v", got, want)
	}

	r.ledger.edit(func() { r.ledger.entry = ledger.Entry{Incarnation: "second"} })
	poll()
	if wipe("third"); r.ledger.read().Exists {
		t.Error("a wipe has brought back a VM that was deleted")
	}
}

// Bug 564. Nothing can be written under a file, which stands in for a full disk.
func TestAGuestThatShutsDownBesideAFullDiskIsNotLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.await("the first claim", func() bool { return r.a.copy().State().Claimed })
	must.Get(os.Stat(filepath.Join(r.a.disk(), "0.blank"))) // which is the first resort
	r.await("the disk to be full", func() bool { return os.RemoveAll(r.a.disk()) == nil && os.WriteFile(r.a.disk(), nil, 0o600) == nil })
	must.Do(t, r.a.copy().Keeper().ShutDown(time.Hour))
	r.awaitStopped()
}
