package libvirt

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/uptime"
)

// This file records the images that each adopted domain's QEMU wrote last. bootrule.go holds every
// boot to that record. See journal/one-rule-for-boots.md.
//
// libvirt's hook brings the record up to date as a run begins and ends, so it needs no other
// process of Ferry's. The agent and the keeper do so during the run, for the sake of a power cut.

// lastImages is the record of one run of a domain.
type lastImages struct {
	Run     string     `json:"run,omitzero"`
	User    User       `json:"user"`
	Disks   []lastDisk `json:"disks"`
	Edition Edition    `json:"edition,omitzero"`  // of the definition, before Disks were read
	Ended   time.Time  `json:"ended_at,omitzero"` // or when Ferry learned of that
	Doubt   doubt      `json:"doubt,omitzero"`

	History History `json:"history,omitzero"`

	// Excused means that the next boot may have any images, because another host has judged them or an operator has said --new-disk.
	Excused bool `json:"excused,omitzero"`

	// The daemon has Numbered the run's images from 1. Each up to Counted is in the History, or is none that the guest wrote.
	Numbered uint `json:"numbered,omitzero"`
	Counted  uint `json:"counted,omitzero"`

	// Switching has a token for each call through the door that may be giving the guest another image. Pivoting is for a block job that is.
	Switching []string `json:"switching,omitzero"`
	Pivoting  bool     `json:"pivoting,omitzero"`
}

func (l *lastImages) hasEnded() bool { return !l.Ended.IsZero() }

// isWhole reports whether the History has this run's images too.
func (l *lastImages) isWhole() bool {
	return l.History.Whole && l.Counted >= l.Numbered && l.Doubt != endedUnseen
}

// history is for the next run.
func (l *lastImages) history() History {
	h := l.History
	h.Whole = l.isWhole()
	return h
}

// A doubt says why the guest may have gone on to images that the record lacks.
type doubt string

const (
	endedInPivot doubt = "pivot"
	endedUnseen  doubt = "unseen"
)

// A lastDisk is one that the guest could write.
type lastDisk struct {
	Target string      `json:"target"`
	Images []lastImage `json:"images"` // from the top down
}

func (d lastDisk) top() string { return d.Images[0].String() }

type lastImage struct {
	layer
	File fileID `json:"file,omitzero"`

	// Replaced means that the path led to a file which QEMU did not have open, when Ferry first looked.
	Replaced bool `json:"replaced,omitzero"`

	// Size and Modified are from the end of the run. They are zero unless the file was seen at its path then.
	Size     int64 `json:"size,omitzero"`
	Modified int64 `json:"modified,omitzero"`

	// Data is the file in which a qcow2 image keeps its data, if it has one.
	Data *lastImage `json:"data,omitzero"`
}

const imagesSuffix = ".images"

// A Recorder keeps the records of one host. It never calls the daemon.
type Recorder struct {
	Daemon    Daemon
	Markers   Markers
	Adoptions Adoptions
}

func (r Recorder) path(id string) string { return r.Adoptions.adopted.path(id + imagesSuffix) }

// load returns nil if the domain has no record.
func (r Recorder) load(id string) (last *lastImages, text []byte, err error) {
	if text, err = os.ReadFile(r.path(id)); errors.Is(err, os.ErrNotExist) {
		return nil, nil, nil
	}
	if err := cmp.Or(err, json.Unmarshal(text, &last)); err != nil {
		return nil, text, fmt.Errorf("read %s: %w", r.path(id), err)
	}
	if last != nil && len(last.History.Images) == 0 {
		last.History = historyOfRelease(last, text)
	}
	return last, text, nil
}

// update replaces an adopted domain's record with what next makes of it, unless that is nil. It
// holds no lock meanwhile, since next may wait for storage, and calls it again if the record has changed.
// It returns the true record even if it fails to write that.
func (r Recorder) update(id string, next func(old *lastImages) (*lastImages, error)) (*lastImages, error) {
	for {
		if _, adopted := r.Adoptions.Find(id); !adopted {
			return nil, nil
		}
		old, before, errOld := r.load(id) // a run replaces a record that cannot be read
		record, err := next(old)
		if err != nil {
			return nil, err
		} else if record == nil {
			return old, errOld
		}
		after, _ := json.Marshal(record) // of plain fields, so it cannot fail
		if bytes.Equal(before, after) {
			return record, nil
		}
		if swapped, err := r.swap(id, before, after); swapped || err != nil {
			return record, err
		}
	}
}

// swap writes a record, or removes it if after is nil. It does nothing unless the record is as before.
func (r Recorder) swap(id string, before, after []byte) (swapped bool, err error) {
	dir, err := os.Open(string(r.Adoptions.adopted))
	if err != nil {
		return false, err
	}
	defer dir.Close()
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return false, os.NewSyscallError("flock", err)
	}
	switch now, err := os.ReadFile(r.path(id)); {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return false, err
	case !bytes.Equal(now, before):
		return false, nil
	case after == nil:
		return true, durable.Remove(r.path(id))
	}
	return true, durable.WriteFile(r.path(id), after)
}

// A run is what the daemon's status file says of a QEMU.
type run struct {
	Pid    int               `xml:"pid,attr"`
	State  string            `xml:"state,attr"`
	Domain libvirtxml.Domain `xml:"domain"`
	Opened struct {
		Count uint `xml:"index,attr"`
	} `xml:"nodename"`
}

func (n run) name() string { return fmt.Sprint(uptime.Boot(), " ", n.Pid, " ", *n.Domain.ID) }

func (r Recorder) statusPath(name string) string {
	return filepath.Join(r.Daemon.pidFiles(), name+".xml")
}

// edition is EditionOf as the daemon sees it. One with another /run, as in the lab, has another /etc too.
func (r Recorder) edition(name string) (Edition, error) {
	if r.Adoptions.adopted == adoptedInEtc || r.Daemon == DefaultDaemon {
		return EditionOf(name), nil
	}
	root, err := r.Daemon.root()
	return editionOfFile(root + definitionFile(name)), err
}

// remember adds a run's images to the History, with those to which its block jobs are copying.
func (r Recorder) remember(now, old *lastImages, drives []libvirtxml.DomainDisk, files oldFiles) {
	look := sight{disks: now.Disks, copies: map[string][]layer{}, ended: now.Ended, isSameRun: old.Run != ""}
	seen := map[uint]bool{}
	for _, drive := range drives {
		layers, _ := r.Daemon.namedLayers(drive)
		if m := drive.Mirror; m != nil && drive.Target != nil {
			targets, _ := r.Daemon.namedLayers(libvirtxml.DomainDisk{Source: m.Source, BackingStore: m.BackingStore})
			layers, look.copies[drive.Target.Dev] = append(layers, targets...), targets
		}
		for _, l := range layers {
			seen[l.Index] = true
		}
		if drive.Source != nil {
			seen[drive.Source.Index] = true // an empty drive has a number too
		}
	}
	for n := old.Numbered + 1; look.isSameRun && n <= now.Numbered; n++ {
		look.hasGap = look.hasGap || !seen[n]
	}
	for now.History = now.History.with(look, files); seen[now.Counted+1]; {
		now.Counted++
	}
}

// History returns a domain's, for its next host.
func (r Recorder) History(domain Marker) History {
	last, _ := r.note(domain, nil, nil) // without a record, nothing is known
	if last == nil {
		return History{}
	}
	return last.history()
}

// readRun returns nil unless the daemon has launched a QEMU for the domain, and has yet to clean up after it.
func (r Recorder) readRun(domain Marker) (*run, error) {
	var n run
	text, err := os.ReadFile(r.statusPath(domain.Name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err := cmp.Or(err, xml.Unmarshal(text, &n)); err != nil {
		return nil, fmt.Errorf("read libvirt's status of %s: %w", domain.Name, err)
	}
	if n.Pid <= 0 || n.Domain.ID == nil || n.Domain.Devices == nil || !strings.EqualFold(n.Domain.UUID, domain.UUID) {
		return nil, nil
	}
	return &n, nil
}

// Note brings a domain's record up to date. It asks storage only about an image that is new.
func (r Recorder) Note(domain Marker) error {
	_, err := r.note(domain, nil, nil)
	return err
}

// NoteStart is Note for the hook, when the guest has just begun to run.
func (r Recorder) NoteStart(domain Marker) error {
	_, err := r.note(domain, nil, func(now *lastImages) { now.Counted = now.Numbered })
	return err
}

// NoteCall is Note for the door, before a call that may change the domain. end is for when libvirt has answered.
//
// One call cannot both give the guest an image and take it away. So if the daemon has numbered an image
// for it that neither note sees, as when the call fails, the guest has not written that image.
func (r Recorder) NoteCall(domain Marker, switchesImages bool) (end func() error) {
	token, run := rand.Text(), ""
	_, _ = r.note(domain, nil, func(now *lastImages) { // end tries again
		if run = ""; now.Counted >= now.Numbered {
			run = now.Run
		}
		if switchesImages {
			now.Switching = append(now.Switching, token)
		}
	})
	return func() error {
		_, err := r.note(domain, nil, func(now *lastImages) {
			now.Switching = slices.DeleteFunc(now.Switching, func(other string) bool { return other == token })
			if now.Run == run && r.Daemon.Gap() == "" {
				now.Counted = now.Numbered
			}
		})
		return err
	}
}

// NoteEnd is Note for the hook, when QEMU has ended or has failed to start. final is the hook's input.
func (r Recorder) NoteEnd(domain Marker, final string) error {
	definition, err := Parse(final)
	if err == nil {
		_, err = r.note(domain, definition, nil)
	}
	return err
}

// note calls amend, unless that is nil, on the record of a run that has not ended.
func (r Recorder) note(domain Marker, final *Definition, amend func(*lastImages)) (*lastImages, error) {
	return r.update(domain.UUID, func(old *lastImages) (*lastImages, error) {
		edition, errEdition := r.edition(domain.Name)
		n, err := r.readRun(domain)
		switch err := cmp.Or(err, errEdition); {
		case err != nil:
			return nil, err
		case n == nil:
			return r.endUnseen(domain, old, edition), nil
		case old == nil:
			old = &lastImages{History: History{Whole: true}}
		case old.Run != n.name():
			old = &lastImages{History: old.history()}
		case old.hasEnded():
			return nil, nil
		}
		drives := n.Domain.Devices.Disks
		now := &lastImages{
			Run: n.name(), User: cmp.Or(old.User, userOf(n.Pid)), Edition: edition, History: old.History,
			Numbered: n.Opened.Count, Counted: old.Counted, Switching: old.Switching, Pivoting: slices.ContainsFunc(drives, isPivoting),
		}
		identifier := newIdentifier(now.User, old)
		if final == nil {
			identifier.run = n
		} else {
			if now.Ended = time.Now(); now.Pivoting {
				now.Doubt = endedInPivot
			}
			if !slices.Equal(r.tops(drives), r.tops(final.xml.Devices.Disks)) {
				drives, now.History.Whole = final.xml.Devices.Disks, false // the daemon has failed to save its status
			}
		}
		now.Disks = identifier.disks(drives, func(drive libvirtxml.DomainDisk) []layer {
			layers, _ := r.Daemon.namedLayers(drive)
			return layers
		})
		if r.remember(now, old, drives, identifier.oldFiles); amend != nil {
			amend(now)
		}
		return now, nil
	})
}

// endUnseen closes the record of a run whose end no hook has seen, as after a power cut. Each switch
// of images rewrites the definition, so the record is right if that is as it was. A transient domain has
// none, but the door notes each switch beforehand.
func (r Recorder) endUnseen(domain Marker, last *lastImages, now Edition) *lastImages {
	if last == nil || last.hasEnded() {
		return nil
	}
	_, moving := r.Markers.Read(domain.UUID) // a move writes the definition too, and lets no switch begin
	if last.Ended = time.Now(); last.Edition != now && !moving || len(last.Switching) > 0 || last.Pivoting {
		last.Doubt = endedUnseen
	}
	return last
}

func isPivoting(drive libvirtxml.DomainDisk) bool {
	return drive.Mirror != nil && drive.Mirror.Ready == "pivot"
}

// keepsWrites is false of a medium, and of a disk whose writes are meant to be dropped.
func keepsWrites(drive libvirtxml.DomainDisk) bool {
	return drive.Target != nil && drive.ReadOnly == nil && drive.Transient == nil && drive.Device != "floppy"
}

func (r Recorder) tops(drives []libvirtxml.DomainDisk) (names []string) {
	for _, drive := range drives {
		if keepsWrites(drive) {
			names = append(names, r.Daemon.layerOf(drive.Source, "").String())
		}
	}
	return names
}

// userOf is root for a process that has ended.
func userOf(pid int) User {
	var stat unix.Stat_t
	_ = unix.Stat(fmt.Sprint("/proc/", pid), &stat)
	return User{int(stat.Uid), int(stat.Gid)}
}

// Keep calls Note whenever libvirt has written one of the domain's files, until the context ends.
func (r Recorder) Keep(ctx context.Context, domain Marker) {
	var noted [2]Edition
	for ticks := time.Tick(recordInterval); ctx.Err() == nil; <-ticks {
		edition, _ := r.edition(domain.Name) // Note reads it again
		now := [2]Edition{edition, editionOfFile(r.statusPath(domain.Name))}
		if now != noted && r.Note(domain) == nil { // or else the next round tries again
			noted = now
		}
	}
}

// Assume gives a shut-off domain that has no record one of its definition's images.
func (r Recorder) Assume(domain Marker, user User, d *Definition) error {
	_, err := r.update(domain.UUID, func(old *lastImages) (*lastImages, error) {
		if old != nil && (old.Run != "" || len(old.Disks) > 0) {
			return nil, nil
		}
		disks := newIdentifier(user, &lastImages{}).disks(d.xml.Devices.Disks, func(drive libvirtxml.DomainDisk) []layer {
			if top := r.Daemon.layerOf(drive.Source, "").Path; top != "" {
				if _, err := user.stat(top); errors.Is(err, os.ErrNotExist) {
					return nil // no run is known to have written it
				}
			}
			return r.layersAtBoot(user, drive)
		})
		now := &lastImages{User: user, Disks: disks, Ended: time.Now(), History: cmp.Or(old, new(lastImages)).History}
		r.remember(now, new(lastImages), nil, oldFilesOf(user))
		return now, nil
	})
	return err
}

// Forget empties a domain's record, because the domain has run elsewhere since, or is to have a new
// disk. The record keeps only that history. restore puts the record back, in place of any later one.
func (r Recorder) Forget(id string, history History) (restore func() error, err error) {
	if _, adopted := r.Adoptions.Find(id); !adopted {
		return func() error { return nil }, nil
	}
	replace := func(with []byte) ([]byte, error) {
		for {
			text, _ := os.ReadFile(r.path(id)) // swap reads it again
			if bytes.Equal(text, with) {
				return text, nil
			}
			if swapped, err := r.swap(id, text, with); swapped || err != nil {
				return text, err
			}
		}
	}
	empty, _ := json.Marshal(lastImages{Ended: time.Now(), History: history, Excused: true}) // of plain fields, so it cannot fail
	dropped, err := replace(empty)
	return func() error { _, err := replace(dropped); return err }, err
}
