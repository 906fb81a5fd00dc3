package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// This file keeps `virsh define` and `virsh edit` from a source that has been sent, and from a destination that
// may yet be given up. They are the only changes that do not wait for libvirt's job, and the other host would never hear of them.
//
// The daemon writes a definition to a new file, which it then renames. A directory of that name makes it refuse.

// definitions is where the daemon keeps them.
const definitions = "/etc/libvirt/qemu"

func definitionFile(name string) string { return filepath.Join(definitions, name+".xml") }

// ErrEdited means that the destination has an old definition.
var ErrEdited = errors.New("the domain's definition was changed during its move")

// An Edition tells one writing of a domain's definition from the next. It is empty if there is no such file.
type Edition string

// EditionOf returns the present one.
func EditionOf(name string) Edition { return editionOfFile(definitionFile(name)) }

func editionOfFile(path string) Edition {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return Edition(fmt.Sprint(stat.Ino, stat.Ctim.Nano()))
}

// ForbidEdits fails unless the definition is still of that edition. It then stays so until AllowEdits.
//
// Nothing is forbidden for a transient domain, since a daemon that fails to define one forgets it, though it runs.
// See Marker.Transient.
func ForbidEdits(name string, sent Edition) error {
	var err error
	if sent != "" { // or else the domain is transient, or the daemon keeps its definitions elsewhere
		err = os.Mkdir(definitionFile(name)+".new", 0o700)
	}
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%w; if it was not, remove %s.new", ErrEdited, definitionFile(name))
	}
	if EditionOf(name) != sent {
		return ErrEdited
	}
	return err
}

// DefineAndForbidEdits keeps an edit that comes between its two steps.
func (c *Conn) DefineAndForbidEdits(name, definition string) error {
	if _, err := c.DomainDefineXML(definition); err != nil {
		return fmt.Errorf("libvirt cannot define %s: %w", name, err)
	}
	for until := time.Now().Add(editWait); ; time.Sleep(time.Millisecond) {
		err := ForbidEdits(name, EditionOf(name))
		if !errors.Is(err, ErrEdited) || time.Now().After(until) {
			return errors.Join(err, SyncDefinitions())
		}
		AllowEdits(name)
	}
}

// AllowEdits can be called at any time.
func AllowEdits(name string) {
	_ = unix.Rmdir(definitionFile(name) + ".new") // seldom there
}
