package libvirt

import (
	"errors"
	"fmt"
	"os"
	"slices"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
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

// checkNobodyElseUses keeps a template from being taken from under its linked clones.
func (c *Conn) checkNobodyElseUses(domain virt.Domain, files []File) error {
	writable, _ := divide(files)
	return c.eachOtherDefinition(domain.UUID, func(other *Definition) error {
		theirs, err := c.imagesOf(other)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return cannotTell(other.Name(), err)
		}
		for _, ours := range writable {
			if slices.ContainsFunc(theirs, func(f File) bool { return guestfile.IsSame(f.Path, ours.Path) }) {
				return fmt.Errorf("the domain %s uses %s too", other.Name(), ours.Path)
			}
		}
		return nil
	})
}

// A Writer is a domain that writes an image, or will once it boots.
type Writer struct{ Name, UUID, Path string }

// Writers lists all of this host's.
func (c *Conn) Writers() (writers []Writer, err error) {
	err = c.eachOtherDefinition(virt.UUID{}, func(d *Definition) error {
		// A disk is listed before its header is read, so a broken image hides only the files under it.
		walk, err := c.walkImages(d)
		written, _ := divide(walk.files)
		for _, f := range written {
			writers = append(writers, Writer{d.Name(), d.UUID(), f.Path})
		}
		return err
	})
	return writers, err
}
