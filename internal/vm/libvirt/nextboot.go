package libvirt

import (
	"errors"
	"fmt"
	"os"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
)

// CheckNextBootHere fails if a running domain's next boot needs something that this host lacks, such
// as a bridge that has been deleted under the guest. It leaves the disks to CheckRestartable.
func (c *Conn) CheckNextBootHere(domain virt.Domain) error {
	if active, err := c.DomainIsActive(domain); active == 0 && (err == nil || virt.IsNotFound(err)) {
		return nil // no guest would be lost to a failed boot
	}
	text, _, err := c.nextDefinition(domain)
	if err != nil {
		return err
	}
	return c.checkEssentials(text, func(dependency) bool { return false })
}

// CheckWhatSourceLacks is CheckNextBootHere for a domain that is to reboot onto this host. An admission
// looks only for what the source has, and this looks for the rest, but for what the move will provide.
func (c *Conn) CheckWhatSourceLacks(text string, source Surroundings, provided []string) error {
	return c.checkEssentials(text, func(d dependency) bool {
		_, isAdmitted := source[d.String()]
		return isAdmitted || slices.Contains(provided, d.name)
	})
}

// checkEssentials makes a destination's lookups, but only those whose failure is sure to stop a boot.
func (c *Conn) checkEssentials(text string, passOver func(dependency) bool) error {
	return c.eachDependencyOf(text, false, func(host surveyor, d dependency) error {
		if !host.isEssential(d) || passOver(d) {
			return nil
		}
		found, err := host.lookUp(d)
		switch {
		case errors.Is(err, os.ErrPermission): // libvirt opens some files as root, and gives others to QEMU
			return nil
		case isMissing(err):
			return fmt.Errorf("its next boot would fail: this host has no %v; see `virsh dumpxml --inactive`", d)
		case err == nil && d.kind == secret && !found.HasValue:
			return fmt.Errorf("its next boot would fail: the %v has no value; run `virsh secret-set-value`", d)
		}
		return err
	})
}

// isEssential reports whether libvirt refuses to start a domain without the dependency.
func (s surveyor) isEssential(d dependency) bool {
	switch d.kind {
	case bridge, hostInterface, virtualNetwork, networkFilter, secret, machineType, hugePagePool, directory:
		return true
	case plainFile:
		return d.name != s.definition.variablesTemplate() // a domain that runs has its own variables
	}
	return false
}

func (d *Definition) variablesTemplate() string {
	if d.xml.OS == nil || d.xml.OS.NVRam == nil {
		return ""
	}
	return d.xml.OS.NVRam.Template
}
