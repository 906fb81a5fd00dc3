package libvirt

import (
	"fmt"
	"os"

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
	}
}
