package libvirt

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"
)

// This file is the one rule for every boot of an adopted domain, whoever orders it: each disk has
// the image that QEMU wrote last, or an empty overlay on that. Any other boot needs --new-disk.

// CheckBoot fails if a boot from that definition would lack some of the guest's writes. For a
// domain that runs, it also counts the writes that are still to come.
func (r Recorder) CheckBoot(domain Marker, definition string) error {
	return r.check(domain, definition, false)
}

// CheckStart is CheckBoot for libvirt's hook. virsh has no --new-disk, so a disk may also get an
// image that cannot be an older state of any of the domain's disks.
func (r Recorder) CheckStart(domain Marker, definition string) error {
	return r.check(domain, definition, true)
}

// CheckStartElsewhere is CheckStart for a start by hand on another host.
func (r Recorder) CheckStartElsewhere(domain Marker, definition string) error {
	return r.CheckStart(domain, definition)
}

// lastOf returns nil if the domain has no record.
func (r Recorder) lastOf(domain Marker) (*lastImages, error) {
	last, err := r.note(domain, nil, nil)
	if last == nil && err != nil { // a drive that is too full for the record keeps no domain off
		return nil, fmt.Errorf("cannot tell which images the guest wrote last: %w", err)
	}
	return last, nil
}

func (r Recorder) check(domain Marker, definition string, takesForeign bool) error {
	last, err := r.lastOf(domain)
	if last == nil {
		return err
	}
	return r.judge(last, definition, takesForeign)
}

// judge holds a definition to a record.
func (r Recorder) judge(last *lastImages, definition string, takesForeign bool) error {
	b, err := r.bootOf(last, definition)
	switch {
	case err != nil || last.Excused:
		return err
	case last.Doubt == endedInPivot:
		return errors.New("the domain ended in the pivot of a block job, so either image may have the guest's last writes")
	case last.Doubt == endedUnseen:
		return errors.New("the domain was changed just before its host lost power, as in a snapshot, so the guest's last writes may be in an image that Ferry has not seen")
	}
	b.takesForeign = takesForeign
	return b.check()
}

func (r Recorder) bootOf(last *lastImages, definition string) (boot, error) {
	next, err := Parse(definition)
	if err != nil {
		return boot{}, err
	}
	b := boot{lastImages: last, old: oldFilesOf(last.User)}
	for _, drive := range next.xml.Devices.Disks {
		if layers := r.layersAtBoot(last.User, drive); len(layers) > 0 && drive.Target != nil {
			b.disks = append(b.disks, bootDisk{drive.Target.Dev, layers, keepsWrites(drive)})
		}
	}
	return b, nil
}

// Overrule says how to boot a domain that CheckBoot refuses, even while Ferry is down.
func (r Recorder) Overrule(domain Marker) string {
	return fmt.Sprintf("To boot it all the same, run `ferry vm start %s --new-disk`, or remove %s", domain.Name, r.path(domain.UUID))
}

// layersAtBoot takes the definition's word for a backing file, and reads the header where the definition is silent.
func (r Recorder) layersAtBoot(user User, drive libvirtxml.DomainDisk) []layer {
	layers, whole := r.Daemon.namedLayers(drive)
	if whole {
		return layers
	}
	return user.withBases(layers)
}

// A boot is the disks of a definition, beside the record of the run before it.
type boot struct {
	*lastImages
	disks        []bootDisk
	takesForeign bool
	old          oldFiles
}

type bootDisk struct {
	target string
	layers []layer

	keepsWrites bool
}

func (b boot) check() error {
	var unmatched []lastDisk
	spare := slices.Clone(b.disks)
	for _, was := range b.Disks {
		i := slices.IndexFunc(spare, func(d bootDisk) bool { return b.continues(d, was) })
		if i < 0 {
			unmatched = append(unmatched, was)
			continue
		}
		if err := b.checkFiles(spare[i], was); err != nil {
			return err
		}
		spare = slices.Delete(spare, i, i+1)
	}
	// A disk that has been detached loses nothing, unless another takes its place.
	for _, was := range unmatched {
		for _, d := range spare {
			if b.mayBeOlderState(d, was) {
				return fmt.Errorf("its next boot would open %s, but the guest last wrote %s to %s; name that image in its definition",
					d.layers[0], was.Target, was.Images[0].layer)
			}
		}
	}
	for _, d := range b.disks {
		if err := b.checkNotSuperseded(d); err != nil {
			return err
		}
	}
	return nil
}

// mayBeOlderState reports whether a disk that continues none could be an older state of one that is gone.
func (b boot) mayBeOlderState(d bootDisk, gone lastDisk) bool {
	switch {
	case slices.ContainsFunc(gone.Images, func(image lastImage) bool { return b.names(d.layers[0], image) }):
		return true
	case d.target == gone.Target:
		return !b.takesForeign || !b.isForeign(d, gone)
	}
	return d.keepsWrites && !b.isForeign(d, gone) // an old definition may have had the disk on another bus
}

// isForeign reports whether a disk is one that was detached, or surely has no image that the domain has had.
func (b boot) isForeign(d bootDisk, gone lastDisk) bool {
	isKnown := func(l layer) bool {
		hasIt := func(was lastDisk) bool {
			return slices.ContainsFunc(was.Images, func(image lastImage) bool { return b.names(l, image) })
		}
		return b.recall(l) != nil || slices.ContainsFunc(b.Disks, hasIt)
	}
	return b.returns(d, gone) || b.isWhole() && !slices.ContainsFunc(d.layers, isKnown)
}

// continues reports whether a disk shows the guest what it last wrote, if the files are still the same.
func (b boot) continues(d bootDisk, was lastDisk) bool {
	for _, l := range d.layers {
		if slices.ContainsFunc(b.latest(was), func(image lastImage) bool { return b.names(l, image) }) {
			return true
		}
		if !b.User.isEmptyOverlay(l) {
			break
		}
	}
	return false
}

// latest lists the images of a disk that have all its writes: the top one, and any below it while those above add nothing.
func (b boot) latest(was lastDisk) []lastImage {
	n := 1
	for b.hasEnded() && n < len(was.Images) && b.addsNothing(was.Images[n-1], was.Images[n]) {
		n++
	}
	return was.Images[:n]
}

// addsNothing is true of an overlay that the guest never wrote, and of one that `qemu-img commit` has
// merged into its base. That empties the overlay, which its operator then usually deletes.
func (b boot) addsNothing(overlay, base lastImage) bool {
	if !b.old.answers(overlay.Path) {
		return false
	} else if b.old.isMissing(overlay.Path) {
		if !b.old.answers(base.Path) {
			return false
		}
		now, err := b.sight(base.Path)
		return err == nil && base.Modified != 0 && now.modified > base.Modified
	}
	return b.checkFile(overlay.Path, overlay, false) == nil && b.User.isEmptyOverlay(overlay.layer)
}

// names reports whether a layer is an image of the record: by the same name, through a link, or after a rename.
func (b boot) names(l layer, image lastImage) bool {
	if l.isAt(image.layer) || b.hasNewMonitors(l, image) {
		return true
	}
	now, err := b.sight(l.Path)
	if err != nil || !image.File.isKnown() {
		return false
	} else if !now.id.is(image.File) {
		return b.hasMoved(image, now)
	}
	// Another file system may have a file of the same number.
	isUnchanged := now.size == image.Size && now.modified == image.Modified
	return image.File.Device != "" || isUnchanged || b.old.isAt(image.Path, l.Path)
}

// hasMoved reports whether an image has left its path since the run ended, and another file has its size and
// its last write, as after `mv` to other storage.
func (b boot) hasMoved(image lastImage, to sighting) bool {
	for _, was := range b.Disks {
		if slices.ContainsFunc(was.Images, func(other lastImage) bool { return other.File.is(to.id) && other.Size == to.size }) {
			return false // that is one of the domain's other images
		}
	}
	return image.Modified != 0 && to.size == image.Size && to.modified == image.Modified && b.old.isMissing(image.Path)
}

// checkFiles fails if a file of a disk has been replaced, or if the definition leaves out one of its bases.
func (b boot) checkFiles(d bootDisk, was lastDisk) error {
	top := slices.IndexFunc(d.layers, func(l layer) bool {
		return slices.ContainsFunc(was.Images, func(image lastImage) bool { return b.names(l, image) })
	})
	layers := d.layers[top:]
	byHeaders := b.User.withBases([]layer{layers[0]})
	for depth, image := range was.Images {
		isIt := func(l layer) bool { return b.names(l, image) }
		var err error
		if i := slices.IndexFunc(layers, isIt); i >= 0 {
			err = b.checkFile(layers[i].Path, image, depth == 0)
		} else if slices.ContainsFunc(byHeaders, isIt) && !(b.old.answers(image.Path) && b.User.isEmptyOverlay(image.layer)) {
			err = fmt.Errorf("its definition leaves %s out of the backing files of %s; name that image there", image.Name, layers[0].Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFile fails if a path leads to another file than QEMU had. A missing file passes, since another
// hook may yet mount it, and no guest can boot from it otherwise.
//
// The top image may be written anew once the domain has ended, as when it is compacted. That is
// the same as writing it in place, which nothing can tell from maintenance.
func (b boot) checkFile(path string, image lastImage, isTop bool) error {
	now, err := b.sight(path)
	isNew := now.modified > b.Ended.UnixNano() && (now.id.Born == 0 || now.id.Born > b.Ended.UnixNano())
	isRewritten := isTop && image.Modified != 0 && isNew // so the true file was still there at the end
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case image.Replaced, image.File.isKnown() && !now.id.is(image.File) && !isRewritten && !b.hasMoved(image, now):
		return fmt.Errorf("%s has been replaced since the domain opened it, and may lack the guest's writes; put the domain's own file back at that path", path)
	case image.Data != nil && now.id.is(image.File):
		return b.checkFile(image.Data.Path, *image.Data, isTop)
	}
	return nil
}

func (b boot) sight(path string) (sighting, error) {
	return b.User.sight(path, unix.AT_STATX_FORCE_SYNC)
}
