package test

import (
	"math"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests follow "A host has been broken into" in docs/runbook.md.

// openLedger connects to the lab's store as an operator.
func (l *lab) openLedger() (*ledger.Client, *pki.Authority) {
	underlay := must.Get(topology.OpenNamespace(l.cluster().Netns))
	l.t.Cleanup(func() { underlay.Close() })
	authority := must.Get(pki.LoadAuthority(filepath.Join(l.dir, "nodes", "authority")))
	store := ledger.OpenVia(underlay.DialContext, must.Get(authority.Identity(pki.Operator, "test")), []netip.Addr{netip.MustParseAddr("10.0.1.1")})
	l.t.Cleanup(store.Close)
	return store, authority
}

// poison writes a record that is made from db-0's. It uses an operator's
// certificate, to write what older versions of the store accepted from a host.
func (l *lab) poison(edit func(vm *fleet.VM, authority *pki.Authority)) {
	l.t.Helper()
	store, authority := l.openLedger()
	for swapped := false; !swapped; { // db-0's host may be aborting a move that an earlier call opened
		vm := must.Get(store.VM(l.t.Context(), "db-0")).VM
		edit(&vm, authority)
		var err error
		_, swapped, err = store.Swap(l.t.Context(), must.Get(store.VM(l.t.Context(), vm.Name)), vm)
		must.Do(l.t, err)
	}
}

// The worst that a host can do to a VM that is not on it: as the destination of a
// move that never finished, it records the VM as its own.
func TestTheFleetIsRepairedAfterAHostIsBrokenInto(t *testing.T) {
	l := newLab(t, breakIn).up()
	l.ferry("vm", "create", "resident", "--at", "r0h1", "--memory", "16MiB")
	l.poison(func(vm *fleet.VM, authority *pki.Authority) {
		vm.Move = fleet.Move{ID: "unfinished", From: "r0h0", To: "r0h1", State: fleet.Settled}
		vm.Permit = authority.PermitToMove(*vm, vm.Move)
		vm.Host, vm.Sequence = "r0h1", vm.Sequence+1
	})
	l.expect(1, "audit", "r0h0 says that it runs db-0, but the ledger gives it to r0h1", "not repaired", "broken into")

	l.expect(0, "cordon r0h1")
	store, _ := l.openLedger()
	must.Do(t, store.Revoke(t.Context(), pki.Peer{Role: pki.Host, Name: "r0h1"})) // `ferry revoke` does not work on a lab
	l.expect(0, "host down r0h1")
	l.until("the audit has given db-0 back", func() bool { return l.try("audit").code == 0 })
	if vm := l.vm("db-0"); vm.Host != "r0h0" {
		t.Fatalf("after the audit: %+v", vm)
	}
	l.expect(0, "vm list --at r0h1", "resident")
	l.expect(0, "vm delete resident")
	l.expect(0, "host remove r0h1")
	l.expect(0, "audit", "all agree")

	l.until("db-0 has its traffic again", func() bool { return l.reaches("db-0") })
	l.expect(0, "move db-0 --to r1h0")
	l.until("db-0 is reachable after a move", func() bool { return l.reaches("db-0") })
}

func TestDecoysFromAnOlderVersionAreFoundAndRemoved(t *testing.T) {
	l := newLab(t, breakIn).up()
	decoy := func(sequence uint32, edit func(*fleet.VM)) {
		l.poison(func(vm *fleet.VM, _ *pki.Authority) {
			vm.Name, vm.Host, vm.Sequence, vm.Permit = "decoy", "r0h1", sequence, fleet.Permit{}
			edit(vm)
		})
		l.expect(1, "audit", "db-0 on r0h0 and decoy on r0h1 both have the address", "ferry vm delete")
		l.expect(0, "vm delete decoy")
	}
	repaired := func() {
		t.Helper()
		l.expect(0, "audit")
		l.until("db-0 has its traffic again", func() bool { return l.reaches("db-0") })
	}

	decoy(1, func(vm *fleet.VM) { vm.MAC[5]++ }) // it takes only the IP address
	repaired()
	decoy(1<<30, func(*fleet.VM) {})
	repaired()

	// No route can replace one at the highest sequence, so the VM needs another MAC.
	decoy(math.MaxUint32, func(*fleet.VM) {})
	l.expect(1, "audit", "db-0 has no route", "create it again without --mac")
	old := l.vm("db-0")
	l.expect(0, "vm delete db-0")
	create := "vm create db-0 --at r0h0 --memory 16MiB --tenant acme --ip " + old.IP
	l.expect(3, create+" --mac "+old.MAC, "used up")
	l.expect(0, create)
	repaired()
}
