package recorder

import (
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// A listener hears the agents of every machine.
type listener struct {
	recorder *Recorder
	atPhase  func(trace.Event)
}

func (l listener) AtPhase(e trace.Event) { l.atPhase(e) }

// Passed tells the machines that have not heard, and remembers the events.
func (l listener) Passed(part int, events []trace.Event) {
	r := l.recorder
	for other, m := range r.bed.Machines {
		if other != part {
			m.Notify(events)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastEvent = time.Now()
	for _, e := range events {
		if e.Phase == trace.Checked {
			r.checked[e.Move.ID] = true
		} else if e.At.After(r.events[e.VM].At) {
			r.events[e.VM] = e
		}
	}
}

// LastEventOf is the latest phase that any move of the VM has passed.
func (r *Recorder) LastEventOf(vm string) trace.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.events[vm]
}

// LastEventTime is when any agent last reported anything.
func (r *Recorder) LastEventTime() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastEvent
}

// IsChecked reports whether a move's source has hashed the whole of its memory.
func (r *Recorder) IsChecked(move string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checked[move]
}

// HandedOver reports whether an event shows that ownership of its VM has passed to
// the move's destination.
func HandedOver(e trace.Event) bool {
	if e.Phase == trace.Ended {
		return e.Report.Outcome == trace.Moved || e.Report.Outcome == trace.InDoubt
	}
	return e.Phase == trace.Committed || e.Phase == trace.Resumed || e.Phase == trace.Advertised
}
