package agent

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/fleet"
)

// An external is the body of a VM that Ferry does not run. In place of a keeper
// it has a note in the run directory.
type external struct {
	path string
	spec fleet.Spec
	gone chan struct{}
}

type note struct {
	Spec  fleet.Spec      `json:"spec"`
	Label json.RawMessage `json:"label"`
}

// attach connects an External VM's interface.
func (a *agent) attach(spec fleet.Spec, l label) (*resident, error) {
	port, err := a.forwarder.Attach(spec.Interface, spec.NIC)
	if err != nil {
		return nil, err
	}
	e := external{filepath.Join(a.externals, url.PathEscape(spec.Name)+".json"), spec, make(chan struct{})}
	if err := e.Relabel(l.bytes()); err != nil {
		port.Close()
		return nil, err
	}
	return a.newResident(spec, e, port, fleet.Running, l), nil
}

func (a *agent) adoptExternal(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var n note
	var l label
	if err := errors.Join(json.Unmarshal(text, &n), json.Unmarshal(n.Label, &l)); err != nil {
		return err
	}
	r, err := a.attach(n.Spec, l)
	if err != nil {
		return err
	}
	return a.takeIn(r)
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

func (e external) Destroy() error {
	if err := os.Remove(e.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	close(e.gone)
	return nil
}

func (e external) Gone() <-chan struct{} { return e.gone }
func (e external) Close() error          { return nil }
func (e external) CauseOfDeath() string  { return "" } // only Destroy ends it
