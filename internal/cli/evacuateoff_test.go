package cli

import (
	"context"
	"encoding/json"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/liveness"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Bug 2040.
func TestAFencedHostsVMCanBeLeftOff(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create batch --at r0h0")
	r.expect(0, "cordon r0h1 r1h0")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	if r.run("vm stop batch").code == 0 || r.record("batch").Stopped {
		t.Fatal("a VM counts as stopped on a host that may only be cut off")
	}
	r.expect(exitFailed, "host evacuate r0h0 --fenced")
	r.expect(0, "vm stop batch", "stopped")
	r.expect(0, "uncordon r0h1 r1h0")
	r.expect(0, "host evacuate r0h0 --fenced", "left so: batch")
	r.wantBoots("batch@r0h0")
	r.expect(0, "vm start batch", "running")
}

// Bug 2041.
func TestAnEvacuationOutlastsACallerWhoGivesUpDuringItsChecks(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "cordon r0h1")
	r.setDead("r0h0", true)
	caller, giveUp := context.WithCancel(t.Context())
	r.controller.Probes = func(ctx context.Context, addrs []netip.Addr) ([]bool, error) {
		giveUp()
		wait.For(ctx, liveness.Window)
		return make([]bool, len(addrs)), ctx.Err()
	}
	r.runUntil(caller, "host evacuate r0h0 --fenced")
	r.awaitRunning("db", "r1h0")
}

// Bug 2042.
func TestAnEvacuationBootsNoVMThatWasLostBeforeItsHostDied(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, vm := range []string{"old", "revived"} {
		r.expect(0, "vm create "+vm+" --at r0h0")
		r.hold("r0h0", vm, nil)
	}
	r.await("both losses are reported", func() bool { return strings.Count(r.run("events vm.lost").stdout, "without a shutdown") == 2 })
	r.expect(0, "vm start revived --at r0h0")
	r.expect(0, "cordon r0h1")
	r.setDead("r0h0", true)
	r.afterLeaderRestarts()
	r.expect(0, "host evacuate r0h0 --fenced", "with 1 VM", "left so: old")
	r.wantBoots("old@r0h0 revived@r0h0 revived@r0h0 revived@r1h0")
}

// Bug 2131. The store restarts while db has yet to boot, and web has.
func TestAnEvacuationThatIsCutShortBootsNoGuestThatHasShutItselfDown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0 --memory 256MiB") // which is placed first
	r.expect(0, "vm create db --at r0h0 --memory 8MiB")
	r.expect(0, "cordon r0h1")
	r.setDead("r0h0", true)
	list := func() (e lifecycle.Evacuation) {
		document, _ := r.ledger.Document(t.Context(), lifecycle.EvacuationPrefix+"r0h0")
		_ = json.Unmarshal(document, &e)
		return e
	}
	shutDown := func(name string) {
		r.hold("r1h0", name, nil)
		r.editRecord(name, func(vm *fleet.VM) { vm.Stopped = true })
	}
	caller, giveUp := context.WithCancel(t.Context())
	mayRefuse := make(chan struct{})
	refuse := sync.OnceFunc(func() { close(mayRefuse) })
	defer refuse()
	r.refuseBootAfter.Store("db", func() { <-mayRefuse })
	var command sync.WaitGroup
	command.Go(func() { r.runUntil(caller, "host evacuate r0h0 --fenced") })
	r.awaitRunning("web", "r1h0")
	r.await("only db is owed a boot", func() bool { return len(list().VMs) == 1 })
	giveUp()
	command.Wait()
	shutDown("web")
	r.store.Restart()
	refuse()
	r.await("the evacuation is over", func() bool { e := list(); return e.Incarnation != "" && !e.UnderWay })

	r.await("db starts", func() bool { return r.run("vm start db --fenced").code == 0 })
	shutDown("db")
	r.await("the evacuation is repeated", func() bool { return r.run("host evacuate r0h0 --fenced").code == 0 })
	if !r.record("db").Stopped || !r.record("web").Stopped {
		t.Error("a guest that had shut itself down was booted:", r.run("vm list").stdout)
	}
}
