package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file takes the definition of a domain that is shut off to the host that gets its local disks.

// ImagesDir is where libvirt keeps images by default.
const ImagesDir = "/var/lib/libvirt/images"

// A ShutOff is all that another host needs of a shut-off domain, besides the contents of its files.
type ShutOff struct {
	Definition string        `json:"definition"`
	Autostart  Autostart     `json:"autostart,omitzero"`
	Origin     Origin        `json:"origin,omitzero"`
	Firmware   FirmwareState `json:"firmware,omitempty"`
}

// LocalFiles lists those of a domain's images that are on this host's own drives, the writable ones
// first. It lists none unless the domain writes one of them.
func (c *Conn) LocalFiles(domain virt.Domain) ([]File, error) {
	definition, err := c.Definition(domain)
	if err != nil {
		return nil, err
	}
	files, err := c.imagesOf(definition)
	writable, readOnly := divide(slices.DeleteFunc(files, func(f File) bool { return !definition.isLocal(f) }))
	if len(writable) == 0 {
		return nil, nil
	}
	return append(writable, readOnly...), err
}

// shares reports whether the operator has said that other hosts or domains write an image too.
func (d *Definition) shares(path string) bool {
	for _, drive := range d.xml.Devices.Disks {
		switch source := drive.Source; {
		case drive.Shareable == nil || source == nil:
		case source.File != nil && source.File.File == path, source.Volume != nil && source.Volume.Volume == filepath.Base(path):
			return true
		}
	}
	return false
}

// ErrStarted comes with the description that a running domain would have if it were shut off now.
var ErrStarted = errors.New("the domain has been started")

// DescribeShutOff describes a shut-off domain for a move with its local files. It fails if the
// domain would leave some of its state behind, or take another domain's file with it.
func (c *Conn) DescribeShutOff(domain virt.Domain, agent netip.Addr, files []File) (s ShutOff, err error) {
	definition, err := c.Definition(domain)
	active, errActive := c.DomainIsActive(domain)
	saved, errSaved := c.DomainHasManagedSaveImage(domain, 0)
	switch err := cmp.Or(err, errActive, errSaved); {
	case err != nil:
		return s, err
	case saved != 0:
		return s, errors.New("the domain has saved memory, which Ferry does not copy; start it, or run `virsh managedsave-remove`")
	}
	if err := cmp.Or(definition.CheckMovable(), c.checkNobodyElseUses(domain, files)); err != nil {
		return s, err
	}
	if s, err = c.describeDefinition(domain, agent, files); err != nil {
		return s, err
	}
	if err = cmp.Or(s.Origin.Records.checkFilesFollow(domain.Name, files), c.addImages(&s.Origin, s.Definition, files)); err == nil {
		s.Firmware, err = c.firmwareState(definition)
	}
	if err == nil && active != 0 {
		err = ErrStarted
	}
	return s, err
}

func (c *Conn) describeDefinition(domain virt.Domain, agent netip.Addr, files []File) (s ShutOff, err error) {
	if s.Definition, err = c.DomainGetXMLDesc(domain, virt.DomainXMLInactive|virt.DomainXMLSecure|virt.DomainXMLMigratable); err != nil {
		return s, err
	}
	if s.Autostart, err = c.Autostart(domain); err != nil {
		return s, err
	}
	s.Origin, err = c.originOf(domain, agent, "", s.Definition)
	for _, copied := range files {
		s.Origin.Surroundings.forget([]string{copied.Path})
	}
	return s, err
}

// forget leaves out the files that are to be copied to the other host.
func (s Surroundings) forget(paths []string) {
	maps.DeleteFunc(s, func(name string, _ Properties) bool {
		_, named, isFile := strings.Cut(name, " /")
		return isFile && slices.ContainsFunc(paths, func(path string) bool { return filepath.Clean(path) == filepath.Join("/", named) })
	})
}

// AdmitShutOff returns the definition that this host is to use. It reads the header of each
// image that is copied at the path that find gives. If that is empty, the image has yet to come.
// The caller names any other images that it proves itself.
func (r *Reception) AdmitShutOff(c *Conn, s ShutOff, find func(path string) string, proved ...File) (string, error) {
	host, err := c.thisHost()
	if err != nil {
		return "", err
	}
	text, err := r.Rules.Persistent(hostWithCopies{host, find}, s.Definition)
	if err == nil {
		text, err = s.Origin.Listeners.rewrite(r.Agent, text)
	}
	if err != nil {
		return "", err
	}
	definition, err := Parse(text)
	if err != nil {
		return "", err
	}
	if _, err := c.capabilities(definition.platform()); err != nil {
		return "", fmt.Errorf("this host's libvirt cannot run the domain's machine: %w", err)
	}
	_, errRecords := r.VetRecords(c, s.Origin, text)
	_, err = s.Firmware.unpack(c.daemon, definition)
	s.Origin.Surroundings = s.Origin.Surroundings.withoutOwnDirs(r.Rules)
	return text, cmp.Or(err, errRecords, checkNoSavedMemory(Offer{Persistent: text}), c.checkOwnsVariables(text), c.checkSurroundings("", text, s.Origin.Surroundings, slices.Concat(s.Origin.Images, proved)), r.checkImages(c, s.Origin))
}

// hostWithCopies reads the headers of images that do not have their names yet.
type hostWithCopies struct {
	thisHost
	find func(path string) string
}

func (h hostWithCopies) BackingFile(image string) (vet.Backing, error) {
	if h.find(image) == "" {
		return vet.Backing{}, nil
	}
	return h.thisHost.BackingFile(h.find(image))
}

func (h hostWithCopies) DataFile(image string) (string, error) {
	if h.find(image) == "" {
		return "", nil
	}
	return h.thisHost.DataFile(h.find(image))
}
