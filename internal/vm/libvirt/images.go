package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file lists the files that a domain's next boot opens, and proves that another host has those.
//
// Only the source reads the images' headers. A destination that has the right file under each name has
// the same headers, so its QEMU comes to the same names.

// An imageWalk follows a definition's disks as libvirt does at a boot.
type imageWalk struct {
	host     thisHost
	files    []File
	aliases  map[string]string // as in an Origin
	failures []error
	shares   disk.Shares // the files on those of them that have stalled are passed over
	unread   []string    // the qcow2 images there, whose backing files are therefore unknown
}

// imagesOf lists a definition's disks, their backing files and their data files. After an error it
// still lists all that it could find.
func (c *Conn) imagesOf(d *Definition) ([]File, error) {
	walk, err := c.walkImages(d, nil)
	return walk.files, cmp.Or(err, errors.Join(walk.failures...))
}

func (c *Conn) walkImages(d *Definition, shares disk.Shares) (w imageWalk, err error) {
	if w.host, err = c.thisHost(); err != nil {
		return w, err
	}
	w.aliases, w.shares = map[string]string{}, shares
	for _, drive := range d.xml.Devices.Disks {
		if err := w.follow(drive); err != nil {
			w.failures = append(w.failures, err)
		}
	}
	return w, nil
}

// follow takes the definition's word for a backing file, and reads the header where the definition is silent.
func (w *imageWalk) follow(drive libvirtxml.DomainDisk) error {
	name, err := w.host.conn.pathOf(drive.Source)
	isQcow2, named := drive.Driver != nil && drive.Driver.Type == "qcow2", drive.BackingStore
	for depth := 0; err == nil && name != ""; depth++ {
		if depth == vet.MaxLayers {
			return fmt.Errorf("%s has too many backing files", name)
		}
		file := File{Path: name, ReadOnly: depth > 0 || drive.ReadOnly != nil, Optional: drive.Source.StartupPolicy == "optional"}
		switch err = w.add(file, isQcow2); {
		case err != nil:
		case named != nil:
			name, err = w.host.conn.pathOf(named.Source)
			isQcow2, named = named.Format != nil && named.Format.Type == "qcow2", named.BackingStore
		case isQcow2 && w.shares.Stalls(name):
			w.unread = append(w.unread, name)
			return nil
		case isQcow2:
			var format disk.Format
			name, format, _, err = w.host.backingName(name)
			isQcow2 = format == disk.Qcow2
		default:
			return nil
		}
	}
	return err
}

func (w *imageWalk) add(file File, isQcow2 bool) error {
	if w.shares.Stalls(file.Path) {
		return nil
	}
	if dir, base := filepath.Split(file.Path); strings.Contains(dir, "/../") { // which package vet refuses
		resolved, err := w.host.Resolve(dir)
		if err != nil {
			return err
		}
		w.aliases[dir+base], file.Path = filepath.Join(resolved, base), filepath.Join(resolved, base)
	}
	if !slices.Contains(w.files, file) {
		w.files = append(w.files, file)
	}
	if !isQcow2 {
		return nil
	}
	data, err := w.host.conn.dataFileOf(file.Path)
	if file.Path = data; data == "" {
		return err
	}
	return w.add(file, false)
}

// backingName returns the name by which QEMU opens an image's backing file. No link in it is
// resolved, since another host's link may lead elsewhere.
func (h thisHost) backingName(image string) (name string, format disk.Format, wasRelative bool, err error) {
	file, err := h.user.open(image)
	if err != nil {
		return "", "", false, err
	}
	defer file.Close()
	if name, format, err = disk.BackingFile(file); name == "" || err != nil {
		return "", "", false, err
	}
	if dir, _ := filepath.Split(image); !filepath.IsAbs(name) {
		name, wasRelative = dir+name, true
	}
	if !strings.Contains(name, "/../") {
		name = filepath.Clean(name)
	}
	return name, format, wasRelative, nil
}

// addImages identifies the files of a domain's next boot, but for some that the move copies or
// proves anyway. A file that this host lacks too is no obstacle. One that cannot be identified is.
func (c *Conn) addImages(o *Origin, persistent string, proved []File) error {
	if persistent == "" {
		return nil
	}
	definition, err := Parse(persistent)
	if err != nil {
		return err
	}
	walk, err := c.walkImages(definition, nil)
	if err := cmp.Or(err, errors.Join(slices.DeleteFunc(walk.failures, isMissing)...)); err != nil {
		return err
	}
	o.Aliases, o.Volumes = walk.aliases, c.volumesAmong(definition, walk.files)
	for _, named := range walk.files {
		if slices.ContainsFunc(proved, func(f File) bool { return f.Path == named.Path }) {
			continue
		}
		if i := slices.IndexFunc(proved, func(f File) bool { return walk.host.user.isSameFile(f.Path, named.Path) }); i >= 0 {
			o.Aliases[named.Path] = proved[i].Path
			continue
		}
		switch file, err := c.identifyClosed(walk.host.user, named); {
		case err == nil:
			o.Images = append(o.Images, file)
		case !errors.Is(err, os.ErrNotExist):
			return err
		}
	}
	return nil
}

// identifyClosed is for a file that the domain does not have open. Unless another program has a lock
// on it, only its size and its last write tell it from a file of the same number on other storage.
func (c *Conn) identifyClosed(user User, named File) (File, error) {
	file, err := user.identify(named.Path, named.ReadOnly)
	file.Optional, file.Drive = named.Optional, driveOf(file)
	switch {
	case err != nil || file.Inode == 0 || file.Locked:
	case file.ReadOnly:
		err = c.addContents(user, &file)
	default:
		file.Size, file.Modified, err = user.lastWrite(file.Path)
	}
	return file, err
}

// checkImages fails unless a domain's next boot would open the same files here as on its source.
func (r *Reception) checkImages(c *Conn, source Origin) error {
	host, err := c.thisHost()
	if err != nil {
		return err
	}
	lacks := func(path string) bool {
		_, err := host.user.stat(path)
		return errors.Is(err, os.ErrNotExist)
	}
	source.Images = source.realImages()
	if err := cmp.Or(host.vetFiles(r.Rules, source.Images), c.checkVolumes(source)); err != nil {
		return err
	}
	needed := slices.DeleteFunc(slices.Clone(source.Images), func(f File) bool { return f.Optional && lacks(f.Path) })
	if _, err := c.CheckFiles(needed); err != nil {
		return fmt.Errorf("for the domain's next boot, %w", err)
	}
	for name, path := range fleet.InOrder(source.Aliases) {
		dir, _ := filepath.Split(name)
		// Until the copy, a file or the directory of its overlay may be missing.
		if above, _, _ := strings.Cut(dir, "/../"); !lacks(path) && (above == dir || !lacks(above)) && !host.user.isSameFile(name, path) {
			return fmt.Errorf("the domain's next boot opens %s, which does not lead to %s here, as it does on the domain's host; make the same symbolic links on both hosts", name, path)
		}
	}
	return nil
}

// forget leaves out the files that are to be copied to the other host, or that a move hook will provide.
func (o *Origin) forget(paths []string) {
	o.Surroundings.forget(paths)
	o.Images = slices.DeleteFunc(slices.Clone(o.Images), func(f File) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return filepath.Clean(path) == filepath.Clean(f.Path) })
	})
}
