package agent

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// An inbox brings the results of slow actions back to a handover's loop.
type inbox struct {
	events chan handover.Event
	closed chan struct{} // when the loop has ended
}

func newInbox() inbox { return inbox{make(chan handover.Event), make(chan struct{})} }

func (in inbox) post(e handover.Event) {
	select {
	case in.events <- e:
	case <-in.closed:
	}
}

// act does the actions that mean the same on both sides of a move. An error
// means that the copy is out of this agent's hands.
func (r *resident) act(action handover.Action, in inbox) error {
	// A call to the store that fails brings no event. Overdue repeats it.
	saw := func(record handover.Record, err error) {
		if err == nil {
			in.post(handover.Saw{Record: record})
		}
	}
	switch action := action.(type) {
	case handover.Swap:
		go func() { saw(r.swap(r.ctx, action.Old, action.New)) }()
	case handover.Read:
		go func() { saw(r.read(r.ctx, r.spec.Name)) }()
	case handover.Commit:
		return r.vm.Relabel(label{Label: action.Label}.bytes())
	case handover.Resume:
		if err := r.port.Deliver(); err != nil {
			r.log.Error("cannot deliver the VM's packets", "error", err)
		}
		l := label{Label: action.Label}
		if err := r.vm.Resume(l.bytes()); err != nil {
			return err
		}
		r.set(func(s *state) { s.gate, s.label, s.claimed, s.inDoubt = fleet.Running, l, false, false })
	case handover.Advertise:
		r.advertise(action.Sequence)
	case handover.Destroy:
		return r.destroy()
	}
	return nil
}

// abandon ends a copy whose keeper has failed in the middle of a handover.
// Nothing is said of it: the other host decides as if this one had lost power.
func (r *resident) abandon(err error) {
	r.log.Error("lost a copy during its handover", "error", err)
	r.body.Destroy()
	r.set(func(s *state) { s.gate, s.inDoubt = "", false })
}
