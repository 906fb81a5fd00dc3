package handover

import "github.com/tallowmere/ferry/internal/fleet"

// A Destination is the side of a move that takes the VM, until its copy runs
// or is destroyed. [Answer] speaks for it after that.
//
// It resumes the VM only on proof of its own commit. Until then it may always
// destroy its copy, whatever the ledger is about to say, because the source
// keeps its own until the move has settled.
type Destination struct {
	label  Label
	record Record // the last one seen
	stage  DestinationStage
}

// A DestinationStage is where a Destination stands.
type DestinationStage int

const (
	Receiving  DestinationStage = iota
	Checking                    // the source has let go
	Committing                  // the copy is whole
	Adopted                     // the agent has restarted, and does not know whether it is
	Arrived                     // the VM runs here
	Discarded
)

// NewDestination begins to receive the move that is open in the record.
func NewDestination(opened Record) Destination {
	label := labelOf(opened)
	label.Sequence++
	return Destination{label: label, record: opened}
}

// AdoptDestination carries on with a staged copy after a restart.
func AdoptDestination(label Label) Destination { return Destination{label: label, stage: Adopted} }

// Label is the label of the staged copy.
func (d Destination) Label() Label { return d.label }

// Stage says where the destination stands.
func (d Destination) Stage() DestinationStage { return d.stage }

// Step takes one event, and returns what to do about it.
func (d *Destination) Step(e Event) []Action {
	if d.stage == Arrived || d.stage == Discarded {
		return nil
	}
	switch e := e.(type) {
	case Heard:
		return d.heard(e.Word)
	case Checked:
		if !e.Whole {
			return d.discard()
		}
		d.stage = Committing
		return d.commit()
	case Saw:
		return d.saw(e.Record)
	case Overdue:
		switch d.stage {
		case Receiving:
			return d.discard()
		case Committing:
			return d.commit()
		case Adopted:
			return []Action{Read{}}
		}
	}
	return nil
}

func (d *Destination) heard(w Word) []Action {
	switch {
	case w == Release && d.stage == Receiving:
		d.stage = Checking
		return []Action{Check{}}
	case w == Recall:
		return d.discard()
	case w == Yours:
		return d.arrive()
	}
	return nil
}

func (d *Destination) saw(r Record) []Action {
	switch {
	case d.label.stateIn(r) == fleet.Committed:
		return d.arrive()
	case d.stage != Committing || !d.label.openIn(r):
		return d.discard()
	case r != d.record: // its policy was changed meanwhile
		d.record = r
		return d.commit()
	}
	return nil
}

func (d *Destination) commit() []Action {
	vm := d.record.VM
	vm.Host, vm.Sequence, vm.Move.State = d.label.Move.To, d.label.Sequence, fleet.Committed
	return []Action{Swap{d.record, vm}}
}

// arrive tells the source first: its waiting packets travel while the VM wakes.
func (d *Destination) arrive() []Action {
	d.stage = Arrived
	return []Action{Tell{Owned}, Resume{d.label}, Tell{Resumed}, Advertise{d.label.Sequence}}
}

// discard destroys first: the source resumes on the word.
func (d *Destination) discard() []Action {
	d.stage = Discarded
	return []Action{Destroy{}, Tell{Destroyed}}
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
