package agent

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/oom/oomtest"
)

// Bug 690. Package oom shows that the kernel kills a guard's bait first, and then waits.
func TestAHostThatRunsOutOfMemoryFreesWhatOnlyAMoveNeeds(t *testing.T) {
	leaveSpare := func(r *rig) {
		r.b.resetConnections()
		r.await("a spare", r.hasSpare)
	}
	for name, then := range map[string]func(*rig){
		"a staged copy": func(*rig) {},
		"a spare":       leaveSpare,
		"a spare of the last agent's copy": func(r *rig) {
			r.b.killAgent()
			r.b.startAgent()
			r.await("a spare", r.hasSpare)
		},
		"a copy that began as a spare": func(r *rig) {
			leaveSpare(r)
			r.awaitRest()
			r.prepare()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSpareRig(t)
			r.prepare()
			memory := must.Get(r.b.copy().Keeper().Memory().Detached())
			defer memory.File.Close()
			then(r)
			must.Do(t, oomtest.Bait(t, r.vm.Name).Kill())
			r.await("the memory to be given up", func() bool { return r.b.copy() == nil && !r.hasSpare() && must.Get(memory.Allocated()) == 0 })
			if owner := r.awaitRest(); owner != "A" {
				t.Fatalf("the VM runs on %q", owner)
			}
			if report := r.moveUntilCommitted(); report.Frozen != report.Digest {
				t.Errorf("the next move reports %+v", report)
			}
		})
	}
}

// Bug 765. The spare's guard was started for another copy, or for none.
func TestACopyThatBeganAsASpareGivesWayWithoutItsAgent(t *testing.T) {
	for name, abort := range map[string]func(*host){
		"this agent's copy":     (*host).resetConnections,
		"the last agent's copy": func(h *host) { h.killAgent(); h.startAgent() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newSpareRig(t)
			r.prepare()
			memory := must.Get(r.b.copy().Keeper().Memory().Detached())
			defer memory.File.Close()
			abort(r.b)
			r.await("a spare", r.hasSpare)
			r.awaitRest()
			r.prepare()
			bait, guardEnded := oomtest.Bait(t, r.vm.Name), r.b.copy().MemoryFreed()
			r.b.killAgent()
			defer r.b.startAgent()
			select {
			case <-guardEnded:
				t.Fatal("the guard has ended with the agent")
			case <-time.After(time.Second): // a slow machine can only make this pass
			}
			must.Do(t, bait.Kill())
			r.await("the memory to be given up", func() bool { return must.Get(memory.Allocated()) == 0 })
		})
	}
}

// The kernel strikes at the last instant before the commit, or at the first after it.
func TestAGuestRunsOnlyOnMemoryThatIsWhole(t *testing.T) {
	for phase, owner := range map[trace.Phase]string{trace.Transferred: "A", trace.Committed: "B"} {
		t.Run(string(phase), func(t *testing.T) {
			r := newSpareRig(t)
			r.moveAndStrike(phase, func(r *rig) {
				freed := r.b.copy().MemoryFreed()
				oomtest.Bait(t, r.vm.Name).Kill()
				<-freed
			})
			if found := r.awaitRest(); found != owner {
				t.Fatalf("the VM runs on %q", found)
			}
			if holds := map[string]*host{"A": r.a, "B": r.b}[owner].copy().InUse(0); holds < r.vm.Memory/2 {
				t.Errorf("the VM has %v of its memory left", holds)
			}
		})
	}
}
