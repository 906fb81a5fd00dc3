package libvirt

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file keeps a host that has been away from booting a domain which Ferry has since booted elsewhere.

// Adoptions are the files from which libvirt's hook learns which domains Ferry manages. The hook
// lets an adopted domain start only while the domain is also confirmed. A confirmation ends when
// the host loses power.
type Adoptions struct{ adopted, confirmed, deferred Markers }

const adoptedInEtc Markers = "/etc/libvirt/ferry-adopted"

// AdoptionsOf returns one host's Adoptions. libvirt's hook uses the same paths.
func AdoptionsOf(d Daemon, m Markers) Adoptions {
	if d == "" || m == "" {
		return Adoptions{}
	}
	beside := func(path, name string) Markers { return Markers(filepath.Join(filepath.Dir(path), name)) }
	// The files must last as long as libvirt's definitions do, even if the agent loses its data.
	// But a daemon with another /run, as in the lab, has an /etc that the agent does not see.
	adopted := adoptedInEtc
	if dir := filepath.Dir(string(d)); strings.TrimPrefix(dir, "/var") != "/run/libvirt" && !guestfile.IsSame(dir, "/run/libvirt") {
		adopted = beside(string(m), "adopted")
	}
	return Adoptions{adopted, beside(string(d), "ferry-confirmed"), beside(string(d), "ferry-deferred")}
}

// Add adopts and confirms a domain, and returns once that is on the disk.
func (a Adoptions) Add(domain Marker) error {
	if a.adopted == "" {
		return nil
	}
	if err := a.Confirm(domain); err != nil {
		return err
	}
	if old, _ := a.adopted.Read(domain.UUID); old == domain {
		return nil
	}
	return a.adopted.Write(domain)
}

// All returns the adopted domains.
func (a Adoptions) All() []Marker { return a.adopted.All() }

// Find reports false unless the domain is adopted.
func (a Adoptions) Find(id string) (Marker, bool) { return a.adopted.Read(id) }

// IsConfirmed reports whether the hook lets an adopted domain start.
func (a Adoptions) IsConfirmed(id string) bool {
	_, found := a.confirmed.Read(id)
	return found
}

// Confirm lets the domain start until the host next boots.
func (a Adoptions) Confirm(domain Marker) error {
	a.endLeaving(domain)
	if a.IsConfirmed(domain.UUID) {
		return nil
	}
	// libvirt may have yet to make its own directory, which QEMU's user must be able to enter.
	if err := os.MkdirAll(filepath.Dir(string(a.confirmed)), 0o755); err != nil {
		return err
	}
	return a.confirmed.Write(domain)
}

// Hold undoes Confirm.
func (a Adoptions) Hold(id string) error { return a.confirmed.Remove(id) }

const ranSuffix, endedSuffix = ".ran", ".ended"

// NoteRun says that the domain is running here. The note ends when the host loses power.
func (a Adoptions) NoteRun(id string) error { return a.note(id + ranSuffix) }

// NoteEnd says that the domain has been shut down or destroyed, and has not crashed.
func (a Adoptions) NoteEnd(id string) error { return a.note(id + endedSuffix) }

func (a Adoptions) note(name string) error {
	if a.confirmed == "" {
		return nil
	}
	return os.WriteFile(a.confirmed.path(name), nil, 0o600)
}

func (a Adoptions) hasNote(name string) bool {
	_, err := os.Stat(a.confirmed.path(name))
	return a.confirmed != "" && err == nil
}

// ForgetRun comes before a new copy, and before Ferry itself ends or undefines the domain.
func (a Adoptions) ForgetRun(id string) error {
	return errors.Join(a.confirmed.Remove(id+ranSuffix), a.confirmed.Remove(id+endedSuffix))
}

// RanHere reports whether NoteRun still holds, so that Ferry is not behind the domain's end.
func (a Adoptions) RanHere(id string) bool { return a.hasNote(id + ranSuffix) }

// WasEndedByOthers reports whether the domain's guest or its manager has ended it.
func (a Adoptions) WasEndedByOthers(id string) bool {
	return a.RanHere(id) && a.hasNote(id+endedSuffix)
}

// TakeDeferred reports whether the hook has refused to start the domain, and forgets that.
func (a Adoptions) TakeDeferred(id string) bool {
	return a.deferred != "" && os.Remove(a.deferred.path(id)) == nil
}

// Remove leaves the domain to libvirt alone.
func (a Adoptions) Remove(id string) error {
	adoption, _ := a.Find(id)
	defer a.endLeaving(Marker{Name: adoption.Name, UUID: id}) // last, so that a change which has waited finds the domain gone
	a.TakeDeferred(id)
	a.TakeDeferred(id + refusedSuffix)
	a.NoteUndefined(id, false)
	if err := removeImageLog(a.imageLog(id), nil); err != nil {
		return err
	}
	return errors.Join(a.NoteStays(id, false), a.adopted.Remove(id+logSuffix), a.adopted.Remove(id+transientSuffix), a.adopted.Remove(id+recordsSuffix), a.adopted.Remove(id), a.adopted.Remove(id+imagesSuffix), a.confirmed.Remove(id+markedSuffix), a.ForgetRun(id), a.Hold(id), a.EndLoan(id))
}

// logSuffix names the file that tells the hook where a domain's ImageLog is. The file is empty if
// QEMU may still write to a log on which nothing rests.
const logSuffix = ".log"

// imageLog is empty if the domain has no log on this host.
func (a Adoptions) imageLog(id string) string {
	path, _ := os.ReadFile(a.adopted.path(id + logSuffix))
	return string(path)
}

// HadLocalDisk is for a transient domain that has ended. If it had a local disk, its log is beside that.
func (a Adoptions) HadLocalDisk(id string) bool {
	log := a.imageLog(id)
	shares, _ := disk.ListShares() // without them, a share that has stalled holds the answer up
	return log != "" && filepath.Dir(log) != localLogs && !shares.Stalls(log) && disk.IsLocal(filepath.Dir(log))
}

// replaceImageLog deletes the domain's log, and notes where the next one will be.
func (a Adoptions) replaceImageLog(id, path string) error {
	old := a.imageLog(id)
	if err := removeImageLog(path, nil); err != nil || old == path {
		return err
	}
	if err := removeImageLog(old, time.After(logRemovalTimeout)); err != nil {
		return err
	}
	return durable.WriteFile(a.adopted.path(id+logSuffix), []byte(path))
}

func (a Adoptions) mayLogImages(id string) bool {
	_, err := os.Lstat(a.adopted.path(id + logSuffix))
	return !errors.Is(err, os.ErrNotExist)
}

// NoteSaved says that the ledger has a definition with that ImageLog. Nothing then rests on an earlier
// log that could not be deleted, so neither the hook nor the next Mark waits for it.
func (a Adoptions) NoteSaved(log ImageLog) error {
	id := log.domain
	if log.undeleted == "" {
		return nil
	}
	defer lockLog(id)()
	if a.imageLog(id) != log.undeleted {
		return nil
	}
	return durable.WriteFile(a.adopted.path(id+logSuffix), nil)
}
