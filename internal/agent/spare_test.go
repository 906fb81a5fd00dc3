package agent

import (
	"bytes"
	"errors"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// newSpareRig has a VM large enough for its spare to outlast a slow machine.
func newSpareRig(t *testing.T) *rig {
	vm := sleeper()
	vm.Memory = 128 * fleet.MiB
	vm.Workload.Dirty = fleet.Dirty{Rate: fleet.MBps, WorkingSet: 0.02}
	return newRigWith(t, vm)
}

func (r *rig) hasSpare() bool { return len(r.b.mover().vms.Spares()) > 0 }

// waysToLoseAMove each end a move whose copy is prepared.
var waysToLoseAMove = map[string]func(*rig, *source.Outbound){
	"the connections are reset": func(r *rig, _ *source.Outbound) { r.b.resetConnections() },
	"the source's agent restarts": func(r *rig, _ *source.Outbound) {
		r.a.killAgent()
		r.a.startAgent()
	},
	"the destination's agent restarts": func(r *rig, _ *source.Outbound) {
		r.b.killAgent()
		r.b.startAgent()
	},
	"the window is missed": func(_ *rig, move *source.Outbound) {
		move.Grant(control.Grant{Mode: control.Finish, Deadline: time.Now()})
	},
	"no pause is short enough": func(_ *rig, move *source.Outbound) {
		strict := wholePath
		strict.Policy = &fleet.Policy{MaxSilence: time.Microsecond}
		move.Grant(strict)
	},
}

func TestACopyOutlivesItsAttempt(t *testing.T) {
	for name, lose := range waysToLoseAMove {
		t.Run(name, func(t *testing.T) {
			r := newSpareRig(t)
			move := r.prepare()
			damaged := must.Get(r.b.copy().Keeper().Memory().Detached())
			defer damaged.File.Close()
			lose(r, move)
			r.await("a spare", r.hasSpare)
			r.await("the move to be listed as discarded", func() bool { return len(r.b.mover().receiver.Discarded()) == 1 })
			must.Get(damaged.File.WriteAt(bytes.Repeat([]byte{7}, 8), 3000*fleet.PageSize)) // only comparing the two memories can find this

			report := r.moveUntilCommitted()
			if report.Rounds[0].Sent > r.vm.Memory/8 || report.Frozen != report.Digest {
				t.Errorf("the next move reports %+v", report)
			}
			if owner := r.awaitRest(); owner != "B" || r.hasSpare() {
				t.Errorf("the VM runs on %q, and B has the spares %v", owner, r.b.mover().vms.Spares())
			}
		})
	}
}

// Bug 790. A process can take any time to end, as when it closes a file on storage that has stalled.
// Here a tracer keeps the hypervisor's end from its keeper.
func TestADiscardedCopyThatCannotEndDoesNotKeepItsVMAway(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	move := r.prepare()
	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	hypervisor := r.b.copy().Keeper().Memory().Pid
	must.Do(t, unix.PtraceSeize(hypervisor))
	defer unix.Wait4(hypervisor, nil, unix.WALL, nil)
	defer unix.Kill(hypervisor, unix.SIGKILL)
	move.Postpone(errors.New("postponed"))
	r.report(move)
	r.moveUntilCommitted()
}

func TestASpareExpires(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	move := r.prepare()
	memory := must.Get(r.b.copy().Keeper().Memory().Detached())
	defer memory.File.Close()
	move.Postpone(errors.New("postponed"))
	r.awaitRest()
	r.await("the memory to be freed", func() bool { return must.Get(memory.Allocated()) == 0 && !r.hasSpare() })
}

func TestACancelledMoveLeavesNoSpare(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.await("a cancellation that the destination hears of in time", func() bool {
		move := r.prepare()
		move.Cancel(errors.New("cancelled"))
		if report := r.report(move); report.Outcome != trace.Aborted {
			t.Fatalf("the move reports %+v", report)
		}
		return r.awaitRest() == "A" && !r.hasSpare()
	})
}
