package test

import (
	"context"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

const breakIn = `
name: break-in
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}
vms: [{group: db, count: 1, at: [r0h0], memory: 16MiB, tenant: acme}]
`

// An attacker has root on one host, and so has that host's certificate and no other.
type attacker struct {
	*ledger.Client
	t        *testing.T
	id       *pki.Identity
	underlay *topology.Namespace
}

func (l *lab) takeOver(host string) attacker {
	underlay, err := topology.OpenNamespace(l.cluster().Netns)
	must.Do(l.t, err)
	l.t.Cleanup(func() { underlay.Close() })
	id, err := pki.Load(filepath.Join(l.dir, "nodes", host, "certs"))
	must.Do(l.t, err)
	store := ledger.OpenVia(underlay.DialContext, id, []netip.Addr{netip.MustParseAddr("10.0.1.1")})
	l.t.Cleanup(store.Close)
	return attacker{store, l.t, id, underlay}
}

func (a attacker) read(vm string) ledger.Entry {
	a.t.Helper()
	entry, err := a.VM(a.t.Context(), vm)
	must.Do(a.t, err)
	return entry
}

// failToWrite tries to replace a VM's record, or to add one.
func (a attacker) failToWrite(what string, vm fleet.VM) {
	a.t.Helper()
	if _, _, err := a.Swap(a.t.Context(), a.read(vm.Name), vm); connect.CodeOf(err) != connect.CodePermissionDenied {
		a.t.Errorf("the store did not refuse %s: %v", what, err)
	}
}

// failToOffer dials another host as the source of a move.
func (a attacker) failToOffer(what, vm, move, to string) {
	a.t.Helper()
	host, err := a.Host(a.t.Context(), to)
	must.Do(a.t, err)
	link := stream.NewLink(a.t.Context(), func(ctx context.Context) (*stream.Conn, error) {
		return stream.DialVia(ctx, a.underlay.DialContext, a.id, host, stream.Hello{Purpose: stream.Offer, VM: vm, Move: move, Channels: 1})
	})
	defer link.Close()
	if answer := <-link.In; answer.Ready || !strings.Contains(answer.Reason, "no open move") {
		a.t.Errorf("%s did not refuse %s: got %+v, %v", to, what, answer, context.Cause(link.Broken()))
	}
}

func TestAHostCannotTakeOrPushAVM(t *testing.T) {
	l := newLab(t, breakIn).up()
	owner, thief := l.takeOver("r0h0"), l.takeOver("r0h1")
	move := fleet.Move{ID: "named", From: "r0h0", To: "r1h0", State: fleet.Open}

	stolen, pushed := thief.read("db-0").VM, owner.read("db-0").VM
	stolen.Host, stolen.Sequence, pushed.Move = "r0h1", stolen.Sequence+1, move
	thief.failToWrite("another host's VM", stolen)
	owner.failToWrite("a move that no controller permitted", pushed)

	l.poison(func(vm *fleet.VM, _ *pki.Authority) { vm.Move = move })
	owner.failToOffer("an open move with no permit", "db-0", "named", "r1h0")

	l.poison(func(vm *fleet.VM, authority *pki.Authority) {
		vm.Move, vm.Permit = move, authority.PermitToMove(*vm, move)
	})
	owner.failToOffer("a move that was never opened", "db-0", "invented", "r1h0")
	thief.failToOffer("another host's move", "db-0", "named", "r1h0")
	owner.failToOffer("a move that goes elsewhere", "db-0", "named", "r1h1")
}

func TestAHostCannotMakeAnotherOpenAFile(t *testing.T) {
	l := newLab(t, breakIn).up()
	secret := filepath.Join(filepath.Dir(l.file), "secret")
	must.Do(t, os.WriteFile(secret, make([]byte, 1<<20), 0o600))

	a := l.takeOver("r0h0")
	vm := a.read("db-0").VM
	vm.Name, vm.Hypervisor, vm.Guest = "trojan", fleet.QEMU, fleet.DefaultGuest
	vm.MAC[5], vm.IP = vm.MAC[5]+1, vm.IP.Next()
	vm.Guest.Disk, vm.Guest.Accelerator = secret, fleet.TCG
	vm.Move = fleet.Move{ID: "invented", From: "r0h0", To: "r1h0", State: fleet.Open}
	a.failToWrite("an invented VM", vm)
	a.failToOffer("an invented VM", "trojan", "invented", "r1h0")
}

func TestAHostCannotTakeAnotherVMsTraffic(t *testing.T) {
	l := newLab(t, breakIn).up()
	a := l.takeOver("r0h1")
	decoy := a.read("db-0").VM
	decoy.Name, decoy.Host, decoy.Sequence = "decoy", "r0h1", math.MaxUint32
	a.failToWrite("a decoy", decoy)
	if out := l.ferry("audit"); !strings.Contains(out, "all agree") || !l.reaches("db-0") {
		t.Errorf("db-0 has lost its traffic, and the audit says: %s", out)
	}
}

// reaches reports whether a client of the tenant acme gets an answer from a VM.
func (l *lab) reaches(vm string) bool {
	return l.try("lab", "exec", "--tenant", "acme", "--host", "r1h1", "--", "ping", "-c", "1", "-w", "5", l.vm(vm).IP).code == 0
}
