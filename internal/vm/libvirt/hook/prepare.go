package hook

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file lets libvirt start a QEMU only if package claim agrees, and the images are the latest.

// A Refusal keeps even a domain that is not this host's from starting.
type Refusal struct{ error }

func (d Domain) prepare() error {
	manner := files.TakeManner(d.UUID)
	if d.takeAdmission() {
		manner = claim.Admitted
	}
	s := d.newStart(manner)
	if err := s.awaitClaims(); err != nil {
		files.EndStart(d.UUID)
		return err
	}
	if !d.isAdopted() {
		return nil
	}
	if manner == claim.Migrated { // the guest brings its own images. An offline migration brings no guest, and has no `prepare`.
		if _, err := d.recorder().Forget(d.UUID, libvirt.History{Images: d.recorder().History(d.marker()).Images}); err != nil {
			return err
		}
	} else if manner != claim.Admitted && !s.wasJudgedByOwner() {
		if err := d.recorder().CheckStart(d.marker(), string(d.Definition)); err != nil {
			return fmt.Errorf("%s was not started: %w. %s", d.Name, err, d.recorder().Overrule(d.marker()))
		}
	}
	d.Adoptions.NoteUndefined(d.UUID, false)
	return d.Adoptions.EndImageLog(d.UUID)
}

// wasJudgedByOwner reports whether another host has the domain, and has passed its images. A record here is then from before it left.
func (s *start) wasJudgedByOwner() bool {
	record := s.records[s.Name]
	return record.UUID == s.UUID && record.Record == claim.Elsewhere && slices.Contains(s.granted, s.Name)
}

// awaitClaims returns once the start may go on, or is refused.
func (s *start) awaitClaims() error {
	for began := time.Now(); ; time.Sleep(claimInterval) {
		subjects := s.subjects()
		switch verdict, names := claim.Decide(s.manner, subjects); verdict {
		case claim.Go:
			return s.checkNoTwinRuns(subjects)
		case claim.AwaitMove:
			return s.refuseInMove()
		case claim.AwaitConfirmation: // only the first refusal after the host's boot waits for the agent
			if s.Adoptions.HasDeferred() || time.Since(began) > confirmationTimeout {
				if err := s.refuseUnconfirmed(); err != nil {
					return err
				}
			}
		case claim.AskLeader:
			if err := s.askLeader(names); err != nil {
				return Refusal{err}
			}
		}
	}
}

// refuseInMove is for a domain that was in a move when this host last knew of it.
func (d Domain) refuseInMove() error {
	path := d.Markers.Path(d.UUID)
	refusal := fmt.Errorf("%s was moving, and may be running on another host. Ferry's agent ends this refusal once it knows; see `ferry vm list %[1]s`. "+
		"If you know that it runs nowhere, remove %s", d.Name, path)
	if marker, err := os.Stat(path); err == nil && marker.Size() == 0 && isAlsoTheDaemons() { // a probe's
		if os.Getenv("FERRY_HOOK_SEES_ALL") == "" {
			return fmt.Errorf("%s %w", libvirt.HookIsWhole, refusal)
		}
		return fmt.Errorf("%s %w", libvirt.HookIsCurrent, refusal)
	}
	return refusal
}

func isAlsoTheDaemons() bool {
	domains, errDomains := os.ReadFile(libvirt.HookPath)
	daemons, errDaemons := os.ReadFile(libvirt.DaemonHookPath)
	return errDomains == nil && errDaemons == nil && bytes.Equal(domains, daemons)
}

// refuseUnconfirmed is for a domain that Ferry may have booted elsewhere while this host was away. It leaves the
// start to the agent only if it is a plain one, since the agent can make no other. It returns nil if the claim has just been confirmed.
func (s *start) refuseUnconfirmed() error {
	next, errNote := "Repeat the command once it has", s.Adoptions.NoteRefusal(s.UUID)
	if s.manner == claim.Plain {
		next, errNote = "If it is, Ferry's agent will start it", errors.Join(errNote, s.Adoptions.Defer(s.UUID))
	}
	if s.Markers.HoldingOf(s.UUID) != claim.Unconfirmed { // the agent may have looked for the note just before it was written
		s.Adoptions.TakeDeferred(s.UUID)
		return nil
	}
	return errors.Join(fmt.Errorf("%s may have been booted on another host, and Ferry has yet to confirm that it is still this host's. %s; "+
		"see `ferry vm list %[1]s`. If you know that it runs nowhere, remove %[3]s", s.Name, next, s.Adoptions.Path(s.UUID)), errNote)
}
