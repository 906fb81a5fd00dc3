package libvirt

import (
	"cmp"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file is what libvirt's side of a move must know of the files that Ferry copies for a running domain.

// isLocal reports whether a file of the domain's is an image on this host's own drives.
func (d *Definition) isLocal(f File) bool {
	status, err := os.Stat(f.Path)
	return err == nil && status.Mode().IsRegular() && disk.IsLocal(f.Path) && (f.ReadOnly || !d.shares(f.Path))
}

// A LocalFile is an image that Ferry copies for a running domain.
type LocalFile struct {
	Path            string
	ReadOnly, Qcow2 bool

	// OtherFormat is that of a disk whose writes no WriteLog can follow.
	OtherFormat string `json:",omitzero"`

	// Closed means that only the domain's next boot has the file.
	Closed bool `json:",omitzero"`
}

// RunningFiles lists the local files of a running domain: those that it writes, those that only its next boot
// will write, and the read-only ones. If it is persistent and has a local disk, RunningFiles also returns
// how the domain would be defined once it is shut off.
func (c *Conn) RunningFiles(domain virt.Domain, agent netip.Addr, a Adoptions) (local []LocalFile, s *ShutOff, err error) {
	d, err := c.Definition(domain)
	if err != nil {
		return nil, nil, err
	}
	open, err := c.pathsOf(d)
	if err != nil {
		return nil, nil, err
	}
	open = slices.DeleteFunc(open, func(f File) bool { return !d.isLocal(f) })
	closed, err := c.closedFiles(domain, d, open)
	writable, readOnly := divide(slices.Concat(open, closed))
	files := append(writable, readOnly...)
	for _, f := range files {
		format := c.formatOf(d, f.Path)
		file := LocalFile{Path: filepath.Clean(f.Path), ReadOnly: f.ReadOnly, Qcow2: format == "qcow2", Closed: slices.Contains(closed, f)}
		if !guestfile.IsSame(file.Path, f.Path) { // it has ".." after a link, for which its copy is refused
			file.Path = f.Path
		}
		if !f.ReadOnly && !slices.Contains([]string{"", "raw", "luks", "qcow2"}, format) {
			file.OtherFormat = format
		}
		if !slices.Contains(local, file) {
			local = append(local, file)
		}
	}
	if err != nil || len(writable) == 0 {
		return local, nil, err
	}
	persistent, err := c.DomainIsPersistent(domain)
	ended, errEnded := a.EndedTransients(c, func(Marker) bool { return false }) // one that has left is soon forgotten
	if err := cmp.Or(err, errEnded, c.checkNobodyElseUses(domain, files, ended...)); err != nil || persistent == 0 {
		return local, nil, err
	}
	described, err := c.describeDefinition(domain, agent, files)
	return local, &described, err
}

// closedFiles lists the local disks that an edit has added to a running domain's next boot, with their local
// bases. It leaves out a disk that is optional, broken, or also a base or open by another name.
// The destination judges those.
func (c *Conn) closedFiles(domain virt.Domain, running *Definition, open []File) (closed []File, err error) {
	text, errText := c.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
	next, err := Parse(text)
	if err := cmp.Or(errText, err); err != nil {
		return nil, err
	}
	isLeftOut := func(f File) bool {
		return !next.isLocal(f) || slices.ContainsFunc(slices.Concat(open, closed), func(listed File) bool { return guestfile.IsSame(listed.Path, f.Path) })
	}
	for _, drive := range next.xml.Devices.Disks {
		path, _ := c.pathOf(drive.Source) // which is then empty, and so not local
		if drive.ReadOnly != nil || c.formatOf(running, path) != "" || isLeftOut(File{Path: path}) || drive.Source.StartupPolicy == "optional" {
			continue
		}
		if all, _ := c.imagesOf(next); slices.Contains(all, File{Path: path, ReadOnly: true}) { // as far as they can be read
			continue
		}
		alone := &Definition{libvirtxml.Domain{Devices: &libvirtxml.DomainDeviceList{Disks: []libvirtxml.DomainDisk{drive}}}}
		if chain, err := c.imagesOf(alone); err == nil {
			closed = append(closed, slices.DeleteFunc(chain, isLeftOut)...)
		}
	}
	return closed, nil
}

// formatOf is empty for a file that is not the top of a disk.
func (c *Conn) formatOf(d *Definition, path string) string {
	for _, drive := range d.xml.Devices.Disks {
		if found, _ := c.pathOf(drive.Source); found == path && drive.Driver != nil { // the caller has found every path
			return drive.Driver.Type
		}
	}
	return ""
}

// withCopies lets an offer name the files that its move has brought, and reads its disks by their hidden names.
func (o Offer) withCopies(host thisHost, rules vet.Rules) (hostWithCopies, vet.Rules) {
	for _, f := range o.Copied {
		rules.GuestDirs = append(slices.Clip(rules.GuestDirs), f.Path)
	}
	return hostWithCopies{host, func(path string) string {
		if slices.Contains(o.Copied, LocalFile{Path: filepath.Clean(path)}) {
			return disk.HiddenPath(path)
		}
		return path
	}}, rules
}

// ConcealCopies takes the real name from each disk of a definition that is a copy in an unfinished move.
func (c *Conn) ConcealCopies(definition string) error {
	d, err := Parse(definition)
	if err != nil {
		return err
	}
	for _, path := range d.WritableFiles() {
		err = errors.Join(err, disk.Conceal(path))
	}
	for _, v := range d.volumes() {
		path, errPath := c.localPlaceOf(v)
		err = errors.Join(err, errPath, disk.Conceal(path))
	}
	return err
}
