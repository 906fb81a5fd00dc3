package libvirt

import (
	"cmp"
	"slices"
	"time"
)

// This file lets the ledger's copy of a definition stand in for the record of images of a host that is down.

// SavedImages is the part of that record which means the same on every host. The History is in the Portable's Origin.
type SavedImages struct {
	Disks []lastDisk `json:"disks,omitzero"`
	Ended time.Time  `json:"ended_at,omitzero"`
	Doubt doubt      `json:"doubt,omitzero"`
}

// SaveImages returns nil if the domain has no record. Only the shared images that p writes keep their
// identity, since another host may have its own copy of any other.
func (r Recorder) SaveImages(domain Marker, p Portable) *SavedImages {
	last, _ := r.lastOf(domain) // p has that error as its StaleImage
	if last == nil {
		return nil
	}
	for _, d := range last.Disks {
		for i, image := range d.Images {
			isWritten := slices.ContainsFunc(p.Files, func(f File) bool { return f.Path == image.Path && !f.ReadOnly })
			if !isWritten || slices.Contains(p.LocalFiles, image.Path) {
				d.Images[i] = lastImage{layer: image.layer}
			}
		}
	}
	return &SavedImages{last.Disks, last.Ended, last.Doubt}
}

// CheckStartBySaved is CheckStartElsewhere on the host of the start, whose QEMU runs as user. If the guest may
// have gone on to images that p lacks, only an operator can find the latest, and it refuses only those that cannot be.
func (r Recorder) CheckStartBySaved(user User, p Portable, definition string) error {
	isCurrent := p.Gap == ""
	if p.Log.Mark != "" {
		mark, _ := user.lastMark(p.Log.Path) // a restart deletes the log
		isCurrent = mark == p.Log.Mark
	}
	if p.Images == nil {
		return nil
	}
	last := &lastImages{User: user, Disks: p.Images.Disks, Ended: cmp.Or(p.Images.Ended, time.Now()), Doubt: p.Images.Doubt, History: p.Origin.History}
	if isCurrent {
		return r.judge(last, definition, true)
	}
	b, err := r.bootOf(last, definition)
	for _, d := range b.disks {
		if b.isLeftUnwritten(d) {
			err = cmp.Or(err, b.checkNotSuperseded(d))
		}
	}
	return err
}

// isLeftUnwritten reports whether nothing has written a disk's image since the guest left it, so that no commit or copy has returned to it.
func (b boot) isLeftUnwritten(d bootDisk) bool {
	depth, old := b.uppermostKnown(d)
	if old == nil || old.Left.IsZero() {
		return false
	}
	now, err := b.sight(d.layers[depth].Path)
	return err == nil && now.modified != 0 && max(now.modified, now.id.Born) <= old.Left.UnixNano()
}
