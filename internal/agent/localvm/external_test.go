package localvm

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A gatewayWire stands for the network of a host that has one External VM.
type gatewayWire struct {
	Network
	Port
	Routes
	closed bool
}

func (w *gatewayWire) Attach(string, fleet.NIC) (Port, error) { return w, nil }
func (w *gatewayWire) Close() error                           { w.closed = true; return nil }
func (*gatewayWire) Deliver() error                           { return nil }
func (*gatewayWire) Allow(fleet.Addrs) error                  { return nil }
func (*gatewayWire) InterfaceRemoved() bool                   { return false }
func (*gatewayWire) Advertise(location.Route) error           { return nil }

// absentLedger never answers.
type absentLedger struct{ Ledger }

func (absentLedger) VM(ctx context.Context, _ string) (ledger.Entry, error) {
	<-ctx.Done()
	return ledger.Entry{}, ctx.Err()
}

func TestAGatewayIsAdoptedAlthoughItsDirectoryIsFull(t *testing.T) {
	dir, wire := t.TempDir(), new(gatewayWire)
	earlier := external{path: filepath.Join(dir, "gateway.json"), spec: fleet.Spec{Name: "gateway", Hypervisor: fleet.External}}
	must.Do(t, earlier.Relabel(Label{}.bytes()))
	must.Do(t, os.Symlink("/dev/full", earlier.path+".new"))

	h := NewHost(t.Context(), Config{Records: Records{Ledger: absentLedger{}}, Network: wire, Routes: wire, ExternalsDir: dir, Log: slog.New(slog.DiscardHandler)})
	must.Do(t, h.adoptExternals())
	if _, err := os.Stat(earlier.path); err != nil || wire.closed {
		t.Errorf("the gateway's port is closed: %v; its note: %v", wire.closed, err)
	}
}

// deletedGateway stands for a restored record, and for a table that has a later route.
type deletedGateway struct {
	Ledger
	*gatewayWire
	movedTo netip.Addr // zero for a tombstone
}

func (deletedGateway) VM(context.Context, string) (ledger.Entry, error) {
	vm := fleet.VM{Spec: fleet.Spec{Name: "gateway", Hypervisor: fleet.External}, Host: "A", Sequence: 1, Incarnation: "old"}
	return ledger.Entry{VM: vm, Exists: true, Incarnation: "new"}, nil
}

func (deletedGateway) AwaitWhole(context.Context) error { return nil }

func (g deletedGateway) Highest(key location.Key) (location.Route, bool) {
	return location.Route{Key: key, Host: g.movedTo, Sequence: 2}, true
}

func TestADeletedGatewayIsNotConnectedFromARestoredRecord(t *testing.T) {
	self := fleet.Host{Name: "A", Addr: netip.MustParseAddr("10.0.0.1")}
	for _, movedTo := range []netip.Addr{{}, self.Addr.Next()} {
		world := deletedGateway{gatewayWire: new(gatewayWire), movedTo: movedTo}
		h := NewHost(t.Context(), Config{Self: self, Records: Records{Ledger: world}, Network: world.gatewayWire, Routes: world, ExternalsDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
		if err := h.Boot(t.Context(), "gateway"); err == nil || !strings.Contains(err.Error(), "was deleted") {
			t.Errorf("with a later route to %v, the boot ended with %v", movedTo, err)
		}
	}
}

func (*gatewayWire) Watch(int) func(context.Context) fleet.Frames {
	return func(context.Context) fleet.Frames { return fleet.Frames{} }
}
