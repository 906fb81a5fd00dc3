package handover

import (
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Source is the side of a move that gives the VM up, from its pause on.
//
// Once it has let go it resumes the VM only on proof that the other copy will
// never run: the ledger says aborted, or the destination says Destroyed. Silence
// proves nothing, however long.
type Source struct {
	spec   fleet.Spec
	label  Label
	record Record // the last one seen
	stage  SourceStage

	committed  bool // the ledger or the destination has said so
	redirected bool
	vanished   bool // the destination has said Unknown
}

// A SourceStage is where a Source stands.
type SourceStage int

const (
	Pausing   SourceStage = iota
	Waiting               // it has let go
	CalledOff             // the watchdog resumed the VM first; the move is still open
	TakenBack             // the VM runs here again, and the move is over
	Gone                  // the VM has settled elsewhere
)

// NewSource begins the handover of a paused VM whose move is open in the record.
func NewSource(opened Record) Source {
	return Source{spec: opened.VM.Spec, label: labelOf(opened), record: opened}
}

// AdoptSource carries on the handover of a released copy after a restart.
func AdoptSource(spec fleet.Spec, label Label) Source {
	return Source{spec: spec, label: label, stage: Waiting}
}

// Stage says where the source stands.
func (s Source) Stage() SourceStage { return s.stage }

// Undecidable reports whether the ledger is known to be no help: only the
// destination, or else an operator, can say where the VM is.
func (s Source) Undecidable() bool {
	return s.stage == Waiting && s.record.Incarnation != "" && !s.label.openIn(s.record)
}

// Vanished reports whether the destination has come back without its copy.
func (s Source) Vanished() bool { return s.vanished }

// Step takes one event, and returns what to do about it.
func (s *Source) Step(e Event) []Action {
	switch s.stage {
	case Pausing:
		return s.pausing(e)
	case Waiting:
		return s.waiting(e)
	}
	return nil
}

func (s *Source) pausing(e Event) []Action {
	switch e := e.(type) {
	case Sent:
		return []Action{LetGo{s.label}}
	case LetGone:
		if !e.Won {
			s.stage = CalledOff
			return nil
		}
		// The point of no return. The gate is shut before the word leaves, so
		// whatever happens to this agent, both copies cannot run.
		s.stage = Waiting
		return []Action{Tell{Release}}
	}
	return nil
}

func (s *Source) waiting(e Event) []Action {
	switch e := e.(type) {
	case Heard:
		return s.heard(e.Word)
	case Saw:
		return s.saw(e.Record)
	case Overdue:
		if s.committed {
			return []Action{Tell{Yours}, s.consult()}
		}
		// Two ways out at once, so that neither a dead destination nor a store
		// without a leader holds the VM.
		return []Action{Tell{Recall}, s.consult()}
	}
	return nil
}

func (s *Source) heard(w Word) []Action {
	switch w {
	case Owned, Resumed:
		s.committed = true
		return s.redirect()
	case Settled:
		s.stage = Gone
		return append(s.redirect(), Destroy{})
	case Destroyed:
		// Its commit may yet land. Claim then takes the VM back above it.
		return s.takeBack()
	case Unknown:
		s.vanished = true
		return []Action{s.consult()}
	}
	return nil
}

func (s *Source) saw(r Record) []Action {
	news := r != s.record
	s.record = r
	switch state := s.label.stateIn(r); {
	case state == fleet.Aborted:
		// A recovery has raised the sequence above the destination's.
		s.label.Sequence = max(s.label.Sequence, r.VM.Sequence)
		return s.takeBack()
	case state == fleet.Committed:
		// Not yet a reason to redirect: a Recall may be about to win, and the
		// waiting packets would go to a copy that is destroyed. Nor to delete:
		// this copy may be the only one.
		s.committed = true
	case r.Exists && r.VM.Sequence > s.label.Sequence:
		// Settled, or moved on since: a later copy has run.
		s.stage = Gone
		return []Action{Redirect{r.VM.Host, r.VM.Sequence}, Destroy{}}
	case news:
		return []Action{s.consult()}
	}
	return nil
}

func (s *Source) takeBack() []Action {
	s.stage = TakenBack
	return []Action{Resume{s.label}}
}

func (s *Source) redirect() []Action {
	if s.redirected {
		return nil
	}
	s.redirected = true
	return []Action{Redirect{s.label.Move.To, s.label.Sequence + 1}}
}

// consult is what to ask of the ledger next.
func (s *Source) consult() Action {
	switch r := s.record; {
	case s.label.openIn(r): // race the destination's commit
		vm := r.VM
		vm.Move.State = fleet.Aborted
		return Swap{r, vm}
	case r.Incarnation != "" && r.stale() && s.label.stateIn(r) == "":
		// A restore has lost the move. Put it back as it was, and still stale, so
		// that an operator can find this copy and a running one can overrule it.
		return Swap{r, s.asOpened()}
	}
	return Read{}
}

func (s *Source) asOpened() fleet.VM {
	vm := fleet.VM{Spec: s.spec, Host: s.label.Move.From, Sequence: s.label.Sequence, Incarnation: s.label.Incarnation, Move: s.label.Move}
	vm.Move.State = fleet.Open
	return vm
}

// Recover is an operator's order to run this copy although the other may have
// run. fenced is their word that no other host can be running the VM.
func (s *Source) Recover(fenced bool) ([]Action, error) {
	to := s.label.Move.To
	switch {
	case !s.Undecidable() || s.label.stateIn(s.record) == "":
		return nil, errors.New("it is not in doubt: its move can still end by itself once the store answers")
	case !fenced && s.record.stale():
		return nil, fmt.Errorf("the store was restored during its move, so it may have run on %s and moved on; once every host has reported or is powered off, pass --fenced", to)
	case !fenced && !s.vanished:
		return nil, fmt.Errorf("it may be running on %s; reboot that host, or power it off and pass --fenced", to)
	}
	return []Action{Swap{s.record, takeOver(s.record, s.label, s.label.Move.From)}}, nil
}
