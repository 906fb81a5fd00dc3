package libvirt

import (
	"slices"
	"time"
)

// This file remembers every image that a domain has had, on any host, and which image has superseded
// it. superseded.go holds each boot to that. See journal/one-rule-for-boots.md.

// A History goes with its domain from host to host.
type History struct {
	Images []knownImage `json:"images,omitzero"` // the present ones too

	// Whole means that the domain is not known to have had any other.
	Whole bool `json:"whole,omitzero"`
}

type knownImage struct {
	layer
	File fileID `json:"file,omitzero"`

	// By names the image that has, or may have, later writes to the same disk.
	By string `json:"by,omitzero"`

	// Surely means that By is no guess: a run has shown both images in one disk.
	Surely bool `json:"surely,omitzero"`

	// Written means that the image has been the top of a disk, and so is no template.
	Written bool `json:"written,omitzero"`

	// Target is set while the image is the top of a disk. Left is when the guest could last write it, unless it still can.
	Target string    `json:"target,omitzero"`
	Left   time.Time `json:"left,omitzero"`

	// Doubtful means that its disk was detached while the guest had images that Ferry has not seen.
	Doubtful bool `json:"doubtful,omitzero"`
}

// isDetached reports whether an image has the last writes to a disk that the domain no longer has.
func (k knownImage) isDetached() bool { return k.Written && k.Target == "" && k.By == "" }

const (
	// maxHistory keeps a History to under 100 kB. That is three years of daily snapshots.
	maxHistory = 1024

	// maxCompared is how many detached disks a new image is compared with. Each costs up to 8 MiB of reading.
	maxCompared = 8
)

// A sight is what one look at a run shows.
type sight struct {
	disks  []lastDisk
	copies map[string][]layer // by target: the images that its block job is writing
	ended  time.Time

	isSameRun bool // as at the last look
	hasGap    bool // the daemon has opened an image since then that neither look shows
}

// find returns nil for an image that the domain has not had. The result is good until the next add.
func (h History) find(name string) *knownImage {
	if i := slices.IndexFunc(h.Images, func(k knownImage) bool { return k.String() == name }); i >= 0 {
		return &h.Images[i]
	}
	return nil
}

func (h *History) add(image lastImage) {
	image.Index = 0
	known := h.find(image.String())
	if known != nil && known.isDetached() && known.File.isKnown() && image.File.isKnown() && !known.File.is(image.File) {
		h.retire(known) // the new file may be of any other disk
		known = nil
	}
	if known == nil {
		h.Images = append(h.Images, knownImage{layer: image.layer, File: image.File})
	} else if known.layer = image.layer; image.File.isKnown() {
		known.File = image.File
	}
}

// retire frees an image's name. The images that it has superseded still need it.
func (h History) retire(image *knownImage) {
	name := image.String()
	image.Name, image.Path = "the file that used to be "+image.Name, ""
	for i, k := range h.Images {
		if k.By == name {
			h.Images[i].By = image.String()
		}
	}
}

// supersede is for two images that surely are of one disk.
func (h History) supersede(old, by string) {
	for i, k := range h.Images {
		if (k.String() == old || k.By == old) && k.String() != by {
			h.Images[i].By, h.Images[i].Surely = by, k.Surely || k.String() == old
		}
	}
}

// with returns the history after a look at a run.
func (h History) with(now sight, files oldFiles) History {
	before := h
	h.Images = slices.Clone(h.Images)
	tops := map[string]bool{}
	var arrived []lastDisk
	for _, d := range now.disks {
		for _, image := range d.Images {
			h.add(image)
		}
		for _, l := range now.copies[d.Target] {
			h.add(lastImage{layer: l})
		}
		tops[d.top()] = true
		if known := before.find(d.top()); known == nil || known.Target == "" {
			arrived = append(arrived, d)
		}
	}
	for _, d := range now.disks {
		h.noteDisk(d, now, tops)
	}
	for _, was := range before.Images {
		if was.Target != "" && !tops[was.String()] {
			h.noteDeparture(was, arrived, before, now, files)
		}
	}
	for _, d := range arrived {
		if before.find(d.top()) == nil {
			h.noteCopies(d, files)
		}
	}
	return h.trimmed(files)
}

// noteDisk makes a disk's top the latest of its images. One that runs beside the image which
// superseded it, as a backup that has been attached does, stays superseded, even once it runs alone.
func (h History) noteDisk(d lastDisk, now sight, tops map[string]bool) {
	for _, base := range d.Images[1:] {
		h.supersede(base.String(), d.top())
	}
	for _, l := range now.copies[d.Target] {
		h.supersede(l.String(), d.top())
	}
	top := h.find(d.top())
	if top.Target == "" && !tops[top.By] {
		if later := h.find(top.By); later != nil && later.By == "" { // as after a commit, or by --new-disk
			later.By = d.top()
		}
		top.By, top.Surely = "", false
	}
	top.Written, top.Target, top.Left, top.Doubtful = true, d.Target, now.ended, false
}

// noteDeparture finds what has taken the place of an image that is no longer the top of a disk.
func (h History) noteDeparture(was knownImage, arrived []lastDisk, before History, now sight, files oldFiles) {
	gone := h.find(was.String())
	if gone.Target = ""; gone.Left.IsZero() {
		gone.Left = time.Now()
	}
	for _, d := range arrived {
		isRenamed := was.File.isKnown() && d.Images[0].File == was.File
		if isRenamed || now.isSameRun && d.Target == was.Target {
			h.supersede(was.String(), d.top())
			return
		}
	}
	if gone.By != "" {
		return
	}
	gone.Doubtful = now.hasGap
	for _, d := range arrived { // an image that came in the same shutdown may be a copy, even on another bus
		takesItsPlace := d.Target == was.Target || gone.By == "" && before.find(d.top()) == nil
		if !now.isSameRun && takesItsPlace && files.compare(was.layer, d.Images[0].layer) != unrelated {
			gone.By = d.top()
		}
	}
}

// noteCopies has a new disk supersede a detached one of which it is a copy.
func (h History) noteCopies(d lastDisk, files oldFiles) {
	detached := slices.DeleteFunc(slices.Clone(h.Images), func(k knownImage) bool { return !k.isDetached() })
	slices.SortStableFunc(detached, func(a, b knownImage) int { return b.Left.Compare(a.Left) })
	for _, k := range detached[:min(len(detached), maxCompared)] {
		if files.compare(k.layer, d.Images[0].layer) == identical {
			h.find(k.String()).By = d.top()
		}
	}
}

// trimmed drops the oldest images of a history that is too long, and first those that have been deleted.
func (h History) trimmed(files oldFiles) History {
	excess := len(h.Images) - maxHistory
	if excess <= 0 {
		return h
	}
	needed := map[string]bool{}
	for _, k := range h.Images {
		needed[k.By] = true
	}
	for _, mayGo := range []func(knownImage) bool{
		func(k knownImage) bool { return !needed[k.String()] && files.isMissing(k.Path) },
		func(k knownImage) bool { return k.isDetached() && !needed[k.String()] },
		func(knownImage) bool { return true },
	} {
		h.Images = slices.DeleteFunc(h.Images, func(k knownImage) bool {
			goes := excess > 0 && k.Target == "" && mayGo(k)
			if goes {
				excess--
			}
			return goes
		})
	}
	h.Whole = false
	return h
}

// inherit adds what another host knew of the domain before this one's record began. It reports whether that was news.
func (h *History) inherit(earlier History) bool {
	var lacked []knownImage
	isNews := false
	for _, k := range earlier.Images {
		if own := h.find(k.String()); own != nil {
			if k.Written && !own.Written {
				own.Written, own.Left, isNews = true, k.Left, true
			}
			continue
		}
		if i := slices.IndexFunc(h.Images, func(top knownImage) bool { return top.Target == k.Target }); k.Target != "" && i >= 0 {
			k.By = h.Images[i].String()
		}
		if k.Target = ""; k.Left.IsZero() {
			k.Left = time.Now()
		}
		lacked, isNews = append(lacked, k), true
	}
	h.Images, h.Whole = append(lacked, h.Images...), h.Whole && (earlier.Whole || !isNews)
	return isNews
}

// Inherit takes the history from a packed Portable of the domain's former host, which a start by hand
// does not bring along. It reports whether the record has changed.
func (r Recorder) Inherit(domain Marker, packed []byte) (isNews bool) {
	earlier, err := Unpack(packed)
	if err != nil {
		return false
	}
	_, err = r.update(domain.UUID, func(old *lastImages) (*lastImages, error) {
		if isNews = old != nil && old.History.inherit(earlier.Origin.History); !isNews {
			return nil, nil
		}
		return old, nil
	})
	return isNews && err == nil // a full drive must not keep the definition from the ledger
}
