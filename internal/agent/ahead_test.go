package agent

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

var ahead = grantOf(control.Prepare, path)

// sleeper is a VM that writes only the few pages that keep it alive.
func sleeper() fleet.Spec {
	vm := testVM
	vm.Memory, vm.Workload.Dirty = 16*fleet.MiB, fleet.Dirty{}
	return vm
}

// prepare returns a move whose copy is prepared. It tries again as moveUntilCommitted does.
func (r *rig) prepare() *source.Outbound { return r.reach(control.Prepared, ahead) }

func (r *rig) awaitProgress(move *source.Outbound, what string, done func(source.Progress) bool) (now source.Progress) {
	r.t.Helper()
	r.await(what, func() bool {
		if now, _ = move.Progress(); now.Report != nil {
			r.t.Fatalf("while waiting for %s, the move ended: %+v", what, now.Report)
		}
		return done(now)
	})
	return now
}

// drain gives a prepared move the whole path. From then on the hosts give up on each
// other if this machine stalls, in which case the report is nil, and the VM is moved anyway.
func (r *rig) drain(move *source.Outbound) *trace.Report {
	r.t.Helper()
	move.Grant(wholePath)
	report := r.report(move)
	switch {
	case report.DestinationFailed && !report.AbortedAsNotIdentical():
		r.moveUntilCommitted()
		return nil
	case report.Outcome != trace.Moved || report.Frozen != report.Digest:
		r.t.Fatalf("the move reports %+v", report)
	}
	return report
}

func (r *rig) api() *api {
	mover := r.a.mover()
	return &api{self: "A", vms: mover.vms, disks: mover.disks, sender: mover.sender, receiver: mover.receiver, registration: new(registration)}
}

func TestAPreparedMoveWaitsAndThenSendsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	vm := sleeper()
	vm.Workload.Dirty = fleet.Dirty{Rate: fleet.MBps, WorkingSet: 0.1, Pattern: fleet.Zipf, BytesPerPage: 64}
	r := newRigWith(t, vm)
	move := r.prepare()
	r.awaitProgress(move, "two comparisons", func(now source.Progress) bool { return now.Comparisons >= 2 })
	if slices.Contains(r.passed(), "A converging") {
		t.Errorf("the move has passed %v", r.passed())
	}

	move.Grant(grantOf(control.Copy, 0)) // the drain has begun, and other VMs go first
	before, _ := move.Progress()
	now := r.awaitProgress(move, "another comparison", func(now source.Progress) bool { return now.Comparisons > before.Comparisons })
	if now.Stage != control.Prepared || now.Left == 0 || now.Left > vm.Memory/8 {
		t.Errorf("the progress is %+v", now)
	}
	if report := r.drain(move); report != nil {
		// On a slow machine, each hot pass may send the whole working set.
		caughtUp := report.Rounds[1].Sent
		if report.Ahead.Sent < vm.Memory*8/10 || report.Ahead.Took == 0 || caughtUp > vm.Memory/8 || report.Comparisons < 2 {
			t.Errorf("the move reports %+v", report)
		}
	}
	if owner := r.awaitRest(); owner != "B" {
		t.Errorf("the VM runs on %q", owner)
	}
}

func TestAVMStaysOnItsSourceWhateverFailsWhileItIsPrepared(t *testing.T) {
	t.Parallel()
	stays := map[string]func(*rig){
		"the destination loses power": func(r *rig) { r.b.killAgent(); r.b.killVMs(); r.b.startAgent() },
		"the staged copy dies":        func(r *rig) { must.Do(r.t, r.b.copy().Keeper().Destroy()) },
		"the preparation expires": func(r *rig) {
			r.latestMove().Grant(control.Grant{Mode: control.Prepare, Deadline: time.Now()})
		},
		"the VM's record is checked": func(r *rig) {
			must.Get(r.api().Reassert(r.t.Context(), connect.NewRequest(&agentv1.ReassertRequest{Vm: vmName})))
		},
	}
	loses := map[string]func(*rig){
		"the VM dies": func(r *rig) { must.Do(r.t, r.a.copy().Keeper().Destroy()) },
		"the VM is stopped": func(r *rig) {
			must.Get(r.api().Stop(r.t.Context(), connect.NewRequest(&agentv1.StopRequest{Vm: vmName})))
		},
	}
	for _, failure := range failures {
		if failure.killsSource {
			loses[failure.name] = failure.strike
		} else if failure.staysUntil != "" {
			stays[failure.name] = failure.strike
		}
	}
	for want, strikes := range map[string]map[string]func(*rig){"A": stays, "": loses} {
		for name, strike := range strikes {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				r.prepare()
				strike(r)
				if owner := r.awaitRest(); owner != want {
					t.Fatalf("the VM runs on %q after %v", owner, r.passed())
				}
				if want == "A" {
					r.drain(r.prepare())
				}
			})
		}
	}
}

func TestAnotherMoveOfAPreparedVMTakesItsPlace(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	prepared := r.prepare()
	r.moveUntilCommitted()
	if report := r.report(prepared); report.Outcome != trace.Aborted || report.Ahead.Sent != report.Sent {
		t.Errorf("the prepared move reports %+v", report)
	}
}

func TestAPreparedMoveOutlastsAStalledLink(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	move := r.prepare()
	before := r.awaitProgress(move, "a comparison", func(now source.Progress) bool { return now.Comparisons > 0 })
	r.b.inbound.Lock()
	r.b.outbound.Lock()
	time.Sleep(3 * time.Second) // twice what would end any other move
	r.b.inbound.Unlock()
	r.b.outbound.Unlock()
	r.awaitProgress(move, "more comparisons", func(now source.Progress) bool { return now.Comparisons > before.Comparisons+1 })
	r.drain(move)
}

// A write through the memory's file is one that tracking cannot see.
func TestAWriteThatWasMissedStopsAPreparedMove(t *testing.T) {
	t.Parallel()
	for where, saying := range map[string]string{"A": "tracking missed a write to page 3000", "B": "no longer holds what was sent"} {
		t.Run("on "+where, func(t *testing.T) {
			t.Parallel()
			r := newRigWith(t, sleeper())
			move := r.prepare()
			vm := map[string]*host{"A": r.a, "B": r.b}[where].copy()
			must.Get(vm.Keeper().Memory().File.WriteAt(bytes.Repeat([]byte{7}, 8), 3000*fleet.PageSize))
			if report := r.report(move); !report.AbortedAsNotIdentical() || !strings.Contains(report.Reason, saying) {
				t.Errorf("the move reports %+v", report)
			}
			if owner := r.awaitRest(); owner != "A" || slices.Contains(r.passed(), "A paused") {
				t.Errorf("the VM runs on %q after %v", owner, r.passed())
			}
		})
	}
}

// An ordinary move would notice the next such write only after its commit.
func TestAVMWhoseWriteWasMissedIsNotMovedAgain(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, sleeper())
	move := r.prepare()
	must.Get(r.a.copy().Keeper().Memory().File.WriteAt([]byte("untracked"), 3000*fleet.PageSize))
	r.report(move)
	for _, restart := range []bool{false, true} {
		if r.awaitRest(); restart {
			r.a.killAgent()
			r.a.startAgent()
		}
		if report := r.report(r.send()); report.Outcome != trace.Aborted || !strings.Contains(report.Reason, "cannot be moved safely") {
			t.Fatalf("the next move reports %+v", report)
		}
	}
}

// A profile protects pages. If the move lost track of them, its check would fail.
func TestAPreparedVMCanBeProfiled(t *testing.T) {
	t.Parallel()
	vm := testVM
	vm.Memory = 64 * fleet.MiB // so that few pages are written twice
	r := newRigWith(t, vm)
	move := r.prepare()
	r.await("a profile that shows writes", func() bool {
		answer := must.Get(r.api().Profile(t.Context(), connect.NewRequest(&agentv1.ProfileRequest{Vms: []string{vmName}})))
		return answer.Msg.Profiles[vmName].Precopy().WriteRate() > 0
	})
	r.drain(move)
}

func TestAMoveCopiesAheadWithinItsRateWhateverItsForecast(t *testing.T) {
	t.Parallel()
	const rate = 100_000
	r := newRigWith(t, sleeper())
	began := time.Now()
	grant := grantOf(control.Prepare, rate)
	move := r.sendWith(grant)
	grant.Profile = precopy.Profile{Memory: 1 << 50, NonZero: 1 << 50} // that would take days
	move.Grant(grant)
	r.await("two batches", func() bool {
		now, _ := move.Progress()
		return now.Sent >= 512*fleet.KiB || now.Report != nil
	})
	if now, _ := move.Progress(); now.Sent > 256*fleet.KiB+fleet.Rate(rate).In(time.Since(began)+time.Second) {
		t.Errorf("after %v, the progress is %+v", time.Since(began), now)
	}
	move.Cancel(errors.New("cancelled"))
	if report := r.report(move); report.Reason != "cancelled" && !report.DestinationFailed {
		t.Errorf("the move reports %+v", report)
	}
}

func TestAMoveGoesBackToCopyingAheadWhenItsDrainIsCalledOff(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for {
		move := r.prepare()
		move.Grant(grantOf(control.Copy, path))
		r.await("the move to catch up", func() bool {
			now, _ := move.Progress()
			return now.Stage == control.Copied || now.Report != nil
		})
		before, _ := move.Progress()
		move.Grant(ahead)
		var now source.Progress
		r.await("another comparison", func() bool {
			now, _ = move.Progress()
			return now.Comparisons > before.Comparisons || now.Report != nil
		})
		if now.Report != nil && now.Report.DestinationFailed && !now.Report.AbortedAsNotIdentical() {
			continue // as in moveUntilCommitted
		}
		if now.Stage != control.Prepared {
			t.Fatalf("the progress is %+v", now)
		}
		r.drain(move)
		return
	}
}

func TestAnAgentDoesNotForgetAMoveThatIsUnderWay(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	move := r.prepare()
	mover := r.a.mover()
	for i := range 3000 {
		mover.sender.NoteAborted(r.a.copy(), fleet.Move{ID: fmt.Sprint("of another VM ", i)})
	}
	if r.latestMove() != move {
		t.Error("the agent has forgotten the move")
	}
}

// Bug 696.
func TestAPreparedCopyIsNotCommittedOnAHostWhoseTunnelHasBroken(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, sleeper())
	move := r.prepare()
	r.b.tunnelBroken.Store(true)
	move.Grant(wholePath)
	if report := r.report(move); report.Outcome != trace.Aborted {
		t.Errorf("the move reports %+v", report)
	}
	r.await("the VM runs on its source", func() bool { return r.sourceGate() == fleet.Running })
	r.b.tunnelBroken.Store(false)
	r.moveUntilCommitted()
}
