package libvirt

import (
	"cmp"
	"fmt"

	virt "github.com/digitalocean/go-libvirt"
)

// CheckRestartable fails if a domain's next boot would break the rule for boots. For a running domain,
// it also fails if that boot would lack a file, since QEMU may then hold the only copy.
func (c *Conn) CheckRestartable(domain virt.Domain, r Recorder, marker Marker) error {
	text, _, err := c.nextDefinition(domain)
	if virt.IsNotFound(err) { // a transient domain that has ended
		if text, err = r.Adoptions.Transient(marker.UUID); text == "" {
			return err
		}
		return r.CheckBoot(marker, text)
	}
	next, errNext := Parse(text)
	active, errActive := c.DomainIsActive(domain)
	if err := cmp.Or(err, errNext, errActive); err != nil {
		return err
	}
	if active != 0 {
		if err := c.findBootFiles(next); err != nil {
			return fmt.Errorf("its next boot would fail: %w", err)
		}
	}
	return r.CheckBoot(marker, text)
}

// findBootFiles fails if a definition's kernel is missing, or a disk that is not optional.
func (c *Conn) findBootFiles(d *Definition) error {
	user, err := c.QEMUUser()
	if err != nil {
		return err
	}
	var needed []string
	if d.xml.OS != nil {
		needed = []string{d.xml.OS.Kernel, d.xml.OS.Initrd, d.xml.OS.DTB}
	}
	for _, drive := range d.xml.Devices.Disks {
		if drive.Source == nil || drive.Source.StartupPolicy == "optional" {
			continue
		}
		path, err := c.pathOf(drive.Source)
		if err != nil {
			return err
		}
		needed = append(needed, path)
	}
	for _, path := range needed {
		if _, err := user.stat(path); path != "" && err != nil {
			return err
		}
	}
	return nil
}

// JudgeImages returns why the rule for boots refuses a definition, or nothing. It gives a record to
// a domain that has none, as one that an earlier release adopted.
func (c *Conn) JudgeImages(r Recorder, domain Marker, definition string) (stale string, err error) {
	d, errParse := Parse(definition)
	user, err := c.QEMUUser()
	if err := cmp.Or(errParse, err); err != nil {
		return "", err
	}
	if refusal := r.CheckBoot(domain, definition); refusal != nil {
		return refusal.Error(), nil
	}
	_ = r.Assume(domain, user, d) // a full drive must not keep the definition from the ledger
	return "", nil
}
