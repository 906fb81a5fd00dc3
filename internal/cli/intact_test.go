package cli

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are about a store that has begun again and lost nothing, or only seems to have.

// restoreInPlace restores a backup that was taken just now.
func (r *rig) restoreInPlace() {
	must.Do(r, r.ledger.PutDocument(r.Context(), ledgerv1.RestoreMark, []byte("today")))
	r.store.Restart()
}

func TestADeadHostHoldsUpNothingAfterARestartThatLostNothing(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*rig){
		"the store":          func(r *rig) { r.store.Restart() },
		"the controller too": func(r *rig) { r.afterPowerCut(r.store.Restart) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			for _, vm := range []string{"web", "off", "lost", "parked"} {
				r.expect(0, "vm create "+vm+" --memory 16MiB --at r1h0")
			}
			r.expect(0, "vm stop off parked")
			r.hold("r1h0", "lost", nil)
			r.setDead("r0h0", true)
			restart(r)
			r.claim("web")

			for _, command := range []string{"vm stop web", "vm start web", "vm reboot web", "vm start off", "vm start lost"} {
				r.expect(0, command)
			}
			r.afterLeaderRestarts()
			r.expect(0, "vm list parked", "stopped")
			r.expect(0, "host down r0h0")
			r.expect(0, "vm delete web off lost")
			if r.expect(0, "drain r1h0"); r.record("parked").Host != "r0h1" {
				t.Error("the drain has left the stopped VM")
			}
			if err := r.controller.CheckMayPrune(t.Context()); err != nil || r.controller.IsPoweredOff("r0h0") {
				t.Errorf("no tombstone can be pruned, or a host that may be cut off is not waited for: %v", err)
			}
			r.expect(0, "host down r0h0 --fenced")
			r.afterPowerCut(r.store.Restart)
			r.await("the floor may rise", func() bool { return r.controller.CheckMayPrune(t.Context()) == nil })
			if !r.controller.IsPoweredOff("r0h0") {
				t.Error("tombstones wait for a host that is fenced")
			}
		})
	}
}

func TestControllersThatHaveKeptRunningNeedNoHeralds(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.expect(0, "vm stop db")
	for i := range 15 {
		r.setDead(fmt.Sprint("r2h", i), true)
		r.register(rigHost(fmt.Sprint("r2h", i), byte(10+i)))
	}
	r.store.Restart()
	r.expect(0, "vm start db")
	r.expect(0, "vm create web --at r1h0")
}

// The store has lost a start and nothing else. The VM runs on a host that is cut off.
func TestNoSecondCopyBootsIfOnlyAStartIsForgotten(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"controller", "heralds"} {
		t.Run(witness, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.expect(0, "vm create db --at r1h0")
			r.expect(0, "vm stop db")
			rollBack := r.snapshot("db")
			r.expect(0, "vm start db --at r0h0")
			r.afterPowerCut(func() {
				disk := must.Get(os.ReadFile(r.disk))
				if rollBack(); witness == "controller" {
					must.Do(t, os.WriteFile(r.disk, disk, 0o600))
					r.hostLists.Clear()
				}
			})
			r.expect(3, "vm start db", "r0h0")
			r.wantBoots("db@r1h0 db@r0h0")
		})
	}
}

// Every checkpoint has gone back too, but the hosts' tables have not.
func TestAStoreIsNotTakenForIntactIfARouteContradictsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r1h0")
	web := r.record("web")
	r.afterPowerCut(func() {
		r.store.Restart()
		r.claim("web")
		r.mu.Lock()
		defer r.mu.Unlock()
		r.nextHops, r.routesInDetail = []string{"10.0.0.1"}, []*agentv1.Route{{Addr: "10.0.0.1", Vni: web.VNI, Mac: web.MAC[:]}}
	})
	r.expect(3, "move web --to r0h1 --dry-run --deadline 3s", "may be running on r0h0")
	r.expect(3, "vm reboot web", "r0h0")
}

func TestAMoveThatIsCancelledDuringItsOrdersCheckpointNeverBegins(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h1")
	frozen, thaw := context.WithCancel(t.Context())
	defer thaw()
	for _, host := range []string{"r0h0", "r0h1", "r1h0"} {
		r.onKeepList.Store(host, func(context.Context) { <-frozen.Done() })
	}
	var begun atomic.Bool
	r.onSend.Store("web", func(fleet.Permit) { begun.Store(true) })
	r.expect(0, "move web --to r1h0 --detach --id late")
	r.await("the move has its permit", func() bool {
		return bytes.Contains(must.Get(r.ledger.Document(t.Context(), recovery.StateKey)), []byte(`"permitted"`))
	})
	ended := make(chan result, 1)
	go func() { ended <- r.run("cancel late") }()
	r.await("the job is cancelled", func() bool { return strings.Contains(r.run("events").stdout, "cancel") })
	thaw()
	<-ended
	if r.run("attach late"); begun.Load() {
		t.Error("the source was told to begin a move that had been cancelled")
	}
}
