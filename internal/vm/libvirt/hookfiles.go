package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// This file gives package hook the files that it shares with the agent and the keepers. The hook is
// the daemon's child, so for it the daemon is always at DefaultDaemon.

// Path is that of a domain's file, which may not exist.
func (m Markers) Path(id string) string { return m.path(id) }

// IsAdmitting reports whether a process of Ferry's is in Admitting for the domain.
func (m Markers) IsAdmitting(id string) bool {
	file, err := os.Open(m.path(id))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// AdoptionsForHook returns the Adoptions that have the domain, if any do. The hook cannot tell
// which of the two places AdoptionsOf has given the agent.
func AdoptionsForHook(m Markers, id string) Adoptions {
	a := AdoptionsOf(DefaultDaemon, m)
	if _, err := os.Stat(a.Path(id)); errors.Is(err, os.ErrNotExist) {
		a.adopted = m.adoptedBeside()
	}
	return a
}

func (m Markers) adoptedBeside() Markers {
	return Markers(filepath.Join(filepath.Dir(string(m)), "adopted"))
}

// NoteUnseenEnds closes the record of images of each adopted domain that has ended without the
// hook, as in a power cut. It must come before anybody can edit a definition.
func (m Markers) NoteUnseenEnds() (err error) {
	for _, domain := range m.AllAdopted() {
		r := Recorder{DefaultDaemon, m, AdoptionsForHook(m, domain.UUID)}
		if _, gone := os.Lstat(r.statusPath(domain.Name)); gone != nil {
			err = errors.Join(err, r.Note(domain))
		}
	}
	return err
}

// Path is that of the file which says that a domain is adopted.
func (a Adoptions) Path(id string) string { return a.adopted.path(id) }

// Defer notes that the hook has refused to start the domain, for TakeDeferred.
func (a Adoptions) Defer(id string) error {
	return errors.Join(a.deferred.create(), os.WriteFile(a.deferred.path(id), nil, 0o600))
}

// HasDeferred reports whether the hook has called Defer since the host booted.
func (a Adoptions) HasDeferred() bool {
	_, err := os.Stat(string(a.deferred))
	return err == nil
}

// EndImageLog deletes the log of the domain's last QEMU. That log proves that no image has been
// switched since Ferry saved the definition, and the next QEMU logs nothing until Ferry tells it to.
func (a Adoptions) EndImageLog(id string) error {
	if log := a.imageLog(id); log != "" && os.Remove(log) != nil {
		if err := removeAsOwner(log); err != nil {
			return fmt.Errorf("cannot delete %s, without which an evacuation could lose writes; mend its storage: %w", log, err)
		}
	}
	_ = os.Chtimes(a.adopted.path(id+logSuffix), time.Now(), time.Now()) // the agent then makes another, even if this start fails
	return nil
}

// StatusFiles lists the files in which the daemon keeps the state of its running domains.
func (d Daemon) StatusFiles() []string {
	files, _ := filepath.Glob(filepath.Join(d.pidFiles(), "*.xml")) // the pattern is well formed
	return files
}

// IsUnsent reports what NoteUnsent has last said.
func IsUnsent(name string) bool {
	_, err := os.Stat(filepath.Join(unsent, name))
	return err == nil
}

// ShowParkedAutostart lets a daemon that starts after a power cut see the parked flags of the
// marked domains. The markers hold those back, and an operator can turn a flag off only if it is seen.
func (m Markers) ShowParkedAutostart() (err error) {
	for _, marker := range m.All() {
		definition, _ := os.ReadFile(definitionFile(marker.Name)) // a transient domain has none
		target, _ := os.Readlink(always.link(marker.Name))        // most domains have no link
		detour := always.detour(marker.Name)
		if id := uuidInStatus.FindSubmatch(definition); target == detour && id != nil && strings.EqualFold(string(id[1]), marker.UUID) {
			err = errors.Join(err, os.MkdirAll(detours, 0o700), os.RemoveAll(detour), os.Symlink(definitionFile(marker.Name), detour))
		}
	}
	return err
}
