package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// These tests strike one keeper or one hypervisor, and leave its agent alone.

var processes = map[string]func(*host) int{"keeper": (*host).keeperPid, "hypervisor": (*host).hypervisorPid}

// beforeTheCommit are the phases at which the destination has a copy, and has yet to commit it.
var beforeTheCommit = []trace.Phase{trace.Copying, trace.Converging, trace.Paused, trace.Transferred}

func forEachProcessAt(t *testing.T, at []trace.Phase, test func(r *rig, pid func(*host) int, phase trace.Phase)) {
	t.Parallel()
	for name, pid := range processes {
		for _, phase := range at {
			t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) {
				t.Parallel()
				test(newRig(t), pid, phase)
			})
		}
	}
}

func TestAStagedCopyThatDiesBeforeItsCommitLeavesTheVMOnItsSource(t *testing.T) {
	forEachProcessAt(t, beforeTheCommit, func(r *rig, pid func(*host) int, phase trace.Phase) {
		r.moveAndStrike(phase, func(r *rig) { must.Work(unix.Kill(pid(r.b), unix.SIGKILL)) })
		r.wantAbortedWithNoOperator()
	})
}

// The process is never thawed.
func TestAStagedCopyThatFreezesBeforeItsCommitLeavesTheVMOnItsSource(t *testing.T) {
	forEachProcessAt(t, []trace.Phase{trace.Copying, trace.Transferred}, func(r *rig, pid func(*host) int, phase trace.Phase) {
		r.setMaxSilence(2 * time.Second)
		r.moveAndStrike(phase, func(r *rig) { r.freeze(pid(r.b)) })
		r.wantAbortedWithNoOperator()
	})
}

func (r *rig) wantAbortedWithNoOperator() {
	r.t.Helper()
	if report := r.report(r.latestMove()); report.Outcome == trace.Moved || report.Outcome == trace.InDoubt {
		r.t.Fatalf("the move is %s after %v: %s", report.Outcome, r.passed(), report.Reason)
	}
	if owner := r.awaitRest(); owner != "A" {
		r.t.Fatalf("the VM runs on %q after %v", owner, r.passed())
	}
	r.moveUntilCommitted() // nothing is left in the way of another attempt
}

// killCopy kills one process of a copy that has run. If that is the keeper, it kills the hypervisor too,
// which would outlive that.
func (h *host) killCopy(victim int) {
	if hypervisor := h.hypervisorPid(); victim != hypervisor {
		h.rig.freeze(victim)
		must.Work(unix.Kill(hypervisor, unix.SIGKILL))
	}
	must.Work(unix.Kill(victim, unix.SIGKILL))
}

// Nobody can tell whether such a copy has answered a client, so only an operator may take the VM back.
func TestACopyThatDiesAfterItsCommitLeavesTheSourcesWhole(t *testing.T) {
	forEachProcessAt(t, []trace.Phase{trace.Committed, trace.Resumed, trace.Advertised}, func(r *rig, pid func(*host) int, phase trace.Phase) {
		r.setMaxSilence(4 * time.Second) // a source asks again only once its pause is overdue
		r.moveAndStrike(phase, func(r *rig) {
			if phase == trace.Committed {
				must.Work(unix.Kill(pid(r.b), unix.SIGKILL))
			} else {
				r.b.killCopy(pid(r.b))
			}
		})
		r.await("the VM to be in doubt", func() bool { return r.a.copy().State().InDoubt })
		r.await("the recovery to be accepted", func() bool { return r.latestMove().Recover(r.t.Context(), false) == nil })
		if owner := r.awaitRest(); owner != "A" {
			r.t.Errorf("the VM runs on %q after %v", owner, r.passed())
		}
	})
}

func TestAMoveOutlastsTheKeeperOfTheCopyThatRuns(t *testing.T) {
	t.Parallel()
	for phase, runs := range map[trace.Phase]func(*rig) *host{
		trace.Copying:    func(r *rig) *host { return r.a },
		trace.Paused:     func(r *rig) *host { return r.a },
		trace.Resumed:    func(r *rig) *host { return r.b },
		trace.Advertised: func(r *rig) *host { return r.b },
	} {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.moveAndStrike(phase, func(r *rig) {
				must.Work(unix.Kill(runs(r).keeperPid(), unix.SIGKILL))
			})
			if owner := r.awaitRest(); owner != "B" {
				t.Errorf("the VM runs on %q after %v", owner, r.passed())
			}
		})
	}
}

// killAgentAndKeeper gives neither a moment to notice the other's end, and starts the next agent.
func (h *host) killAgentAndKeeper() {
	kept, keeper := h.copy().Keeper(), h.keeperPid()
	h.rig.freeze(keeper)
	h.killAgent()
	kept.Close()
	must.Work(unix.Kill(keeper, unix.SIGKILL))
	h.startAgent()
}

func TestAVMOutlivesItsKeeperAndAgentAtEveryPhase(t *testing.T) {
	t.Parallel()
	for name, phases := range map[string][]trace.Phase{
		"A": slices.Concat([]trace.Phase{trace.Staging, trace.Released, trace.Committed, trace.Resumed, trace.Advertised}, beforeTheCommit),
		"B": slices.Concat([]trace.Phase{trace.Resumed, trace.Advertised}, beforeTheCommit), // for Committed, see TestACopyThatDiesAfterItsCommitLeavesTheSourcesWhole
	} {
		for _, phase := range phases {
			t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				r.setMaxSilence(4 * time.Second) // a source asks again only once its pause is overdue
				r.moveAndStrike(phase, func(r *rig) { map[string]*host{"A": r.a, "B": r.b}[name].killAgentAndKeeper() })
				if owner := r.awaitRest(); owner == "" {
					t.Errorf("the VM is lost after %v", r.passed())
				} else if owner == "A" {
					r.moveUntilCommitted()
				}
			})
		}
	}
}

// B says Committed, and both agents die. B's copy then dies too, before it has run.
func TestASourceThatRestartsOutbidsTheRouteThatItHadRedirectedBy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var struck atomic.Bool
	r.atEachPhase(func(e trace.Event) {
		if e.Phase == trace.Committed && !struck.Load() {
			must.Work(r.a.table.Learn(location.At(r.vm.NIC, r.b.self.Addr, e.Sequence)))
			r.a.killAgent()
			r.b.killAgent()
			struck.Store(true)
		}
	})
	r.sendUntil("the commit", struck.Load)
	r.ledger.edit(func() { r.ledger.down = true })
	r.b.startAgent()
	must.Do(t, unix.Kill(r.b.hypervisorPid(), unix.SIGKILL))
	r.await("B to discard its copy", func() bool { return len(r.b.mover().receiver.Discarded()) > 0 })
	r.ledger.edit(func() { r.ledger.down = false })
	r.a.startAgent()

	if owner, sequence := r.awaitRest(), r.ledger.read().VM.Sequence; owner != "A" || sequence <= 2 {
		t.Errorf("the VM runs on %q at sequence %d, and A's table has B at 2", owner, sequence)
	}
}

func TestACopyThatFreezesAfterItsCommitGetsTheVMOnlyOnceItIsThawed(t *testing.T) {
	forEachProcessAt(t, []trace.Phase{trace.Committed, trace.Advertised}, func(r *rig, pid func(*host) int, phase trace.Phase) {
		var frozen int
		r.moveAndStrike(phase, func(r *rig) { frozen = pid(r.b); r.freeze(frozen) })
		r.a.killAgent()
		r.a.startAgent()
		time.Sleep(time.Second)
		if gate, owner := r.sourceGate(), r.ledger.read().VM.Host; gate != fleet.Released || owner != "A" {
			r.t.Errorf("the gate on A is %q, and the ledger gives the VM to %s, after %v", gate, owner, r.passed())
		}
		must.Work(unix.Kill(frozen, unix.SIGCONT))
		if owner := r.awaitRest(); owner != "B" {
			r.t.Errorf("the VM runs on %q after %v", owner, r.passed())
		}
	})
}

func TestASourceWhoseCopyFreezesLosesNothing(t *testing.T) {
	forEachProcessAt(t, phases[:slices.Index(phases, trace.Settled)], func(r *rig, pid func(*host) int, phase trace.Phase) {
		frozen := pid(r.a)
		r.moveAndStrike(phase, func(r *rig) {
			must.Work(unix.Kill(frozen, unix.SIGSTOP))
			time.AfterFunc(200*time.Millisecond, func() { _ = unix.Kill(frozen, unix.SIGCONT) }) // it may have been destroyed
		})
		if owner := r.awaitRest(); owner == "" {
			r.t.Errorf("the VM is lost after %v", r.passed())
		}
	})
}

func TestASourceWhoseCopyDiesAfterTheCommitLosesNothing(t *testing.T) {
	forEachProcessAt(t, []trace.Phase{trace.Committed, trace.Resumed, trace.Advertised}, func(r *rig, pid func(*host) int, phase trace.Phase) {
		victim := pid(r.a)
		r.moveAndStrike(phase, func(*rig) { must.Work(unix.Kill(victim, unix.SIGKILL)) })
		if owner := r.awaitRest(); owner != "B" {
			r.t.Errorf("the VM runs on %q after %v", owner, r.passed())
		}
	})
}

// The move's deadline is a day away.
func TestASourceDoesNotWaitForEverForAStuckCopyToBeReopened(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setMaxSilence(400 * time.Millisecond)
	r.moveAndStrike(trace.Copying, func(r *rig) { r.freeze(r.b.keeperPid()) })
	report := r.report(r.latestMove())
	blamed := strings.Contains(report.Reason, "has not readied its copy") || strings.Contains(report.Reason, "no heartbeat")
	if report.Outcome != trace.Aborted || !report.DestinationFailed || !blamed {
		t.Errorf("the move reports %+v", report)
	}
}

// libvirt's files say that it runs a domain of the VM's name, of which the new agent has no note.
func TestADestinationNeverDeniesAVMThatLibvirtRunsThere(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	active := filepath.Join(r.b.keepers, "qemu", vmName)
	r.moveAndStrike(trace.Committed, func(r *rig) {
		r.b.killAgent()
		r.b.killVMs()
		must.Work(os.Mkdir(filepath.Dir(active), 0o700))
		must.Work(os.WriteFile(active+".xml", nil, 0o600))
		must.Work(os.WriteFile(active+".pid", fmt.Append(nil, os.Getpid()), 0o600))
		r.b.startAgent()
	})
	r.await("the VM to be in doubt", func() bool { return r.a.copy().State().InDoubt })
	r.await("a recovery to be refused for want of fencing", func() bool {
		err := r.latestMove().Recover(t.Context(), false)
		if err == nil {
			t.Fatal("the source recovered a VM that may run on its destination")
		}
		return strings.Contains(err.Error(), "--fenced")
	})
	must.Do(t, os.Remove(active+".xml"))
	r.await("the recovery to be accepted", func() bool { return r.latestMove().Recover(t.Context(), false) == nil })
}

func TestASourceDoesNotKeepACopyInDoubtThatHasDied(t *testing.T) {
	forEachProcessAt(t, []trace.Phase{trace.Committed}, func(r *rig, pid func(*host) int, phase trace.Phase) {
		r.moveAndStrike(phase, func(r *rig) { r.b.killAgent(); r.b.killVMs(); r.b.startAgent() })
		r.await("the VM to be in doubt", func() bool { return r.a.copy().State().InDoubt })
		r.a.killCopy(pid(r.a))
		if owner := r.awaitRest(); owner != "" || r.ledger.read().VM.Sequence != 1 {
			r.t.Errorf("the VM runs on %q, and the ledger has %+v", owner, r.ledger.read())
		}
	})
}

// The source has lost power since the commit, so the slow copy is the VM's only one.
func TestANewAgentDoesNotGiveUpACommittedCopyForBeingSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var frozen int
	r.moveAndStrike(trace.Committed, func(r *rig) {
		frozen = r.b.hypervisorPid()
		r.freeze(frozen)
		r.b.killAgent()
		r.a.killAgent()
		r.a.killVMs()
		r.b.startAgent()
	})
	if within(3*hypervisor.AnswerTimeout, func() bool { return r.b.copy() == nil }) {
		t.Fatalf("the VM's only copy was destroyed after %v", r.passed())
	}
	must.Work(unix.Kill(frozen, unix.SIGCONT))
	r.await("the VM to settle on B", func() bool { return r.ledger.read().VM.Host == "B" })
}
