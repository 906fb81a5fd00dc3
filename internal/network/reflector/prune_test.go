package reflector

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A pruning is two reflectors and two hosts, which all have the routes of two VMs.
type pruning struct {
	*rig
	pruner      Pruner
	servers     []server
	a, b        *host
	gone, stays fleet.VM
}

func newPruning(t *testing.T) pruning {
	p := pruning{rig: newRig(t)}
	mesh := []netip.Addr{storetest.Loopback(), storetest.Loopback()}
	for _, addr := range mesh {
		p.servers = append(p.servers, p.reflector(Config{Addr: addr, Mesh: mesh}))
	}
	p.pruner = Pruner{Ledger: p.ledger, Reflectors: p.client(p.servers...), Check: func(context.Context) error { return nil }}
	p.a, p.b = p.host("a", p.servers...), p.host("b", p.servers...)
	p.gone, p.stays = p.write(p.newVM("a")), p.write(p.newVM("a"))
	for _, h := range []*host{p.a, p.b} {
		h.awaits(p.route(p.gone))
		h.awaits(p.route(p.stays))
	}
	return p
}

func (p pruning) prune() {
	p.Helper()
	for range 2 {
		must.Do(p, p.pruner.step(p.Context(), 0))
	}
}

// checkWaits takes both steps, of which the second must not end.
func (p pruning) checkWaits() {
	p.Helper()
	must.Do(p, p.pruner.step(p.Context(), 0))
	ctx, cancel := context.WithTimeout(p.Context(), 500*time.Millisecond)
	defer cancel()
	if p.pruner.step(ctx, 0) == nil || len(must.Get(p.ledger.Tombstones(p.Context()))) == 0 {
		p.Fatal("a tombstone was dropped, although a table may still have its VM's route")
	}
}

func (p pruning) awaitTablesOf(routes int) {
	p.Helper()
	p.eventually("no table has a tombstone", func() bool {
		for _, s := range p.servers {
			s.mu.Lock()
			held, known := s.routes.table.Len(), len(s.registry.vms)
			s.mu.Unlock()
			if held != routes || known != routes {
				return false
			}
		}
		return p.a.Len() == routes && p.b.Len() == routes
	})
}

func TestTombstonesDoNotStayForEver(t *testing.T) {
	p := newPruning(t)
	p.delete(p.gone)
	var buried []ledger.Tombstone
	for range 600 { // more than one write holds
		buried = append(buried, ledger.Tombstone{NIC: p.newVM("a").NIC, Sequence: 2})
	}
	must.Do(t, p.ledger.Bury(t.Context(), buried...))
	p.prune()
	if left := must.Get(p.ledger.Tombstones(t.Context())); len(left) > 0 {
		t.Errorf("the ledger has %d tombstones", len(left))
	}
	p.awaitTablesOf(1)
	if found := must.Get(p.pruner.Reflectors.Audit(t.Context(), p.allHosts())); len(found.Differences) > 0 {
		t.Errorf("an audit finds %+v", found.Differences)
	}

	// Neither the old record nor the old route comes back.
	if p.ledger.Create(t.Context(), p.gone) == nil {
		t.Error("a late duplicate of its creation has brought a deleted VM back")
	}
	must.Do(t, meshInstaller{p.servers[0].Reflector}.Install(p.route(p.gone)))
	p.servers[0].hear(p.register("a"), []location.Route{p.route(p.gone)})
	marker := p.newVM("a")
	marker.Sequence = must.Get(p.ledger.Floor(t.Context())).Sequence + 1
	must.Do(t, p.pruner.Reflectors.awaitHeld(t.Context(), []location.Route{p.route(p.write(marker))}))
	p.pruner.Reflectors.Unconfirmed(t.Context(), nil, p.allHosts())
	if route, held := p.b.Highest(location.KeyOf(p.gone.NIC)); held {
		t.Errorf("a host has %s again", route)
	}

	// A VM from before is still deleted everywhere, and its tombstone goes in its turn.
	p.delete(p.stays)
	p.b.awaits(location.Tombstone(p.stays.NIC, marker.Sequence))
	p.prune()
	p.awaitTablesOf(1)
}

func TestATombstoneStaysUntilEveryHostHasHadIt(t *testing.T) {
	p := newPruning(t)
	p.b.stop()
	must.Do(t, p.ledger.UpdateHosts(t.Context(), []string{"b"}, func(h *fleet.Host) { h.Down = true }))
	p.delete(p.gone)
	p.checkWaits()

	p.b.start()
	p.prune()
	p.awaitTablesOf(1)
	if route := p.b.has(location.KeyOf(p.gone.NIC)); !route.Deleted() {
		t.Errorf("the host that was away still has %s", route)
	}
}

func TestATombstoneStaysUntilEveryReflectorHasHadIt(t *testing.T) {
	p := newPruning(t)
	p.servers[1].stop()
	p.delete(p.gone)
	p.checkWaits()
}

// The other reflector's session may still be carrying the VM's route.
func TestAHostKeepsATombstoneUntilAllItsReflectorsHaveDroppedIt(t *testing.T) {
	p := newPruning(t)
	p.delete(p.gone)
	tombstone := location.Tombstone(p.gone.NIC, 2)
	p.b.awaits(tombstone)
	p.servers[1].stop()
	p.pruner.Reflectors = p.client(p.servers[0])
	p.prune()
	must.Do(t, p.servers[0].mirror.Sync(t.Context()))
	marker := p.newVM("a")
	marker.Sequence = 3
	p.pruner.Reflectors.Unconfirmed(t.Context(), []location.Route{p.route(p.write(marker))}, p.allHosts())
	if route, _ := p.b.Highest(tombstone.Key); route != tombstone {
		t.Error("the host has forgotten the tombstone on one reflector's word")
	}

	p.servers[1] = p.reflector(Config{Addr: p.servers[1].addr})
	p.awaitTablesOf(2)
}

// The store is wiped, a VM is created at the first sequence, and a backup with a floor is then restored.
func TestTheFloorLocksOutNoVMThatIsNewerThanItself(t *testing.T) {
	p := newPruning(t)
	permitted := func(vm fleet.VM) fleet.VM {
		vm.Spec = p.store.Authority.SignSettings(vm.Spec)
		vm.Permit = p.store.Authority.PermitToRun(vm)
		return vm
	}
	putBack := func(vm fleet.VM) error {
		absent := must.Get(p.ledger.VM(t.Context(), vm.Name))
		label := handover.Label{Sequence: vm.Sequence, Incarnation: "another", Permit: vm.Permit}
		_, _, err := p.store.Client(pki.Host, "a").Swap(t.Context(), absent, must.Get(handover.Claim(handover.Record(absent), vm.Spec, label, "a")))
		return err
	}
	deleted := p.write(permitted(p.newVM("a")))
	p.delete(deleted)
	p.prune()
	if err := putBack(deleted); !ledger.Denied(err) {
		t.Errorf("a host puts back a deleted VM: %v", err)
	}
	if err := putBack(permitted(p.newVM("a"))); err != nil {
		t.Errorf("a host cannot put back a VM that was never deleted: %v", err)
	}

	// A controller's clock may have been fast.
	early := p.newVM("a")
	early.Sequence, early.Permit.Serial = 9, time.Now().Add(time.Hour).UnixMicro()
	early = p.write(permitted(early))
	p.delete(early)
	p.prune()
	if err := putBack(early); !ledger.Denied(err) {
		t.Errorf("a host puts back a deleted VM whose permit is from the future: %v", err)
	}
}
