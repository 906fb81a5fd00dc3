// Package hook is what libvirt runs before and after it starts a domain, after a domain has ended, and when
// its own daemon starts. It does what must come before libvirt's next step, whether or not any
// other process of Ferry's is alive.
//
// libvirt waits for the hook with the domain locked, so nothing here may call libvirt. The stub,
// ../hook.sh, passes on only the calls that this package needs.
package hook

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// A Domain is the subject of a call.
type Domain struct {
	Name       string
	UUID       string
	Definition []byte // as QEMU is about to run it, or last ran it
	Markers    libvirt.Markers
	Adoptions  libvirt.Adoptions
}

// Run carries out one of libvirt's operations on the domain with that UUID. An error at `prepare`
// or `start` keeps the domain from starting, and libvirt shows it to whoever asked.
func Run(operation string, markers libvirt.Markers, id string, input io.Reader) error {
	definition, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	var named struct {
		Name string `xml:"name"`
	}
	if err := xml.Unmarshal(definition, &named); err != nil {
		return fmt.Errorf("read the definition of %s: %w", id, err)
	}
	d := Domain{Name: named.Name, UUID: id, Definition: definition, Markers: markers, Adoptions: libvirt.AdoptionsForHook(markers, id)}
	switch operation {
	case "prepare":
		return d.prepare()
	case "start":
		return d.leaveBridges()
	case "started":
		defer files.EndStart(d.UUID)
		if !d.isAdopted() {
			return nil
		}
		return d.recorder().NoteStart(d.marker())
	case "stopped":
		return d.noteEnd()
	case "restore":
		if libvirt.HasSavedMemory(d.Name) { // which a plain start restores
			return nil
		}
		return files.NoteManner(d.UUID, claim.Special)
	case "migrate": // the guest brings its own images
		if d.Markers.IsAdmitting(d.UUID) {
			return d.noteAdmission() // its keeper has emptied the record
		}
		return files.NoteManner(d.UUID, claim.Migrated)
	}
	return fmt.Errorf("libvirt's hook has no operation %q", operation)
}

// files are those that the hook shares with the door and the agent.
var files = libvirt.DefaultDaemon.Door()

// noteEnd gives the claim up with a guest that libvirt's own migration may have taken to another host.
func (d Domain) noteEnd() (err error) {
	if files.EndStart(d.UUID); !d.isAdopted() {
		return nil
	}
	if d.Markers.HoldingOf(d.UUID) != claim.Moving && libvirt.DefaultDaemon.Phase(d.Name) != "" {
		err = d.Adoptions.NoteMigration(d.UUID)
	}
	return errors.Join(err, d.recorder().NoteEnd(d.marker(), string(d.Definition)))
}

func (d Domain) isAdopted() bool {
	_, err := os.Stat(d.Adoptions.Path(d.UUID))
	return !errors.Is(err, os.ErrNotExist)
}

func (d Domain) marker() libvirt.Marker { return libvirt.Marker{Name: d.Name, UUID: d.UUID} }

func (d Domain) recorder() libvirt.Recorder {
	return libvirt.Recorder{Daemon: libvirt.DefaultDaemon, Markers: d.Markers, Adoptions: d.Adoptions}
}
