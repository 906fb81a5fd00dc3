package libvirt

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"libvirt.org/go/libvirtxml"
)

// This file holds a boot to a domain's History: no disk has a superseded image, unless the boot has
// the later image too. That holds however long ago, and on whichever host, the domain left the disk.

// CheckAttach fails if a running domain would get an image that has surely been superseded. It passes any other device.
// It refuses less than the rule for boots, since a manager that attaches a volume has no --new-disk.
func (r Recorder) CheckAttach(domain Marker, device string) error {
	var drive libvirtxml.DomainDisk
	if drive.Unmarshal(device) != nil || !keepsWrites(drive) {
		return nil
	}
	last, err := r.lastOf(domain)
	if last == nil || last.hasEnded() {
		return err
	}
	b, d := boot{lastImages: last, old: oldFilesOf(last.User)}, bootDisk{drive.Target.Dev, r.layersAtBoot(last.User, drive), true}
	for _, running := range last.Disks {
		b.disks = append(b.disks, bootDisk{layers: []layer{running.Images[0].layer}})
	}
	b.disks = append(b.disks, d)
	if _, old := b.uppermostKnown(d); old != nil && old.Surely && b.checkNotSuperseded(d) != nil {
		return fmt.Errorf("the guest last wrote the disk of %s to %s. Attach that image first or instead, or attach this one read-only. "+
			"To do without those writes, attach it with --config, and boot the domain with `ferry vm start %s --new-disk`", old.layer, old.By, domain.Name)
	}
	return nil
}

// checkNotSuperseded goes by the uppermost of a disk's images that the domain has had.
func (b boot) checkNotSuperseded(d bootDisk) error {
	depth, old := b.uppermostKnown(d)
	switch {
	case old == nil || !d.keepsWrites || old.Target == d.target:
		return nil
	case depth > 0 && !old.Written: // a new clone of a template
		return nil
	case old.Doubtful:
		return fmt.Errorf("its next boot would open %s, but that disk was detached after a change that Ferry has not seen, so its last writes may be in another image", old.layer)
	case old.By == "":
		return nil
	}
	if later := b.History.find(old.By); later != nil && (b.has(*later) || b.isMadeAnew(d.layers[depth], *old, *later) || depth > 0 && b.isRenamed(d.layers[0], *later)) {
		return nil
	}
	return fmt.Errorf("its next boot would open %s, but the guest last wrote that disk to %s; name that image in its definition", old.layer, old.By)
}

func (b boot) uppermostKnown(d bootDisk) (depth int, known *knownImage) {
	for depth, l := range d.layers {
		if known := b.recall(l); known != nil {
			return depth, known
		}
		// A server has many names, and Ceph's monitors change. So an image that is named alike may be the same.
		isAlike := func(k knownImage) bool {
			return l.Path == "" && k.Name == l.Name && !strings.HasSuffix(k.Name, ":") && k.By != ""
		}
		if i := slices.IndexFunc(b.History.Images, isAlike); i >= 0 {
			return depth, &b.History.Images[i]
		}
	}
	return 0, nil
}

// recall finds a layer in the history: by its name, through a link, or after a rename.
func (b boot) recall(l layer) *knownImage {
	if known := b.History.find(l.String()); known != nil {
		return known
	}
	now, err := b.sight(l.Path)
	target, _ := filepath.EvalSymlinks(l.Path) // it may be on the network
	for i, had := range slices.Backward(b.History.Images) {
		// A deleted file's inode is used again, and not all storage tells a file's birth.
		isSameFile := err == nil && had.File.isKnown() && now.id.is(had.File) &&
			(had.File.Device != "" || had.File.Born != 0 && now.id.Born != 0 || b.old.isAt(had.Path, l.Path))
		if isSameFile || l.isAt(had.layer) || had.Path != "" && had.Path == target {
			return &b.History.Images[i]
		}
	}
	return nil
}

// has reports whether one of the boot's disks shows all the writes to an image.
func (b boot) has(image knownImage) bool {
	var was lastDisk
	if i := slices.IndexFunc(b.Disks, func(d lastDisk) bool { return d.top() == image.String() }); i >= 0 {
		was = b.Disks[i]
	} else {
		was.Images = []lastImage{{layer: image.layer, File: image.File}}
		if b.old.answers(image.Path) {
			for _, base := range b.User.withBases([]layer{image.layer})[1:] {
				was.Images = append(was.Images, lastImage{layer: base})
			}
		}
		b.lastImages = &lastImages{User: b.User, History: b.history(), Ended: image.Left}
	}
	return slices.ContainsFunc(b.disks, func(d bootDisk) bool { return b.continues(d, was) })
}

// isMadeAnew reports whether a superseded image's path has other contents, from after its disk was detached.
// That is a new file, or a base into which the overlay was merged before it was deleted.
func (b boot) isMadeAnew(l layer, old, later knownImage) bool {
	now, err := b.sight(l.Path)
	if err == nil && now.id.Device != "" && old.File.Device != "" { // a device's path is used again for any other
		return now.id.Device != old.File.Device
	} else if err != nil || !later.isDetached() || max(now.modified, now.id.Born) <= later.Left.UnixNano() {
		return false
	}
	isAnotherFile := old.File.isKnown() && !now.id.is(old.File)
	if b.old.isMissing(later.Path) {
		return isAnotherFile || later.Qcow2
	}
	return isAnotherFile && b.old.compare(later.layer, l) == unrelated // or else it may be a copy that was put back
}

// isRenamed reports whether an unknown overlay stands for a detached one that has left its path, as after `mv` or a compaction.
func (b boot) isRenamed(overlay layer, later knownImage) bool {
	now, err := b.sight(overlay.Path)
	return err == nil && later.isDetached() && b.old.isMissing(later.Path) && (now.id.is(later.File) || !b.User.isEmptyOverlay(overlay))
}

// returns reports whether a disk is one that was detached, and of which a disk that is gone is no copy.
func (b boot) returns(d bootDisk, gone lastDisk) bool {
	_, known := b.uppermostKnown(d)
	return known != nil && known.isDetached() && (d.target != gone.Target || b.old.compare(gone.Images[0].layer, d.layers[0]) == unrelated)
}

// hasNewMonitors reports whether a layer is an image on Ceph, all of whose monitors have been replaced.
// Another cluster has another key, or else is one that the domain has left.
func (b boot) hasNewMonitors(l layer, image lastImage) bool {
	return strings.HasPrefix(l.Name, "rbd:") && l.Name == image.Name && l.Secret == image.Secret && b.isWhole() && b.recall(l) == nil
}
