package handover

import "github.com/tallowmere/ferry/internal/fleet"

// A Destination is the side of a move that takes the VM, until its copy runs
// or is destroyed. [Answer] speaks for it after that.
//
// It resumes the VM only once it has heard that the source has let go, in a pause
// that it has not declined. Until it has committed it may always decline the pause
// or destroy its copy, because the source keeps its own.
type Destination struct {
	label  Label
	record Record // the last one seen
	stage  DestinationStage

	// unanswered is set from saying Transferred until the source is known to have
	// resumed the VM. A source that has let go meanwhile is waiting for the outcome.
	unanswered bool
}

// A DestinationStage is where a Destination stands.
type DestinationStage int

const (
	DestinationCopying     DestinationStage = iota
	DestinationPaused                       // the last pages are on their way
	DestinationTransferred                  // it has said Transferred, so the source may have let go
	DestinationReopening                    // the pause came to nothing, and the copy is being readied for more pages
	DestinationAdopted                      // the agent has restarted
	DestinationDiscarding                   // the copy will never run, and the ledger is being told so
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
	return Destination{label: label, stage: DestinationAdopted, unanswered: true}
}

// Label is the label of the staged copy.
func (d Destination) Label() Label { return d.label }

// Pause is the number of the latest pause that the destination has heard of.
func (d Destination) Pause() int { return d.label.Pause }

// Stage says where the destination stands.
func (d Destination) Stage() DestinationStage { return d.stage }

// Step takes one event, and returns what to do about it.
func (d *Destination) Step(e Event) []Action {
	switch {
	case e == CommitResult{Taken: false}:
		d.label.Committed = d.label.Committed || d.stage == DestinationResumed
		return d.discard() // the copy has never run, so the source may have the VM back
	case d.stage == DestinationResumed || d.stage == DestinationAborted:
		return nil
	case d.stage == DestinationDiscarding:
		return d.discarding(e)
	case e == Failed{}:
		return d.discard()
	case e == CommitResult{Taken: true}:
		return d.arrive()
	case d.stage == DestinationAdopted:
		return d.adopted(e)
	}
	switch e := e.(type) {
	case Heard:
		return d.heard(e)
	case Checked:
		if d.stage == DestinationPaused {
			d.stage = DestinationTransferred
			d.unanswered = true
			return []Action{Tell{Transferred}}
		}
	case Reopened:
		d.stage = DestinationCopying
		return []Action{Tell{Ready}}
	case Saw:
		if e.Record != d.record { // or a store that denies the swap would be asked without a rest
			d.record = e.Record
			return d.recordDeclined()
		}
	case Overdue:
		if d.inPause() {
			return d.decline()
		}
		return d.recordDeclined()
	}
	return nil
}

func (d *Destination) inPause() bool {
	return d.stage == DestinationPaused || d.stage == DestinationTransferred
}

func (d *Destination) heard(h Heard) []Action {
	isNext := h.Pause > d.label.Pause && d.stage == DestinationCopying
	if h.Pause != d.label.Pause && !isNext {
		return nil
	}
	if isNext || h.Word == CalledOff {
		d.label.Pause, d.unanswered = h.Pause, false
	}
	switch {
	case h.Word == Paused && isNext:
		d.stage = DestinationPaused
		return []Action{Check{}}
	case h.Word == Released && d.stage == DestinationTransferred:
		return d.commit()
	case h.Word == Released && !d.inPause():
		return []Action{Tell{Declined}}
	case h.Word == CalledOff && d.inPause():
		return d.decline()
	case h.Word == CalledOff && d.stage == DestinationCopying:
		return []Action{Tell{Ready}}
	}
	return nil
}

// decline gives one pause up for good, and keeps the copy for the next.
func (d *Destination) decline() []Action {
	d.stage = DestinationReopening
	return append(append([]Action{Tell{Declined}}, d.recordDeclined()...), Reopen{})
}

// recordDeclined tells a source that may have let go through the ledger too, in case
// it is the link between them that has failed.
func (d *Destination) recordDeclined() []Action {
	isOpen := d.label.stateIn(d.record) == fleet.Open
	if !d.unanswered || d.inPause() || !isOpen || d.record.VM.Move.Declined >= d.label.Pause {
		return nil
	}
	return []Action{Swap{d.record, declined(d.record.VM, d.label.Pause)}}
}

// adopted decides for a copy that an earlier agent staged. Unless that agent committed
// it, the copy never runs, since nothing tells which pauses were declined. A commit is not
// made again: that would destroy a slow copy, which by now may be the VM's only one.
func (d *Destination) adopted(e Event) []Action {
	switch e := e.(type) {
	case Overdue:
		return []Action{Read{}}
	case Heard:
		if !d.label.Committed {
			return d.discard()
		}
		if e.Word == Released {
			return d.arrive()
		}
	case Saw:
		// A commit is reason enough to resume; looking at the ledger too guards against
		// an operator who has recovered the VM meanwhile.
		r := e.Record
		overruled := d.label.stateIn(r) == fleet.Aborted || r.VM.Sequence >= d.label.Sequence
		if d.label.Committed && (!overruled || r.yieldsTo(d.label.Permit)) {
			return d.arrive()
		}
		d.record = r
		return d.discard()
	}
	return nil
}

func (d *Destination) commit() []Action {
	committed := d.label
	committed.Committed = true
	return []Action{Commit{committed}}
}

// arrive tells the source before it resumes: the waiting packets travel while
// the VM wakes.
func (d *Destination) arrive() []Action {
	d.stage = DestinationResumed
	running := d.label
	running.Committed = false
	return []Action{Tell{Committed}, Resume{running}, Tell{Resumed}, Advertise{running.Sequence}}
}

// discard gives the copy up for good. The source resumes on the word, so a committed copy,
// which the next agent would resume, must be destroyed first. Any other never runs.
func (d *Destination) discard() []Action {
	if d.label.Committed || !d.unanswered {
		d.stage = DestinationAborted
		return []Action{Destroy{}, Tell{Discarded}}
	}
	d.stage = DestinationDiscarding
	return append([]Action{Tell{Discarded}}, d.recordAborted()...)
}

// discarding lasts until the ledger shows that the move has ended, because a source that has let
// go may have no other way to learn of it. The copy stays until then: its label is what tells the
// next agent that this is still to be done.
func (d *Destination) discarding(e Event) []Action {
	switch e := e.(type) {
	case Heard:
		return []Action{Tell{Discarded}}
	case Overdue:
		return d.recordAborted()
	case Saw:
		if e.Record != d.record { // or a store that denies the swap would be asked without a rest
			d.record = e.Record
			return d.recordAborted()
		}
	}
	return nil
}

func (d *Destination) recordAborted() []Action {
	switch {
	case d.record == Record{}: // the copy was adopted
		return []Action{Read{}}
	case d.label.stateIn(d.record) == fleet.Open:
		return []Action{Swap{d.record, aborted(d.record.VM)}}
	}
	d.stage = DestinationAborted
	return []Action{Destroy{}}
}

// Answer is what a host says about a move for which it has no staged copy.
// ran is whether it holds a copy which that move brought, and discarded whether
// it remembers discarding one.
func Answer(ran, discarded bool) Word {
	switch {
	case ran:
		return Resumed
	case discarded:
		return Discarded
	}
	return Unknown
}
