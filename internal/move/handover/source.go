package handover

import (
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Source is the side of a move that gives the VM up, from the last page of one
// pause until the move ends or goes back to copying.
//
// Until it lets go it may resume the VM whenever it likes. After that it does so
// only on proof that the other copy will never run from this pause: the destination
// says Declined or Discarded, or the ledger says declined or aborted. Silence proves
// nothing, however long.
type Source struct {
	spec   fleet.Spec
	label  Label
	record Record // the last one seen
	stage  SourceStage

	redirected bool
	routed     bool // this host's table has the destination's route, and will never forget it
	vanished   bool // the destination has said Unknown
}

// A SourceStage is where a Source stands.
type SourceStage int

const (
	SourcePaused    SourceStage = iota // the VM is paused, and still the source's
	SourceReleased                     // it has let go
	SourceCalledOff                    // the VM runs here again, and the destination is reopening its copy
	SourceCopying                      // the destination has done so, and the move goes on to another pause
	SourceAborted                      // the VM runs here again, and the move is over
	SourceSettled                      // the VM has settled elsewhere
	Superseded                         // an operator has given this copy up, and the VM is to boot afresh here
)

// NewSource begins the handover of a paused VM whose move is open in the record.
// Each pause of a move must have a higher number than the one before.
func NewSource(opened Record, pause int) Source {
	label := labelOf(opened)
	label.Pause = pause
	return Source{spec: opened.VM.Spec, label: label, record: opened}
}

// AdoptSource carries on the handover of a released copy after a restart.
func AdoptSource(spec fleet.Spec, label Label) Source {
	return Source{spec: spec, label: label, stage: SourceReleased}
}

// NoteRoute tells an adopted source the sequence of the VM's route in its host's table,
// which shows whether the last agent had redirected.
func (s *Source) NoteRoute(sequence uint32) { s.routed = s.routed || sequence == s.label.Sequence+1 }

// Stage says where the source stands.
func (s Source) Stage() SourceStage { return s.stage }

// Pause is the number of the pause that is being handed over.
func (s Source) Pause() int { return s.label.Pause }

// Vanished reports whether the destination has come back without its copy.
func (s Source) Vanished() bool { return s.vanished }

// Step takes one event, and returns what to do about it.
func (s *Source) Step(e Event) []Action {
	if heard, ok := e.(Heard); ok && heard.Word.isAboutOnePause() && heard.Pause != s.label.Pause {
		return nil
	}
	switch s.stage {
	case SourcePaused:
		return s.holding(e)
	case SourceReleased:
		return s.waiting(e)
	case SourceCalledOff:
		return s.awaitingReady(e)
	}
	return nil
}

func (s *Source) holding(e Event) []Action {
	switch e := e.(type) {
	case Sent:
		return []Action{Tell{Paused}}
	case Heard:
		switch e.Word {
		case Transferred:
			return []Action{LetGo{s.label}}
		case Discarded, Unknown:
			return s.takeBack()
		}
	case LetGoResult:
		if e.InTime {
			// The point of no return. The gate is shut before the word leaves, so
			// whatever happens to this agent, both copies cannot run.
			s.stage = SourceReleased
			return []Action{Tell{Released}}
		}
	}
	return s.callOff()
}

func (s *Source) waiting(e Event) []Action {
	switch e := e.(type) {
	case Heard:
		return s.heard(e.Word)
	case Saw:
		return s.saw(e.Record)
	case Overdue:
		// Ask both, so that losing either the link or the store holds nobody up.
		return []Action{Tell{Released}, s.consult()}
	}
	return nil
}

func (s *Source) heard(w Word) []Action {
	switch w {
	case Committed, Resumed:
		// Not yet a reason to delete: if that host loses power now, this copy is
		// the only one.
		return s.redirect()
	case Settled:
		s.stage = SourceSettled
		return append(s.redirect(), Destroy{})
	case Declined:
		return s.callOff()
	case Discarded:
		if s.routed {
			// The destination's sequence is used up. No destination writes an abort
			// once it has committed, so Claim finds the move open, and skips it too.
			s.label.Sequence += recoveryStep
		}
		return s.takeBack()
	case Unknown:
		s.vanished = true
	}
	return nil
}

func (s *Source) saw(r Record) []Action {
	s.record = r
	deleted := !r.Exists && r.Incarnation == s.label.Incarnation
	replaced := r.VM.NIC != s.spec.NIC && (!r.stale() || r.VM.Permit.Serial > s.label.Permit.Serial)
	switch {
	case !deleted && r.yieldsTo(s.label.Permit):
		// The record is older than this move, or a former owner of the VM wrote it
		// after a restore. Either way it proves nothing, and consult replaces it.
	case deleted, replaced:
		// An operator has deleted the VM, and may have used its name again.
		s.stage = SourceSettled
		return []Action{Destroy{}}
	case s.label.stateIn(r) == fleet.Aborted:
		// A recovery has raised the sequence above the destination's.
		s.label.Sequence = max(s.label.Sequence, r.VM.Sequence)
		return s.takeBack()
	case s.label.declinedIn(r):
		return s.callOff()
	case r.Exists && r.VM.Sequence > s.label.Sequence && r.VM.Host == s.label.Move.From && r.VM.Move.ID == "":
		// See Reboot. The VM has gone nowhere, so there is nothing to redirect.
		s.stage = Superseded
		return []Action{Destroy{}}
	case r.Exists && r.VM.Sequence > s.label.Sequence:
		// Settled, or moved on since: a later copy has run.
		s.stage = SourceSettled
		return []Action{Redirect{r.VM.Host, r.VM.Sequence}, Destroy{}}
	}
	return nil
}

func (s *Source) awaitingReady(e Event) []Action {
	switch heard, _ := e.(Heard); {
	case heard.Word == Ready:
		s.stage = SourceCopying
	case heard.Word == Discarded, heard.Word == Unknown:
		s.stage = SourceAborted
	case e == Overdue{}:
		return []Action{Tell{CalledOff}}
	}
	return nil
}

// callOff resumes the VM, and leaves the move open for another pause.
func (s *Source) callOff() []Action {
	s.stage = SourceCalledOff
	return []Action{Resume{s.label}, Tell{CalledOff}}
}

// takeBack resumes the VM, and ends the move.
func (s *Source) takeBack() []Action {
	s.stage = SourceAborted
	return []Action{Resume{s.label}}
}

func (s *Source) redirect() []Action {
	if s.redirected {
		return nil
	}
	s.redirected = true
	s.routed = true
	return []Action{Redirect{s.label.Move.To, s.label.Sequence + 1}}
}

// consult reads the ledger. If a restore has lost the move, it puts that back as
// it was, and still stale, so that an operator can find this copy and a running
// one can overrule it.
func (s *Source) consult() Action {
	if r := s.record; r.Incarnation != "" && r.yieldsTo(s.label.Permit) {
		vm := rebuilt(s.spec.WithNewerSettings(r.VM.Spec), s.label.Permit)
		vm.Sequence, vm.Incarnation = s.label.Sequence, s.label.Incarnation
		return Swap{r, vm}
	}
	return Read{}
}

// Recover is an operator's order to run this copy although the other may have
// run. fenced is their word that no other host can be running the VM.
func (s *Source) Recover(fenced bool) ([]Action, error) {
	to := s.label.Move.To
	switch {
	case s.stage != SourceReleased || s.label.stateIn(s.record) != fleet.Open:
		return nil, errors.New("the VM's source has not heard from the store; try again once it has")
	case !fenced && s.record.stale():
		return nil, fmt.Errorf("the store was restored during its move, so it may have run on %s and moved on; once every host has reported or is powered off, pass --fenced", to)
	case !fenced && !s.vanished:
		return nil, fmt.Errorf("the VM may be running on %s; reboot that host, or power it off and pass --fenced", to)
	case s.record.stale():
		highest := max(s.record.VM.Sequence, s.label.Sequence)
		return []Action{Swap{s.record, reclaimed(s.record.VM, s.label.Move.From, s.record.Incarnation, highest)}}, nil
	}
	return []Action{Swap{s.record, recovered(s.record.VM)}}, nil
}
