package libvirt

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file remembers every image that a domain has had, on any host. The rule for boots thereby
// tells a new disk from an older state of one. See journal/one-rule-for-boots.md.

// A History goes with its domain from host to host.
type History struct {
	Images []knownImage `json:"images,omitzero"` // the present ones too

	// Whole means that the domain is not known to have had any other.
	Whole bool `json:"whole,omitzero"`

	// Aside has the paths of images that the domain gave up for unrelated ones, and which so have no later
	// state. That holds for as long as it has only the images in AsideFor, since any other could be a copy.
	Aside    []string `json:"aside,omitzero"`
	AsideFor []string `json:"aside_for,omitzero"`
}

type knownImage struct {
	layer
	File fileID `json:"file,omitzero"`
}

// maxHistory keeps a History to a few kB, once it is compressed.
const maxHistory = 256

// with adds the images that a run has now.
func (h History) with(images []lastImage) History {
	h.Images = slices.Clone(h.Images)
	for _, image := range images {
		entry := knownImage{layer: layer{Name: image.Name, Path: image.Path, Servers: image.Servers}, File: image.File}
		switch i := slices.IndexFunc(h.Images, func(had knownImage) bool { return had.layer == entry.layer }); {
		case i < 0:
			h.Images = append(h.Images, entry)
		case entry.File.isKnown():
			h.Images[i] = entry
		}
		if !slices.Contains(h.AsideFor, image.String()) {
			h.Aside, h.AsideFor = nil, nil
		}
	}
	if excess := len(h.Images) - maxHistory; excess > 0 {
		h.Images, h.Whole = h.Images[excess:], false
	}
	return h
}

// hasHad reports whether a layer is in the history: by its name, through a link, or after a rename.
func (b boot) hasHad(l layer) bool {
	now, err := b.sight(l.Path)
	target, _ := filepath.EvalSymlinks(l.Path) // it may be on the network
	return slices.ContainsFunc(b.History.Images, func(had knownImage) bool {
		if l.isAt(had.layer) || had.Path != "" && had.Path == target {
			return true
		}
		// A deleted file's inode is used again, and not all storage tells a file's birth.
		return err == nil && had.File.isKnown() && now.id.is(had.File) &&
			(had.File.Device != "" || had.File.Born != 0 && now.id.Born != 0 || b.User.isSameFile(l.Path, had.Path))
	})
}

// hasNewMonitors reports whether a layer is an image on Ceph, all of whose monitors have been replaced.
// Another cluster has another key, or else is one that the domain has left.
func (b boot) hasNewMonitors(l layer, image lastImage) bool {
	return strings.HasPrefix(l.Name, "rbd:") && l.Name == image.Name && l.Secret == image.Secret && b.isWhole() && !b.hasHad(l)
}

// isAside reports whether a disk is an image that was set aside, and that is still unrelated to one that is gone.
func (b boot) isAside(d bootDisk, gone lastDisk) bool {
	return slices.Contains(b.History.Aside, d.layers[0].Path) && b.User.areUnrelated(gone.Images[0].layer, d.layers[0])
}

// setAside returns the history as it will be if a boot that has passed the rule goes on.
func (b boot) setAside(unmatched []lastDisk, spare []bootDisk) History {
	h := b.History
	if spare = slices.DeleteFunc(slices.Clone(spare), func(d bootDisk) bool { return !d.keepsWrites }); len(spare) == 0 {
		return h
	}
	var candidates []layer
	for _, path := range h.Aside {
		candidates = append(candidates, layer{Name: path, Path: path, Plain: true})
	}
	for _, gone := range unmatched {
		candidates = append(candidates, gone.Images[0].layer)
	}
	h.Aside, h.AsideFor = nil, nil
	for _, d := range b.disks {
		for _, l := range d.layers {
			h.AsideFor = append(h.AsideFor, l.String())
		}
	}
	for _, old := range candidates {
		if !slices.ContainsFunc(spare, func(d bootDisk) bool { return !b.User.areUnrelated(old, d.layers[0]) }) {
			h.Aside = append(h.Aside, old.Path)
		}
	}
	return h
}

// areUnrelated reports whether neither of two plain images can be a copy of the other: their samples
// differ, and have no sector of data in common. It is false of any image that Ferry cannot read as its guest does.
func (u User) areUnrelated(a, b layer) bool {
	var images [2]*os.File
	var sizes [2]int64
	for i, l := range []layer{a, b} {
		seen, err := u.sight(l.Path, 0)
		if !l.Plain || err != nil || seen.node == [2]uint64{} {
			return false
		}
		if images[i], err = u.open(l.Path); err != nil {
			return false
		}
		defer images[i].Close()
		if sizes[i], err = images[i].Seek(0, io.SeekEnd); err != nil {
			return false
		}
	}
	const sectorSize = 512
	var first, second bytes.Buffer
	size, zeros := min(sizes[0], sizes[1]), make([]byte, sectorSize)
	if disk.CopySample(&first, images[0], size) != nil || disk.CopySample(&second, images[1], size) != nil || bytes.Equal(first.Bytes(), second.Bytes()) {
		return false
	}
	for sector := range slices.Chunk(first.Bytes(), sectorSize) {
		if bytes.Equal(sector, second.Next(sectorSize)) && !bytes.HasPrefix(zeros, sector) {
			return false
		}
	}
	return true
}
