package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"
)

// This file keeps a host that reboots in a move from starting the domain, and leaves the autostart flag to the operator.
//
// The daemon has the flag in its memory, and as a link to the definition, which it reads when it starts. A parked
// flag is on in memory, and its link leads nowhere. `virsh autostart --disable` then waits for the move's job, and
// removes the link. Were the flag off, that command would succeed at once and leave no trace.

// parkedTarget is no file.
const parkedTarget = "ferry-is-moving-this-domain"

func autostartLink(name string) string { return filepath.Join(definitions, "autostart", name+".xml") }

// IsAutostartParked holds until the flag is unparked or turned off, or the domain is undefined.
func IsAutostartParked(name string) bool {
	target, _ := os.Readlink(autostartLink(name)) // most domains have no link
	return target == parkedTarget
}

// ParkAutostart is for a flag that is on. It fails if the daemon keeps its definitions elsewhere.
func ParkAutostart(name string) error { return relink(autostartLink(name), parkedTarget) }

// UnparkAutostart does nothing unless the flag is still parked.
func (c *Conn) UnparkAutostart(domain virt.Domain) error {
	if !IsAutostartParked(domain.Name) {
		return nil
	}
	flag, err := c.DomainGetAutostart(domain)
	if err != nil && !virt.IsNotFound(err) {
		return err
	}
	link := autostartLink(domain.Name)
	if flag != 0 {
		err = relink(link, definitionFile(domain.Name))
	} else if err = os.Remove(link); err == nil { // the daemon has restarted, and has read the link
		if err = c.SetAutostart(domain, true); err != nil {
			_ = os.Symlink(parkedTarget, link) // for the next try
		}
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) { // which means that the operator has come first
		return err
	}
	return SyncDefinitions()
}

// SetAutostart returns once the flag is on the disk.
func (c *Conn) SetAutostart(domain virt.Domain, on bool) error {
	if IsAutostartParked(domain.Name) {
		_ = os.Remove(autostartLink(domain.Name)) // a power cut has left it, and the daemon would not replace it
	}
	var flag int32
	if on {
		flag = 1
	}
	// libvirt refuses only if the domain has no definition.
	if err := c.DomainSetAutostart(domain, flag); err != nil && !errors.As(err, new(virt.Error)) {
		return err
	}
	return SyncDefinitions()
}

// relink gives a link another target. It does not bring back one that has been removed.
func relink(link, target string) error {
	next := link + ".ferry"
	_ = os.Remove(next) // seldom there
	defer os.Remove(next)
	if err := os.Symlink(target, next); err != nil {
		return err
	}
	err := unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, link, unix.RENAME_EXCHANGE)
	if errors.Is(err, unix.EINVAL) { // the file system cannot exchange
		if _, err = os.Lstat(link); err == nil {
			err = os.Rename(next, link)
		}
	}
	if err != nil {
		return fmt.Errorf("replace the link %s: %w", link, err)
	}
	return nil
}
