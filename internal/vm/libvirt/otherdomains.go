package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file finds the images that a host's other domains use.

// eachOtherDefinition visits the running definition and the next boot's of every domain but one.
func (c *Conn) eachOtherDefinition(but virt.UUID, visit func(*Definition) error) error {
	others, _, err := c.ConnectListAllDomains(1, 0)
	if err != nil {
		return err
	}
	for _, other := range slices.DeleteFunc(others, func(other virt.Domain) bool { return other.UUID == but }) {
		for _, flags := range []virt.DomainXMLFlags{0, virt.DomainXMLInactive} {
			text, err := c.DomainGetXMLDesc(other, flags)
			if virt.IsNotFound(err) {
				break
			}
			var definition *Definition
			if err == nil {
				definition, err = Parse(text)
			}
			if err != nil {
				return cannotTell(other.Name, err)
			}
			if err := visit(definition); err != nil {
				return err
			}
		}
	}
	return nil
}

func cannotTell(other string, err error) error {
	return fmt.Errorf("cannot tell whether the domain %s uses the same images: %w", other, err)
}

// A Use is an image that a domain has open, or will open once it boots.
type Use struct {
	Name, UUID string
	File

	// Unread takes the place of File for a qcow2 image whose share has stalled. Its header may name any file.
	Unread string
}

// usesOfOthers lists those of every domain but one. Unread is for a header that could not be read, which hides the
// files under it. An image on a share that has stalled has no File, so that it holds up no VM that has no file there.
func (c *Conn) usesOfOthers(but virt.UUID, more ...string) (uses []Use, unread, err error) {
	shares, err := disk.ListShares()
	if err != nil {
		return nil, nil, err
	}
	add := func(d *Definition) error {
		walk, err := c.walkImages(d, shares)
		for _, f := range walk.files {
			uses = append(uses, Use{Name: d.Name(), UUID: d.UUID(), File: f})
		}
		for _, image := range walk.unread {
			uses = append(uses, Use{Name: d.Name(), UUID: d.UUID(), Unread: image})
		}
		if failure := errors.Join(slices.DeleteFunc(walk.failures, isMissing)...); failure != nil {
			unread = cannotTell(d.Name(), failure)
		}
		return err
	}
	for _, text := range more {
		d, err := Parse(text)
		if err == nil {
			err = add(d)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	err = c.eachOtherDefinition(but, add)
	return uses, unread, err
}

// EndedTransients returns the last definition of each adopted domain that libvirt has forgotten, unless that hasLeft.
func (a Adoptions) EndedTransients(c *Conn, hasLeft func(Marker) bool) (definitions []string, err error) {
	for _, m := range a.All() {
		text, err := a.Transient(m.UUID)
		if err != nil {
			return nil, err
		} else if text == "" {
			continue
		}
		switch _, err := c.DomainLookupByUUID(m.Domain().UUID); {
		case virt.IsNotFound(err) && !hasLeft(m):
			definitions = append(definitions, text)
		case err != nil && !virt.IsNotFound(err):
			return nil, cannotTell(m.Name, err)
		}
	}
	return definitions, nil
}

// checkNobodyElseUses keeps a template from being taken from under its linked clones.
func (c *Conn) checkNobodyElseUses(domain virt.Domain, files []File, more ...string) error {
	writable, _ := divide(files)
	uses, unread, err := c.usesOfOthers(domain.UUID, more...)
	for _, ours := range writable {
		if i := slices.IndexFunc(uses, func(u Use) bool { return guestfile.IsSame(u.Path, ours.Path) }); i >= 0 {
			return fmt.Errorf("the domain %s uses %s too", uses[i].Name, ours.Path)
		}
	}
	return cmp.Or(err, unread)
}

// Uses lists all of this host's, and those of more definitions. A broken image hides only the files under it.
func (c *Conn) Uses(more ...string) ([]Use, error) {
	uses, _, err := c.usesOfOthers(virt.UUID{}, more...)
	return uses, err
}

// ImagesSince has an entry for each defined domain, by name. That lists the images of its next boot,
// unless its definition is older than a time. It ends a chain at a share that has stalled.
func (c *Conn) ImagesSince(since time.Time, shares disk.Shares) (map[string][]File, error) {
	domains, _, err := c.ConnectListAllDomains(1, virt.ConnectListDomainsPersistent)
	images := map[string][]File{}
	for _, domain := range domains {
		images[domain.Name] = nil
		if file, err := os.Stat(definitionFile(domain.Name)); err == nil && file.ModTime().Before(since) {
			continue
		}
		text, errText := c.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
		definition, errParse := Parse(text)
		if err := cmp.Or(errText, errParse); err != nil {
			return nil, err
		}
		walk, err := c.walkImages(definition, shares)
		if images[domain.Name] = walk.files; err != nil {
			return nil, err
		}
	}
	return images, err
}

// LastDefined is when libvirt last wrote or deleted a definition. It is zero on a host without libvirt.
func LastDefined() time.Time {
	dir, err := os.Stat(definitions)
	if err != nil {
		return time.Time{}
	}
	return dir.ModTime()
}
