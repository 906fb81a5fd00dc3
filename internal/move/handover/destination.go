package handover

import "github.com/tallowmere/ferry/internal/fleet"

// A Destination is the side of a move that takes the VM, until its copy runs
// or is destroyed. [Answer] speaks for it after that.
//
// It resumes the VM only once it has heard that the source has let go. Until it
// has committed it may always destroy its copy, because the source keeps its own.
type Destination struct {
	label  Label
	record Record // in which the move is open
	stage  DestinationStage
}

// A DestinationStage is where a Destination stands.
type DestinationStage int

const (
	DestinationCopying     DestinationStage = iota
	DestinationPaused                       // the last pages are on their way
	DestinationTransferred                  // it has said Transferred, so the source may have let go
	DestinationAdopted                      // the agent has restarted
	DestinationResumed                      // the VM runs here
	DestinationAborted
)

// NewDestination begins to receive the move that is open in the record.
func NewDestination(opened Record) Destination {
	label := labelOf(opened)
	label.Sequence++
	return Destination{label: label, record: opened}
}

// AdoptDestination carries on with a staged copy after a restart.
func AdoptDestination(label Label) Destination {
	return Destination{label: label, stage: DestinationAdopted}
}

// Label is the label of the staged copy.
func (d Destination) Label() Label { return d.label }

// Stage says where the destination stands.
func (d Destination) Stage() DestinationStage { return d.stage }

// Step takes one event, and returns what to do about it.
func (d *Destination) Step(e Event) []Action {
	if d.stage == DestinationResumed || d.stage == DestinationAborted {
		return nil
	}
	switch e := e.(type) {
	case Heard:
		return d.heard(e.Word)
	case Checked:
		if !e.Whole {
			return d.discard()
		}
		d.stage = DestinationTransferred
		return []Action{Tell{Transferred}}
	case Saw:
		return d.saw(e.Record)
	case Overdue:
		if d.stage == DestinationAdopted {
			return []Action{Read{}}
		}
		return d.discard()
	}
	return nil
}

func (d *Destination) heard(w Word) []Action {
	switch {
	case w == Paused && d.stage == DestinationCopying:
		d.stage = DestinationPaused
		return []Action{Check{}}
	case w == Released && d.stage >= DestinationTransferred:
		return d.arrive()
	}
	return nil
}

// saw decides for an adopted copy. A commit is reason enough to resume; looking
// at the ledger too guards against an operator who has recovered the VM meanwhile.
func (d *Destination) saw(r Record) []Action {
	overruled := d.label.stateIn(r) == fleet.Aborted || r.VM.Sequence >= d.label.Sequence
	if d.label.Committed && (!overruled || r.yieldsTo(d.label.Permit)) {
		return d.arrive()
	}
	d.record = r
	return d.discard()
}

// arrive tells the source before it resumes: the waiting packets travel while
// the VM wakes.
func (d *Destination) arrive() []Action {
	d.stage = DestinationResumed
	committed, running := d.label, d.label
	committed.Committed, running.Committed = true, false
	return []Action{Commit{committed}, Tell{Committed}, Resume{running}, Tell{Resumed}, Advertise{running.Sequence}}
}

// discard destroys the copy before it says so, since the source resumes on the
// word. A source that may have let go is told through the ledger too, in case it
// is the link between them that has failed.
func (d *Destination) discard() []Action {
	actions := []Action{Destroy{}, Tell{Destroyed}}
	if d.stage >= DestinationTransferred && d.label.stateIn(d.record) == fleet.Open {
		actions = append(actions, Swap{d.record, aborted(d.record.VM)})
	}
	d.stage = DestinationAborted
	return actions
}

// Answer is what a host says about a move for which it has no staged copy.
// ran is whether it holds a copy which that move brought, and destroyed whether
// it remembers discarding one.
func Answer(ran, destroyed bool) Word {
	switch {
	case ran:
		return Resumed
	case destroyed:
		return Destroyed
	}
	return Unknown
}
