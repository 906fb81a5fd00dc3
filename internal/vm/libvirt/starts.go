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

func savedMemory(name string) string { return savedMemories + name + ".save" }

// ForbidStarts lasts until AllowStarts. Meanwhile the daemon also refuses to undefine the domain.
func ForbidStarts(name string) error {
	if err := os.MkdirAll(savedMemory(name), 0o700); err != nil {
		return fmt.Errorf("keep `virsh start` from %s: %w", name, err)
	}
	return nil
}

// AllowStarts can be called at any time. It leaves saved memory alone.
func AllowStarts(name string) {
	_ = unix.Rmdir(savedMemory(name)) // seldom there
}
