package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"
)

// This file finds the disks whose owner libvirt would take back.
//
// When a QEMU dies or is destroyed, the daemon gives its images to root. During a move two QEMUs have
// them open, and the storage would then refuse the writes of the one that runs the guest.

// qemuConf is the daemon's settings for QEMU.
const qemuConf = "/etc/libvirt/qemu.conf"

var ownershipSetting = regexp.MustCompile(`(?m)^\s*dynamic_ownership\s*=\s*(\d+)`)

// ownershipCure is empty if the daemon leaves all owners alone. No call tells that, so it goes by the settings,
// which the daemon reads when it starts.
func (d Daemon) ownershipCure(settingsFile string) string {
	const restart = "restart libvirtd, which no running guest notices"
	settings, _ := os.ReadFile(settingsFile) // without the file, it is on
	if first := ownershipSetting.FindSubmatch(settings); first == nil || string(first[1]) != "0" {
		return fmt.Sprintf("on every host, make QEMU's user the owner of the images of domains that are shut off, "+
			"set `dynamic_ownership = 0` in %s, and %s", settingsFile, restart)
	}
	var edited unix.Stat_t // by its ctime, since `cp -p` and rsync keep a file's older mtime
	editedErr := unix.Stat(settingsFile, &edited)
	started, startedErr := os.Stat(filepath.Join(d.pidFiles(), "driver.pid"))
	if editedErr == nil && startedErr == nil && time.Unix(edited.Ctim.Unix()).After(started.ModTime()) {
		return fmt.Sprintf("%s has changed since libvirtd read it, so %s", settingsFile, restart)
	}
	return ""
}

var leaseSetting = regexp.MustCompile(`(?m)^[^#\n]*lock_manager`)

// MayTakeLeases is false if the daemon surely has no lock manager, such as virtlockd or sanlock. With one, it gives
// up a domain's leases at each pause, and takes them again only if it resumes the guest itself.
func MayTakeLeases() bool { return mayTakeLeases(qemuConf) }

func mayTakeLeases(settingsFile string) bool {
	settings, err := os.ReadFile(settingsFile)
	return err != nil || leaseSetting.Match(settings)
}

// ownedImages returns the writable images whose owner the definition lets libvirt change.
func (c *Conn) ownedImages(d *Definition) (paths []string, err error) {
	if slices.ContainsFunc(d.xml.SecLabel, func(l libvirtxml.DomainSecLabel) bool { return l.Model == "dac" && l.Relabel == "no" }) {
		return nil, nil
	}
	for _, disk := range d.xml.Devices.Disks {
		if disk.Source == nil || disk.ReadOnly != nil || disk.Shareable != nil || disk.Source.Block != nil {
			continue
		}
		var labels []libvirtxml.DomainDeviceSecLabel
		if disk.Source.File != nil {
			labels = disk.Source.File.SecLabel
		} else if disk.Source.Volume != nil {
			labels = disk.Source.Volume.SecLabel
		}
		path, err := c.pathOf(disk.Source)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(labels, func(l libvirtxml.DomainDeviceSecLabel) bool { return l.Model == "dac" && l.Relabel == "no" }) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// checkOwnerStays fails if this host's daemon would give an image to root, and QEMU could then not write it.
func (d Daemon) checkOwnerStays(u User, file File) error {
	if !file.Owned || file.Local || file.Inode == 0 || u.UID == 0 {
		return nil
	}
	cure := d.ownershipCure(qemuConf)
	if cure == "" {
		return nil
	}
	stat, err := u.stat(file.Path)
	if err != nil || stat.Mode&0o006 == 0o006 {
		return err
	}
	// This changes no owner, and a server that squashes root refuses it as it would the daemon.
	if err := unix.Chown(file.Path, int(stat.Uid), int(stat.Gid)); errors.Is(err, os.ErrPermission) {
		return nil
	}
	return fmt.Errorf("libvirt would give %s to root if the paused copy died, while the other is writing it; %s", file.Path, cure)
}
