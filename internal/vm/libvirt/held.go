package libvirt

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file holds a shut-off domain's definition still while its disks change hands, in the way of
// ForbidEdits. Nothing makes the daemon refuse a change of the autostart flags, so those are read last.

// Digest changes with the definition, the UEFI variables, the TPM and the records.
func (s ShutOff) Digest() string {
	parts := []any{s.Definition, s.Firmware}
	if !s.Origin.Records.IsZero() {
		parts = append(parts, s.Origin.Records)
	}
	text, _ := json.Marshal(parts) // of plain fields, so it cannot fail
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// Hold makes the daemon refuse every edit of a shut-off domain. Call EndHold later, even if Hold has failed.
func (c *Conn) Hold(domain virt.Domain) error {
	root, err := c.daemon.root()
	if err != nil {
		return err
	}
	_ = os.Remove(root + definitionFile(domain.Name) + flagsLeftSuffix) // a crash may have left that of an earlier hold
	bar := root + definitionFile(domain.Name) + ".new"
	if err = os.Mkdir(bar, 0o700); errors.Is(err, os.ErrExist) {
		if found, err := os.Lstat(bar); err != nil || !found.IsDir() {
			return ErrEdited // at this moment
		}
		_ = os.Chmod(bar, 0o700) // so that it is no longer a leavingBar
	} else if err != nil && !errors.Is(err, os.ErrNotExist) { // the daemon may keep its definitions elsewhere
		return err
	}
	return syncIfThere(root + definitions)
}

// EndHold undoes Hold. It may be repeated.
func (c *Conn) EndHold(domain virt.Domain) error {
	root, err := c.daemon.root()
	if err != nil {
		return err
	}
	_ = os.Remove(root + definitionFile(domain.Name) + flagsLeftSuffix) // seldom there
	_ = unix.Rmdir(root + definitionFile(domain.Name) + ".new")         // it may be gone
	return syncIfThere(root + definitions)
}

// flagsLeftSuffix names the file by which TakeHeldFlags closes the door. The daemon reads only *.xml.
const flagsLeftSuffix = ".ferry-left"

// IsHeld reports whether the daemon refuses edits of the domain. It goes by this process's own /etc.
func IsHeld(name string) bool {
	found, err := os.Lstat(definitionFile(name) + ".new")
	return err == nil && found.IsDir()
}

// TakeHeldFlags reads a held domain's flags from their links, and so needs no daemon. The door refuses
// changes from then until EndHold. The caller bars them meanwhile. It fails if the domain has been undefined.
func TakeHeldFlags(name string) (flags Autostart, err error) {
	if _, err := os.Stat(definitionFile(name)); err != nil {
		return flags, err
	}
	_, errAlways := os.Stat(always.link(name))
	_, errOnce := os.Stat(once.link(name))
	return Autostart{Always: errAlways == nil, Once: errOnce == nil}, durable.WriteFile(definitionFile(name)+flagsLeftSuffix, nil)
}

// FlagsHaveLeft reports whether TakeHeldFlags has been called during the present hold.
func FlagsHaveLeft(name string) bool {
	_, err := os.Stat(definitionFile(name) + flagsLeftSuffix)
	return err == nil && IsHeld(name)
}
