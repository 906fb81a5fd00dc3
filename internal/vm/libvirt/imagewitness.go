package libvirt

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file withdraws an ImageLog that has missed an entry, because its storage failed QEMU's
// write. See journal/bugs/bug-694-a-log-that-cannot-be-written.md.

// markedImages are the images that a running domain had when its log's mark was last read.
type markedImages struct {
	Mark   string   `json:"mark"`
	Images []string `json:"images"`
}

const markedSuffix = ".marked"

// imagesInUse names the top image of each writable disk of a running domain. It reads the daemon's file.
func (d Daemon) imagesInUse(name string) (images []string, err error) {
	var status struct {
		Disks []struct {
			ReadOnly *struct{} `xml:"readonly"`
			Source   struct {
				File   string `xml:"file,attr"`
				Dev    string `xml:"dev,attr"`
				Name   string `xml:"name,attr"`
				Volume string `xml:"volume,attr"`
				Hosts  []struct {
					Name   string `xml:"name,attr"`
					Port   string `xml:"port,attr"`
					Socket string `xml:"socket,attr"`
				} `xml:"host"`
			} `xml:"source"`
		} `xml:"domain>devices>disk"`
	}
	text, err := os.ReadFile(filepath.Join(d.pidFiles(), name+".xml"))
	err = cmp.Or(err, xml.Unmarshal(text, &status))
	for _, disk := range status.Disks {
		if disk.ReadOnly == nil {
			images = append(images, fmt.Sprint(disk.Source))
		}
	}
	return images, err
}

func (a Adoptions) noteMarked(d Daemon, domain Marker, mark string) error {
	images, err := d.imagesInUse(domain.Name)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(markedImages{mark, images}) // of plain fields, so it cannot fail
	return durable.WriteFile(a.confirmed.path(domain.UUID+markedSuffix), text)
}

// An ImageWitness deletes a log whose mark is still last although its domain has a new image.
type ImageWitness struct {
	settledAt time.Time // when the daemon wrote the last status that needs no more looks
}

// Look asks shared storage only after a switch of images. What fails is tried again by the next call.
func (w *ImageWitness) Look(d Daemon, a Adoptions, domain Marker) {
	log := a.imageLog(domain.UUID)
	status, err := os.Stat(filepath.Join(d.pidFiles(), domain.Name+".xml"))
	if log == "" || err != nil || status.ModTime().Equal(w.settledAt) {
		return
	}
	var marked markedImages
	images, errImages := d.imagesInUse(domain.Name)
	text, errText := os.ReadFile(a.confirmed.path(domain.UUID + markedSuffix))
	if cmp.Or(errImages, errText, json.Unmarshal(text, &marked)) != nil {
		return
	}
	if slices.ContainsFunc(images, func(image string) bool { return !slices.Contains(marked.Images, image) }) {
		mark, err := ownerOfPath(log).lastMark(log)
		if mark == marked.Mark {
			err = removeAsOwner(log)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return
		}
	}
	w.settledAt = status.ModTime()
}
