package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"
)

// This file keeps a host that reboots in a move from starting the domain, and leaves the autostart
// flags to the operator.
//
// The daemon has each flag in its memory, and as a link to the definition, which it reads when it
// starts. A move never turns a flag off, because `virsh autostart --disable` would then succeed and
// leave no trace. It parks the flag instead: the link leads to the definition by way of a second
// link in /run. So the flag stays on if the daemon restarts, and boots nothing after a power cut.

// detours holds the second links. The hook knows this path too.
const detours = "/run/libvirt/ferry-autostart"

// formerParkedTarget is where an earlier release pointed a parked link. A power cut may have left one.
const formerParkedTarget = "ferry-is-moving-this-domain"

// firstWithAutostartOnce is libvirt 11.2.0.
const firstWithAutostartOnce = 11_002_000

// Autostart is a domain's flags.
type Autostart struct {
	Always bool
	Once   bool // at the host's next boot only
}

// An autostartFlag is one of the two, by the suffix of its link.
type autostartFlag string

const (
	always autostartFlag = ".xml"
	once   autostartFlag = ".xml.once"
)

func (f autostartFlag) link(name string) string {
	return filepath.Join(definitions, "autostart", name+string(f))
}

func (f autostartFlag) detour(name string) string { return filepath.Join(detours, name+string(f)) }

func (f autostartFlag) isParked(name string) bool {
	target, _ := os.Readlink(f.link(name)) // most domains have no link
	return target == f.detour(name) || target == formerParkedTarget
}

func (f autostartFlag) get(c *Conn, domain virt.Domain) (bool, error) {
	get := c.DomainGetAutostart
	if f == once {
		if has, err := c.hasAutostartOnce(); !has {
			return false, err
		}
		get = c.DomainGetAutostartOnce
	}
	on, err := get(domain)
	return on != 0, err
}

// set does nothing for a domain that has no persistent definition.
func (f autostartFlag) set(c *Conn, domain virt.Domain, on bool) error {
	was, err := f.get(c, domain)
	if err == nil && was != on {
		set, value := c.DomainSetAutostart, int32(0)
		if f == once {
			set = c.DomainSetAutostartOnce
		}
		if on {
			value = 1
			_ = os.Remove(f.link(domain.Name)) // the daemon would not replace a link that leads nowhere
		}
		err = set(domain, value)
	}
	if hasCode(err, virt.ErrNoDomain, virt.ErrOperationInvalid) {
		return nil
	}
	return err
}

func (c *Conn) hasAutostartOnce() (bool, error) {
	version, err := c.ConnectGetLibVersion()
	return version >= firstWithAutostartOnce, err
}

func (c *Conn) checkAutostartOnce(origin Origin) error {
	if !origin.AutostartOnce {
		return nil
	}
	if has, err := c.hasAutostartOnce(); has || err != nil {
		return err
	}
	return errors.New("its libvirt is older than 11.2, and would lose the domain's `autostart --once`; turn that off with `virsh autostart --once --disable`")
}

// Autostart returns a domain's flags.
func (c *Conn) Autostart(domain virt.Domain) (flags Autostart, err error) {
	if flags.Always, err = always.get(c, domain); err == nil {
		flags.Once, err = once.get(c, domain)
	}
	return flags, err
}

// SetAutostart returns once the flags are on the disk.
func (c *Conn) SetAutostart(domain virt.Domain, flags Autostart) error {
	return errors.Join(always.set(c, domain, flags.Always), once.set(c, domain, flags.Once), SyncDefinitions())
}

// IsAutostartParked holds until each parked flag is unparked or turned off.
func IsAutostartParked(name string) bool { return always.isParked(name) || once.isParked(name) }

// ParkAutostart parks the flags that are on, and returns once that is on the disk. If the daemon
// keeps its definitions elsewhere it does nothing, and only the hook keeps the domain from booting.
func ParkAutostart(name string) error {
	for _, f := range []autostartFlag{always, once} {
		if _, err := os.Stat(f.link(name)); err != nil || f.isParked(name) {
			continue
		}
		if err := errors.Join(os.MkdirAll(detours, 0o700), os.RemoveAll(f.detour(name)), os.Symlink(definitionFile(name), f.detour(name))); err != nil {
			return err
		}
		if err := relink(f.link(name), f.detour(name)); err != nil {
			return err
		}
	}
	return SyncDefinitions()
}

// UnparkAutostart leaves a flag off if the operator has turned it off.
func (c *Conn) UnparkAutostart(domain virt.Domain) error {
	for _, f := range []autostartFlag{always, once} {
		if err := f.unpark(c, domain); err != nil {
			return err
		}
	}
	return SyncDefinitions()
}

func (f autostartFlag) unpark(c *Conn, domain virt.Domain) error {
	on, err := f.get(c, domain)
	switch {
	case !f.isParked(domain.Name) || virt.IsNotFound(err):
		return nil
	case err != nil:
		return err
	case on:
		return relink(f.link(domain.Name), definitionFile(domain.Name))
	}
	if err = f.set(c, domain, true); err != nil { // the host has rebooted
		_ = os.Symlink(f.detour(domain.Name), f.link(domain.Name)) // for the next try
	}
	return err
}

// ForgetParkedAutostart is for a domain whose flags are unparked, or whose definition has left this host.
func ForgetParkedAutostart(name string) {
	for _, f := range []autostartFlag{always, once} {
		if f.isParked(name) {
			_ = os.Remove(f.link(name)) // the daemon leaves that of `--once` behind
		}
		_ = os.Remove(f.detour(name)) // most domains have none
	}
}

// relink gives a link another target. It does not bring back one that the operator has removed.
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
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("replace the link %s: %w", link, err)
	}
	return nil
}
