package localvm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
)

// An external holds a VM that Ferry does not run. In place of a keeper it has a
// note in a file.
type external struct {
	path    string
	spec    fleet.Spec
	gone    chan struct{}
	destroy func() error // acts only once, so that a late call cannot remove a later copy's note
}

type note struct {
	Spec  fleet.Spec      `json:"spec"`
	Label json.RawMessage `json:"label"`
}

// attachExternal connects an External VM's interface.
func (h *Host) attachExternal(spec fleet.Spec, label Label) (*Copy, error) {
	return h.holdExternal(spec, label, func(e external) error { return e.Relabel(label.bytes()) })
}

// holdExternal calls writeNote once the interface is connected.
func (h *Host) holdExternal(spec fleet.Spec, label Label, writeNote func(external) error) (*Copy, error) {
	port, err := h.config.Network.Attach(spec.Interface, spec.NIC)
	if err != nil {
		return nil, err
	}
	e := external{path: filepath.Join(h.config.ExternalsDir, url.PathEscape(spec.Name)+".json"), spec: spec, gone: make(chan struct{})}
	e.destroy = sync.OnceValue(e.removeNote)
	if err := writeNote(e); err != nil {
		port.Close()
		return nil, err
	}
	go h.watchInterface(e, port)
	return h.newCopy(spec, e, port, fleet.Running, label), nil
}

// watchInterface ends an External VM's copy when its interface is removed, however briefly. The
// controller then lists the VM as disconnected, and attaches the next interface of
// that name.
func (h *Host) watchInterface(e external, port Port) {
	for !port.InterfaceRemoved() {
		select {
		case <-time.After(interfaceCheckInterval):
		case <-e.gone:
			return
		case <-h.ctx.Done():
			return
		}
	}
	if err := e.Destroy(); err != nil {
		h.config.Log.Warn("cannot remove an external VM's note", "vm", e.spec.Name, "error", err)
	}
}

func (h *Host) adoptExternals() error {
	notes, err := filepath.Glob(filepath.Join(h.config.ExternalsDir, "*.json"))
	for _, path := range notes {
		if err := h.adoptExternal(path); err != nil {
			h.config.Log.Warn("an external VM is gone", "note", path, "error", err)
			os.Remove(path)
		}
	}
	return err
}

func (h *Host) adoptExternal(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var n note
	var label Label
	if err := errors.Join(json.Unmarshal(text, &n), json.Unmarshal(n.Label, &label)); err != nil {
		return err
	}
	// The note is there already, and its directory may be full.
	c, err := h.holdExternal(n.Spec, label, func(external) error { return nil })
	if err != nil {
		return err
	}
	return h.Start(c, nil)
}

func (e external) Relabel(label []byte) error {
	text, err := json.Marshal(note{e.spec, label})
	if err != nil {
		return err
	}
	if err := os.WriteFile(e.path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(e.path+".new", e.path)
}

func (e external) Destroy() error { return e.destroy() }

func (e external) removeNote() error {
	defer close(e.gone)
	if err := os.Remove(e.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (e external) Gone() <-chan struct{} { return e.gone }
func (e external) Close() error          { return nil }
func (e external) CauseOfDeath() string  { return "interface " + e.spec.Interface + " was removed" }

func (e external) OrdinaryMemory() fleet.Bytes { return 0 }

// checkWasNotDeleted is for an External VM whose record is from before the store began again. Such a
// VM is connected without an order, and only the routes remember a deletion that the store has lost.
func (h *Host) checkWasNotDeleted(ctx context.Context, record handover.Record) error {
	vm := record.VM
	if vm.Hypervisor != fleet.External || vm.Incarnation == record.Incarnation {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, routesTimeout)
	defer cancel()
	if err := h.config.Routes.AwaitWhole(ctx); err != nil {
		return fmt.Errorf("%s cannot connect %s: %w", h.config.Self.Name, vm.Name, err)
	}
	// A later route to another host shows that it was also created again, which is how such a VM moves.
	if last, found := h.config.Routes.Highest(location.KeyOf(vm.NIC)); found && last.Sequence > vm.Sequence && (last.Deleted() || last.Host != h.config.Self.Addr) {
		return fmt.Errorf("%s was deleted, and the store has since gone back to an older record; run ferry vm delete %[1]s, and create it again if it should exist", vm.Name)
	}
	return nil
}
