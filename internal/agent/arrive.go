package agent

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// An arrival is one move, on its destination: the shell around
// handover.Destination. Its resident's goroutine runs it.
type arrival struct {
	*resident
	move        fleet.Move
	destination handover.Destination
	pages       *pages.Receiver // nil if the copy was adopted
	inbox       inbox
	words       chan word

	link    *stream.Link          // on which the source last spoke
	last    stream.Message        // that came with Prepare
	trouble atomic.Pointer[error] // the first thing that went wrong
}

type word struct {
	stream.Message
	link *stream.Link
}

func (r *resident) newArrival(d handover.Destination) *arrival {
	return &arrival{resident: r, move: d.Label().Move, destination: d, inbox: newInbox(), words: make(chan word)}
}

// run feeds the destination its events until the copy runs or is destroyed.
func (a *arrival) run() {
	defer close(a.inbox.closed)
	overdue := time.NewTimer(fleet.Forever)
	defer overdue.Stop()
	if a.destination.Stage() == handover.Adopted {
		overdue.Reset(0)
	}

	var err error
	for err == nil && a.state().gate == fleet.Staged {
		select {
		case w := <-a.words:
			a.link = w.link
			if w.Word == handover.Prepare {
				a.last = w.Message
				overdue.Reset(w.Within)
			}
			err = a.step(handover.Heard{Word: w.Word})
		case e := <-a.inbox.events:
			err = a.step(e)
		case <-overdue.C:
			overdue.Reset(retryEvery)
			a.note(errors.New("the source did not let go in time"))
			err = a.step(handover.Overdue{})
		case <-a.vm.Gone():
			a.note(fmt.Errorf("its copy died: %s", a.vm.CauseOfDeath()))
			err = a.step(handover.Checked{Whole: false})
		case <-a.ctx.Done():
			return
		}
	}
	if err != nil {
		a.abandon(err)
	}
}

func (a *arrival) step(e handover.Event) error {
	for _, action := range a.destination.Step(e) {
		if err := a.do(action); err != nil {
			return err
		}
	}
	return nil
}

func (a *arrival) do(action handover.Action) error {
	switch action := action.(type) {
	case handover.Check:
		go a.check(a.last)
		return nil
	case handover.Tell:
		a.tell(action.Word)
		if action.Word == handover.Resumed {
			a.passed(a.move, trace.Event{Phase: trace.Resumed})
		}
		return nil
	}
	if err := a.act(action, a.inbox); err != nil {
		return err
	}
	switch action.(type) {
	case handover.Commit:
		a.passed(a.move, trace.Event{Phase: trace.Committed})
	case handover.Advertise:
		a.passed(a.move, trace.Event{Phase: trace.Advertised})
	case handover.Destroy:
		a.discarded.keep(a.move.ID, true)
	}
	return nil
}

// check waits for the last pages, and readies the copy to run.
func (a *arrival) check(last stream.Message) {
	digest, err := a.pages.Seal(last.Passes)
	if err == nil && digest != last.Digest {
		err = fmt.Errorf("the pages that landed have digest %x, and those sent %x", digest, last.Digest)
		a.log.Error("a copy is not identical", "move", a.move.ID, "error", err)
	}
	if err == nil && len(last.Devices) > 0 {
		err = a.vm.LoadDevices(last.Devices)
	}
	if err == nil {
		a.passed(a.move, trace.Event{Phase: trace.Transferred, Digest: digest})
	}
	a.note(err)
	a.inbox.post(handover.Checked{Whole: err == nil})
}

func (a *arrival) tell(w handover.Word) {
	m := stream.Message{Word: w}
	if trouble := a.trouble.Load(); w == handover.Destroyed && trouble != nil {
		m.Reason = (*trouble).Error()
	}
	if a.link != nil {
		a.link.Send(m)
	}
}

func (a *arrival) note(trouble error) {
	if trouble != nil {
		a.trouble.CompareAndSwap(nil, &trouble)
	}
}

// The methods below are called by the goroutines of the source's connections.

// hear passes on what the source says, and reports false if the copy is no
// longer staged.
func (a *arrival) hear(m stream.Message, link *stream.Link) bool {
	select {
	case a.words <- word{m, link}:
		return true
	case <-a.inbox.closed:
		return false
	}
}

// carry stores the pages of one lane.
func (a *arrival) carry(lane *stream.Conn) {
	if a.pages == nil {
		return
	}
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	go func() {
		select {
		case <-a.inbox.closed:
		case <-ctx.Done():
		}
		lane.Close()
	}()
	if err := a.pages.Serve(lane); !errors.As(err, new(*pages.PeerError)) && a.state().gate == fleet.Staged {
		a.log.Error("cannot store the VM's pages", "move", a.move.ID, "error", err)
	}
}

// hangUp notes that the source's first link has ended.
func (a *arrival) hangUp() {
	a.pages.Fail(errors.New("the source went away"))
	a.inbox.post(handover.Overdue{})
}
