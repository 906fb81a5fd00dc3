package libvirt

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"
)

// This file holds a shut-off domain's definition still while its disks change hands, in the way of
// ForbidEdits. Nothing makes the daemon refuse a change of the autostart flags, so those are read last.

// Digest changes with the definition, the UEFI variables and the TPM.
func (s ShutOff) Digest() string {
	text, _ := json.Marshal([]any{s.Definition, s.Firmware}) // of plain fields, so it cannot fail
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// Hold makes the daemon refuse every edit of a shut-off domain. Call EndHold later, even if Hold has failed.
func (c *Conn) Hold(domain virt.Domain) error {
	root, err := c.daemon.root()
	if err != nil {
		return err
	}
	bar := root + definitionFile(domain.Name) + ".new"
	if err = os.Mkdir(bar, 0o700); errors.Is(err, os.ErrExist) {
		if found, err := os.Lstat(bar); err != nil || !found.IsDir() {
			return ErrEdited // at this moment
		}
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
	_ = unix.Rmdir(root + definitionFile(domain.Name) + ".new") // it may be gone
	return syncIfThere(root + definitions)
}
