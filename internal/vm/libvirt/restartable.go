package libvirt

import (
	"cmp"
	"fmt"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
	"libvirt.org/go/libvirtxml"
)

// CheckRestartable fails if a running domain's next boot would lack a file, or would find another
// in the place of a disk that the guest is writing. QEMU may then hold the only true copy of that disk.
func (c *Conn) CheckRestartable(domain virt.Domain) error {
	if active, err := c.DomainIsActive(domain); err != nil || active == 0 {
		return err
	}
	text, errText := c.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
	next, errNext := Parse(text)
	running, errRunning := c.Definition(domain)
	user, errUser := c.QEMUUser()
	pid, errPid := c.daemon.Pid(domain.Name)
	if err := cmp.Or(errText, errNext, errRunning, errUser, errPid); err != nil {
		return err
	}
	kept, err := c.findBootFiles(user, next)
	if err != nil {
		return fmt.Errorf("its next boot would fail: %w", err)
	}
	files, err := c.pathsOf(c.withWritableDisks(running, kept))
	for _, file := range files {
		err = cmp.Or(err, user.checkOpen(pid, file.Path))
	}
	return err
}

// findBootFiles returns the paths of a definition's disks. It fails if one that is not optional is
// missing, or if the kernel is.
func (c *Conn) findBootFiles(user User, d *Definition) (disks []string, err error) {
	var needed []string
	if d.xml.OS != nil {
		needed = []string{d.xml.OS.Kernel, d.xml.OS.Initrd, d.xml.OS.DTB}
	}
	for _, drive := range d.xml.Devices.Disks {
		path, err := c.pathOf(drive.Source)
		if disks = append(disks, path); drive.Source == nil || drive.Source.StartupPolicy == "optional" {
			continue
		} else if err != nil {
			return nil, err
		}
		needed = append(needed, path)
	}
	for _, path := range needed {
		if _, err := user.stat(path); path != "" && err != nil {
			return nil, err
		}
	}
	return disks, nil
}

// withWritableDisks returns a definition that has only those of d's disks that the guest can write,
// and that are at one of the paths. A CD may be replaced, and an edit may drop a disk on purpose.
func (c *Conn) withWritableDisks(d *Definition, paths []string) *Definition {
	disks := slices.DeleteFunc(slices.Clone(d.xml.Devices.Disks), func(drive libvirtxml.DomainDisk) bool {
		path, err := c.pathOf(drive.Source) // if this fails, findBootFiles has not found the disk either
		return err != nil || drive.ReadOnly != nil || !slices.Contains(paths, path)
	})
	return &Definition{libvirtxml.Domain{Devices: &libvirtxml.DomainDeviceList{Disks: disks}}}
}
