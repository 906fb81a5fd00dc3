package libvirt

import (
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"
)

// An identifier finds out which file each image of a run is, for lastImages.
type identifier struct {
	oldFiles
	run   *run        // nil if QEMU has ended
	known []lastImage // from earlier in the run
	open  []sighting
}

func newIdentifier(user User, earlier *lastImages) *identifier {
	i := &identifier{oldFiles: oldFilesOf(user)}
	for _, d := range earlier.Disks {
		i.known = append(i.known, d.Images...)
	}
	return i
}

func (i *identifier) disks(drives []libvirtxml.DomainDisk, layersOf func(libvirtxml.DomainDisk) []layer) (disks []lastDisk) {
	if i.run != nil {
		i.open = i.user.openFiles(i.run.Pid)
	}
	for _, drive := range drives {
		if !keepsWrites(drive) {
			continue
		}
		d := lastDisk{Target: drive.Target.Dev}
		for _, l := range layersOf(drive) {
			d.Images = append(d.Images, i.identify(l))
		}
		if len(d.Images) > 0 {
			disks = append(disks, d)
		}
	}
	return disks
}

func (i *identifier) identify(l layer) lastImage {
	image := lastImage{layer: l}
	at := slices.IndexFunc(i.known, func(k lastImage) bool { return k.String() == l.String() && (k.Index == l.Index || l.Index == 0) })
	if at >= 0 {
		image = i.known[at]
	}
	isNew := !image.File.isKnown()
	if image = i.refresh(image); isNew && image.File.isKnown() && image.Qcow2 {
		if name, _ := (thisHost{user: i.user}).DataFile(image.Path); name != "" { // or else QEMU cannot read the header either
			path := filepath.Join("/", name) // QEMU runs in /
			image.Data = &lastImage{layer: layer{Name: path, Path: path}}
		}
	}
	if image.Data != nil {
		image.Data = new(i.refresh(*image.Data))
	}
	return image
}

// refresh believes QEMU's descriptors first, an earlier look at those next, and the path last.
func (i *identifier) refresh(image lastImage) lastImage {
	isStillOpen := image.File.isKnown() && slices.ContainsFunc(i.open, func(o sighting) bool { return o.id.is(image.File) })
	if isStillOpen || !i.answers(image.Path) {
		return image
	}
	now, err := i.user.sight(image.Path, unix.AT_STATX_FORCE_SYNC)
	switch {
	case i.run == nil:
		if err == nil && !image.Replaced && (!image.File.isKnown() || image.File.is(now.id)) {
			image.File, image.Size, image.Modified = now.id, now.size, now.modified
		}
	case err == nil && now.isAmong(i.open):
		image.File, image.Replaced = now.id, false
	case err == nil && !image.File.isKnown():
		image.Replaced = image.Replaced || i.runsOnWithout(now)
	}
	return image
}

// runsOnWithout is false of a QEMU that has yet to open its images, or has closed them in order to exit.
func (i *identifier) runsOnWithout(file sighting) bool {
	if i.run.State != "running" {
		return false
	}
	time.Sleep(exitTime)
	return !file.isAmong(i.user.openFiles(i.run.Pid)) && len(argumentsOf(i.run.Pid)) > 0
}
