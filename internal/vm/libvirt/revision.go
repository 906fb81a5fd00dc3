package libvirt

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// This file shows whether a dead host's domain was edited after its definition was last saved. The
// ledger may be out of the host's reach, so its agent describes the domain's files beside the
// ImageLog, on shared storage. See journal/bugs/bug-641-an-unsaved-edit.md.

// A Revision changes with each edit of a domain's definition, autostart flags or UEFI variables. It reveals none of them.
type Revision struct {
	Digest        string    `json:"digest,omitzero"`
	Autostart     Autostart `json:"autostart,omitzero"`
	NVRAMPath     string    `json:"nvram_path,omitzero"` // if that is local
	NVRAMModified int64     `json:"nvram_modified,omitzero"`
}

// WithoutVariables returns the Revision of a saved definition that has been given the latest UEFI variables.
func (r Revision) WithoutVariables() Revision {
	r.NVRAMPath, r.NVRAMModified = "", 0
	return r
}

const (
	revisionSuffix   = ".revision" // follows the log's path
	maxRevisionBytes = 16 << 10
)

// transientPrefix begins the Digest of a transient domain.
const transientPrefix = "transient-"

// guestsOwn matches what changes in a running domain's definition without an edit. A new daemon drops
// the alias of a controller whose model is none.
var guestsOwn = regexp.MustCompile(`(?s) state='(dis)?connected'| tray='\w+'|<current(Memory)? .*?</|<clock .*?>|\s*<mirror .*?</mirror>|` +
	`model='none'(/>|>\s*<alias [^>]*>\s*</controller>)`)

// transientDigest takes the daemon's file of a running domain's state. It is empty if that has no definition.
func transientDigest(status []byte) string {
	_, definition, found := bytes.Cut(status, []byte("\n  <domain "))
	if !found {
		return ""
	}
	return fmt.Sprintf("%s%x", transientPrefix, sha256.Sum256(guestsOwn.ReplaceAll(definition, nil)))
}

// definitionDigest returns last for a transient domain that has ended, since that is no edit.
func definitionDigest(name, last string) (string, error) {
	text, err := os.ReadFile(definitionFile(name))
	if !errors.Is(err, os.ErrNotExist) {
		return fmt.Sprintf("%x", sha256.Sum256(text)), err
	}
	status, err := os.ReadFile(filepath.Join(DefaultDaemon.pidFiles(), name+".xml"))
	switch {
	case !errors.Is(err, os.ErrNotExist):
		return transientDigest(status), err
	case strings.HasPrefix(last, transientPrefix):
		return last, nil
	}
	return "undefined", nil
}

// currentRevision takes the NVRAMPath from the last.
func currentRevision(name string, last Revision) (e Revision, err error) {
	modified := func(path string) int64 {
		file, errFile := os.Lstat(path)
		if errFile == nil {
			return file.ModTime().UnixNano()
		} else if !errors.Is(errFile, os.ErrNotExist) {
			err = errFile
		}
		return 0
	}
	digest, err := definitionDigest(name, last.Digest)
	if err != nil {
		return e, err
	}
	flags := Autostart{Always: modified(always.link(name)) != 0, Once: modified(once.link(name)) != 0}
	e = Revision{digest, flags, last.NVRAMPath, modified(last.NVRAMPath)}
	return e, err
}

func (u User) readRevision(log string) (e Revision, err error) {
	path := log + revisionSuffix
	if stat, err := u.stat(path); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return e, cmp.Or(err, fmt.Errorf("%s is no file", path))
	}
	file, err := u.open(path)
	if err != nil {
		return e, err
	}
	defer file.Close()
	err = json.NewDecoder(io.LimitReader(file, maxRevisionBytes)).Decode(&e)
	return e, err
}

// writeRevision brings the file beside a log up to date. The caller holds the domain's lockLog.
func (u User) writeRevision(log, name, nvramPath string) (Revision, error) {
	written, _ := u.readRevision(log) // there may be no file yet
	now, err := currentRevision(name, Revision{Digest: written.Digest, NVRAMPath: nvramPath})
	if err != nil || written == now {
		return now, err
	}
	text, _ := json.Marshal(now) // of plain fields, so it cannot fail
	if err := removeAsOwner(log + revisionSuffix); err != nil {
		return now, err
	}
	return now, u.look(func() error { return writeNewFile(log+revisionSuffix, string(text)) })
}

// NoteEdits writes a domain's Revision beside its log, if it has one, and returns it. It asks shared
// storage only if the Revision is no longer last, which is what the previous call returned.
func (a Adoptions) NoteEdits(domain Marker, last Revision) (Revision, error) {
	log := a.imageLog(domain.UUID)
	if now, err := currentRevision(domain.Name, last); err != nil || log == "" || now == last {
		return last, err
	}
	owner := ownerOfPath(log + revisionSuffix) // first, so that storage which has stalled holds no lock
	defer lockLog(domain.UUID)()
	written, err := owner.readRevision(log)
	if err != nil { // then nothing vouches for the saved definition
		return Revision{}, err
	}
	if written, err = owner.writeRevision(log, domain.Name, written.NVRAMPath); err != nil {
		return Revision{}, err
	}
	return written, nil
}

// An EditWitness stands in for an agent that has not noted an edit. It only deletes the Revision
// beside the log, and so needs no lock against an agent that is writing it.
type EditWitness struct {
	seen    Revision
	settled bool // shared storage vouches for no other
}

// Look acts on an edit when it sees that for the second time, which leaves the agent time to come first.
// It asks shared storage only after an edit. What fails is tried again by the next call.
func (w *EditWitness) Look(a Adoptions, domain Marker) {
	log := a.imageLog(domain.UUID)
	if log == "" {
		return
	}
	now, err := currentRevision(domain.Name, w.seen)
	if err != nil || now != w.seen {
		*w = EditWitness{seen: now}
		return
	} else if w.settled {
		return
	}
	switch written, err := ownerOfPath(log + revisionSuffix).readRevision(log); {
	case err != nil:
	case written.NVRAMPath != now.NVRAMPath:
		w.seen.NVRAMPath = written.NVRAMPath
	default:
		w.settled = written == now || removeAsOwner(log+revisionSuffix) == nil
	}
}

// checkUnedited fails if the domain's host has noted an edit since the definition was saved.
func (h thisHost) checkUnedited(log ImageLog, name string) error {
	if log.Revision == (Revision{}) {
		return nil
	}
	doubt := "its definition, autostart flag or UEFI variables have been changed since Ferry saved them"
	switch now, err := h.user.readRevision(log.Path); {
	case errors.Is(err, os.ErrNotExist): // see EditWitness
	case err != nil:
		doubt = err.Error()
	case now == log.Revision, now.WithoutVariables() == log.Revision:
		return nil
	}
	return fmt.Errorf("the domain would lose its last edit: %s; `ferry vm start %s --lose-state` accepts that, with --fenced if its host is dead", doubt, name)
}

// WatchDefinitions calls changed whenever libvirt has written a definition or an autostart link, and
// at least once in each interval. It returns when ctx ends.
func WatchDefinitions(ctx context.Context, interval time.Duration, changed func()) error {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("inotify_init1", err)
	}
	events := os.NewFile(uintptr(fd), "inotify")
	defer events.Close()
	for buffer := make([]byte, 4096); ctx.Err() == nil; {
		for _, dir := range []string{definitions, filepath.Dir(always.link(""))} {
			_, _ = unix.InotifyAddWatch(fd, dir, unix.IN_MOVED_TO|unix.IN_CREATE|unix.IN_DELETE) // libvirt may have yet to make it
		}
		changed()
		if err := events.SetReadDeadline(time.Now().Add(interval)); err != nil {
			return err
		}
		if _, err := events.Read(buffer); err != nil && !os.IsTimeout(err) {
			return err
		}
	}
	return nil
}
