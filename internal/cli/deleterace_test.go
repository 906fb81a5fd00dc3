package cli

import (
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// A request to boot the VM reaches its host just after each request to stop it.
func TestNoLateBootOutlastsADeletion(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	var boot func()
	boot = func() {
		r.onStop.Store("web", boot)
		_, _ = listAgent{rig: r, host: "r0h0"}.Start(t.Context(), connect.NewRequest(&agentv1.StartRequest{Vm: "web"}))
	}
	r.onStop.Store("web", boot)
	r.expect(0, "vm delete web")
	r.wantNoCopies("r0h0")
}

// The host takes long to refuse a boot, and meanwhile other commands get a VM of that name running.
func TestARefusedCreateDestroysNoVMThatRunsByThen(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, c := range []struct {
		vm, runsOn string
		meanwhile  []string
	}{
		{"replaced", "r1h0", []string{"vm delete replaced", "vm create replaced --memory 32MiB --at r1h0"}},
		{"repeated", "r0h0", []string{"vm create repeated --at r0h0"}},
	} {
		r.refuseBootAfter.Store(c.vm, func() {
			for _, command := range c.meanwhile {
				if got := r.run(command); got.code != 0 {
					t.Errorf("%s: %+v", command, got)
				}
			}
		})
		if got := r.run("vm create " + c.vm + " --at r0h0"); got.code == 0 {
			t.Errorf("the refused create of %s has succeeded", c.vm)
		}
		r.mu.Lock()
		runs := r.copies[c.runsOn][c.vm] != nil
		r.mu.Unlock()
		if host := r.record(c.vm).Host; !runs || host != c.runsOn {
			t.Errorf("%s should run on %s; it has a copy there: %v, and its record says %q", c.vm, c.runsOn, runs, host)
		}
	}
}

// A stop changes neither the record's sequence nor its permit.
func TestARefusedCreateDeletesNoVMThatHasRunAndStopped(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.refuseBootAfter.Store("db", func() {
		for _, command := range []string{"vm create db --at r0h0 --disk /d", "vm stop db"} {
			if got := r.run(command); got.code != 0 {
				t.Errorf("%s: %+v", command, got)
			}
		}
	})
	if got := r.run("vm create db --at r0h0 --disk /d"); got.code == 0 {
		t.Error("the refused create has succeeded")
	}
	if left := r.record("db"); !left.IsShutDown() {
		t.Errorf("the stopped VM's record is %+v", left)
	}
}

// The last leader has told the host to start the VM, and the host's storage is slow.
func TestAHostIsNotSafeWhileItLaunchesAVMForAFormerLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.hold("r0h0", "web", nil)
	r.starting.Store("r0h0", "web")
	r.afterLeaderRestarts()
	r.expect(0, "cordon r0h0")
	r.expect(3, "host check r0h0 --wait 0s", "web is being started")
	r.expect(0, "vm list web", "unknown")

	var polled atomic.Pointer[agentv1.Term]
	r.onPoll.Store("r0h0", func(poll *agentv1.StatusRequest) { polled.Store(poll.Term) })
	r.starting.Clear()
	r.expect(0, "host check r0h0")
	if polled.Load().GetNumber() == 0 {
		t.Error("the leader's poll ends no earlier term")
	}
}

func TestADeletionWhoseRequestIsOvertakenAsksAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.expect(0, "vm stop web") // so that one request is all that it takes
	r.overtaken.Store("web", true)
	r.expect(0, "vm delete web")
	if _, left := r.overtaken.Load("web"); left || r.exists("web") {
		t.Error("the host was not asked, or the VM is still there")
	}
}

// r0h0 still runs a VM that was deleted while that host was wrongly declared down.
func TestAStrayCopyPassesForNoNewVMOfItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	stray := runningCopy(r.record("web"))
	r.expect(0, "vm delete web")
	r.hold("r0h0", "web", stray)
	r.afterLeaderRestarts()

	r.expect(3, "vm create web --at r0h0", "ferry vm discard web r0h0")
	r.expect(0, "vm create web --at r1h0")
	r.expect(0, "vm stop web")
	r.expect(3, "vm start web --at r0h0", "stray copy")
	r.hold("r0h0", "web", nil)
	r.expect(0, "vm start web --at r0h0")
	r.wantBoots("web@r0h0 web@r1h0 web@r0h0")
}

func TestAStoppedVMIsNotGivenToAHostWithAStrayCopyOfItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.expect(0, "vm stop web")
	stray := func(host string) {
		r.hold(host, "web", runningCopy(r.record("web")))
		r.afterLeaderRestarts()
	}
	stray("r0h1") // which the drain would try first
	r.expect(0, "drain r0h0")
	if host := r.record("web").Host; host != "r1h0" {
		t.Fatalf("the drain has left the VM with %s", host)
	}

	stray("r0h0")
	r.expect(0, "undrain r0h0 --return", "stray copy")
	r.expect(0, "drain r1h0", "could not run it")
	if host := r.record("web").Host; host != "r1h0" {
		t.Errorf("the VM has been given to %s", host)
	}
}

// Its disk is put on record before the boot, with a new permit.
func TestARefusedCreateOfAVMWithADiskLeavesNoRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.refuseBootAfter.Store("db", func() {})
	r.expect(3, "vm create db --at r0h0 --disk /d")
	if left := r.record("db"); left.Name != "" {
		t.Errorf("the refusal has left %+v", left)
	}
}
