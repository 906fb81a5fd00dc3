package libvirt

import (
	"errors"
	"fmt"
	"os"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"
)

// This file keeps `virsh start` and autostart from a domain, and lets the QEMU of an incoming move start.
//
// The daemon boots a defined domain only after it has restored or deleted its saved memory. It can do
// neither with a directory of that name. An incoming move does not look there.

// savedMemory is in the daemon's mount namespace, which in a lab is not the caller's.
func (d Daemon) savedMemory(name string) (string, error) {
	root, err := d.root()
	return root + savedMemories + name + ".save", err
}

// ForbidStarts lasts until AllowStarts. Meanwhile the daemon also refuses to undefine the domain.
func (d Daemon) ForbidStarts(name string) error {
	path, err := d.savedMemory(name)
	if err == nil {
		removeStandIn(path)
		err = os.MkdirAll(path, 0o700)
	}
	if err != nil {
		return fmt.Errorf("keep `virsh start` from %s: %w", name, err)
	}
	return nil
}

// AllowStarts can be called at any time, but does nothing while the daemon is away. It leaves saved memory alone.
func (d Daemon) AllowStarts(name string) {
	if path, err := d.savedMemory(name); err == nil {
		_ = unix.Rmdir(path) // seldom there
		removeStandIn(path)
	}
}

// ForgetMissingMemory follows AllowStarts. A daemon that started while starts were forbidden has taken
// the directory for saved memory, and believes in that until it has deleted something there itself.
func (c *Conn) ForgetMissingMemory(domain virt.Domain) error {
	saved, err := c.DomainHasManagedSaveImage(domain, 0)
	if err != nil || saved == 0 {
		return err
	}
	path, err := c.daemon.savedMemory(domain.Name)
	if err != nil {
		return err
	}
	if err := os.Symlink(standInTarget, path); errors.Is(err, os.ErrExist) {
		return nil // the memory is real
	} else if err != nil {
		return err
	}
	defer removeStandIn(path)
	return c.DomainManagedSaveRemove(domain, 0)
}

// standInTarget does not exist, so a link to it that a crash has left is not taken for saved memory.
const standInTarget = "/nonexistent/ferry"

func removeStandIn(path string) {
	if target, _ := os.Readlink(path); target == standInTarget {
		_ = os.Remove(path) // or else the next move does
	}
}
