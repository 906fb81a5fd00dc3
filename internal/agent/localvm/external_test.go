package localvm

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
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
