package libvirt

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// CheckRestartable fails if a running domain's next boot would lack a file, or would find another
// in the place of a disk that the guest is writing. QEMU may then hold the only true copy of that disk.
//
// The caller numbers the domain's runs. Once a run that has passed this check has ended, the
// check fails if one of those disks has been replaced since, or if the definition now names an older image.
func (c *Conn) CheckRestartable(domain virt.Domain, run uint32) error {
	if active, err := c.DomainIsActive(domain); err != nil && !virt.IsNotFound(err) {
		return err
	} else if active == 0 {
		return c.checkLastDisks(domain, run)
	}
	text, _, errText := c.nextDefinition(domain)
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
	if err := cmp.Or(err, c.checkKeepsLatestImages(running, running, kept)); err != nil {
		return err
	}
	for i, file := range files {
		stat, err := user.stat(file.Path)
		if err := cmp.Or(err, user.checkOpen(pid, file.Path)); err != nil {
			return err
		}
		if stat.Mode&unix.S_IFMT == unix.S_IFBLK {
			files[i].Device = nameOfDevice(stat)
		} else {
			files[i].Inode = stat.Ino
		}
	}
	if text, err = running.xml.Marshal(); err != nil {
		return err
	}
	return c.daemon.noteLastDisks(domain, lastDisks{run, text, Disks{Files: files, User: user}})
}

// lastDisks are those that a run of a domain had open when it was last checked.
type lastDisks struct {
	Run        uint32 `json:"run"`
	Definition string `json:"definition"`
	Disks
}

// finalSuffix follows lastDisksPath. The hook overwrites that file with the running definition as the domain ends.
const finalSuffix = ".xml"

func (d Daemon) lastDisksPath(domain virt.Domain) string {
	return filepath.Join(filepath.Dir(string(d)), "ferry-last-disks", uuid.UUID(domain.UUID).String())
}

func (d Daemon) noteLastDisks(domain virt.Domain, last lastDisks) error {
	path := d.lastDisksPath(domain)
	text, _ := json.Marshal(last) // of plain fields, so it cannot fail
	return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path+finalSuffix, []byte(last.Definition)), durable.WriteFile(path, text))
}

// checkLastDisks passes over a file that the next boot does not name, and one that is missing. A hook of
// libvirt's may bring that back, and no guest can boot from it otherwise.
func (c *Conn) checkLastDisks(domain virt.Domain, run uint32) error {
	var last lastDisks
	text, err := os.ReadFile(c.daemon.lastDisksPath(domain))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := cmp.Or(err, json.Unmarshal(text, &last)); err != nil || last.Run != run {
		return err
	}
	for _, file := range last.Files {
		if _, err := last.User.stat(file.Path); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if replaced, err := last.isReplaced(file); (err != nil || replaced) && c.mayBootFrom(domain, file.Path) {
			return cmp.Or(err, fmt.Errorf("%s has been replaced while the guest shut down, and may lack its writes; put the domain's own disk back at that path", file.Path))
		}
	}
	return c.checkLastDefinition(domain, last)
}

// checkLastDefinition passes over a disk whose last image has been deleted, as after a block commit.
func (c *Conn) checkLastDefinition(domain virt.Domain, last lastDisks) error {
	next, errNext := c.Definition(domain)
	if virt.IsNotFound(errNext) || last.Definition == "" { // a transient domain's ImageLog is checked instead
		return nil
	}
	text, errText := os.ReadFile(c.daemon.lastDisksPath(domain) + finalSuffix)
	final, errFinal := Parse(string(text))
	earlier, errEarlier := Parse(last.Definition)
	if err := cmp.Or(errNext, errText, errFinal, errEarlier); err != nil {
		return err
	}
	final.xml.Devices.Disks = slices.DeleteFunc(final.xml.Devices.Disks, func(drive libvirtxml.DomainDisk) bool {
		path, _ := c.pathOf(drive.Source) // a volume may have been deleted
		_, err := last.User.stat(path)
		return errors.Is(err, os.ErrNotExist)
	})
	return c.checkKeepsLatestImages(earlier, final, c.topImages(next))
}

func (c *Conn) topImages(d *Definition) (paths []string) {
	for _, drive := range d.xml.Devices.Disks {
		path, _ := c.pathOf(drive.Source) // a boot cannot find it either
		paths = append(paths, path)
	}
	return paths
}

// mayBootFrom is for a domain that is shut off. It is true of a transient one, which libvirt has forgotten.
func (c *Conn) mayBootFrom(domain virt.Domain, path string) bool {
	next, err := c.Definition(domain)
	if err != nil {
		return true
	}
	images, err := c.imagesOf(next)
	return err != nil || slices.ContainsFunc(images, func(f File) bool { return f.Path == path })
}

// checkKeepsLatestImages fails if the next boot would open an older image in the place of one that the
// guest writes. That is one of its bases, or the image that the disk had earlier in the same run.
func (c *Conn) checkKeepsLatestImages(earlier, running *Definition, kept []string) error {
	for _, drive := range running.xml.Devices.Disks {
		top, _ := c.pathOf(drive.Source) // one that cannot be found is not kept
		if drive.ReadOnly != nil || drive.Transient != nil || slices.Contains(kept, top) {
			continue
		}
		var older []*libvirtxml.DomainDiskSource
		for layer := drive.BackingStore; layer != nil; layer = layer.BackingStore {
			older = append(older, layer.Source)
		}
		for _, was := range earlier.xml.Devices.Disks {
			if top != "" && was.Target != nil && drive.Target != nil && was.Target.Dev == drive.Target.Dev {
				older = append(older, was.Source)
			}
		}
		for _, source := range older {
			if path, _ := c.pathOf(source); path != "" && slices.Contains(kept, path) {
				return fmt.Errorf("its next boot would open %s, which lacks the guest's writes to %s; name that image in its definition", path, top)
			}
		}
	}
	return nil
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
