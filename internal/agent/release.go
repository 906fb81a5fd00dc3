package agent

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

const (
	// A source that has let go asks again after firstRetry, and then a little
	// less often each time, down to lastRetry.
	firstRetry = 2 * time.Millisecond
	lastRetry  = 250 * time.Millisecond

	// grace is how long the source's TAP is swept for stragglers. They have been
	// seen 44µs after the redirect.
	grace = 10 * time.Millisecond
)

// A releaser is the shell around handover.Source.
type releaser struct {
	*outgoing
	source handover.Source
	inbox  inbox
	last   stream.Message // what goes with Prepare
	answer stream.Message // the destination's latest
	check  check

	paused     time.Time
	heard      time.Time // from the destination, or when waiting began
	redirected time.Time
	doubted    time.Time // when the VM came to be in doubt
}

// carryOn finishes the handover of a copy that an earlier agent had released.
func (o *outgoing) carryOn(l label) {
	defer o.set(func(s *state) { s.moving = nil })
	o.report.Digest = l.Digest
	o.link = o.call(stream.Ask)
	o.release(handover.AdoptSource(o.spec, l.Label), stream.Message{}, time.Time{})
	o.link.Close()
}

// release runs the source's side of the handover, of a VM that was paused at the
// given time, and ends the move.
func (o *outgoing) release(source handover.Source, last stream.Message, paused time.Time) {
	r := &releaser{outgoing: o, source: source, inbox: newInbox(), last: last, paused: paused, heard: time.Now()}
	defer close(r.inbox.closed)
	r.check = o.newCheck()
	if source.Stage() == handover.Waiting {
		go r.check.soon()
	}

	err := r.step(handover.Sent{})
	if err == nil {
		o.gauge.enter(agentv1.Progress_STAGE_HANDED)
		err = r.wait()
	}
	r.check.callOff()
	switch stage := r.source.Stage(); {
	case o.ctx.Err() != nil:
	case err != nil:
		o.abandon(err)
		o.end(trace.Lost, err)
	case stage == handover.TakenBack:
		o.abortInLedger()
		o.end(trace.Aborted, r.takenBack())
	case stage == handover.Gone:
		o.end(trace.Moved, nil) // unless retire has
	}
}

// wait feeds the source its events until it knows where the VM is.
func (r *releaser) wait() (err error) {
	overdue := time.NewTimer(time.Until(r.paused.Add(precopy.Overdue(r.spec.Policy))))
	defer overdue.Stop()
	var hungUp *stream.Link
	for retry := firstRetry; err == nil && r.source.Stage() <= handover.Waiting; {
		in := r.link.In
		if r.link == hungUp {
			in = nil
		}
		select {
		case m, ok := <-in:
			if ok {
				err = r.hear(m)
			} else if hungUp = r.link; retry == firstRetry {
				overdue.Reset(0)
			}
		case e := <-r.inbox.events:
			err = r.step(e)
		case <-overdue.C:
			overdue.Reset(retry)
			retry = min(retry*5/4, lastRetry)
			err = r.step(handover.Overdue{})
			r.doubt()
		case ruling := <-r.rulings:
			err = r.obey(ruling)
		case <-r.ctx.Done():
			err = r.ctx.Err()
		}
	}
	return err
}

func (r *releaser) hear(m stream.Message) error {
	r.heard, r.answer = time.Now(), m
	switch pause := &r.report.Pause; {
	case m.Word == handover.Owned && !r.paused.IsZero():
		pause.Commit = time.Since(r.paused) - pause.Stop - pause.Pages
	case m.Word == handover.Resumed:
		r.runsAgain()
	}
	return r.step(handover.Heard{Word: m.Word})
}

func (r *releaser) runsAgain() {
	if r.report.Pause.Total == 0 && !r.paused.IsZero() {
		r.report.Pause.Total = time.Since(r.paused)
	}
}

func (r *releaser) step(e handover.Event) error { return r.do(r.source.Step(e)) }

func (r *releaser) do(actions []handover.Action) (err error) {
	for _, action := range actions {
		switch action := action.(type) {
		case handover.LetGo:
			err = r.letGo(label{action.Label, r.last.Digest})
		case handover.Tell:
			r.tell(action.Word)
		case handover.Redirect:
			r.redirect(action)
		case handover.Destroy:
			err = r.retire()
		case handover.Resume:
			r.check.callOff()
			err = r.act(action, r.inbox)
			r.report.Sequence = 0 // its own, after all
			r.runsAgain()
		default:
			err = r.act(action, r.inbox)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *releaser) letGo(l label) error {
	err := r.vm.Release(l.bytes())
	if err != nil && !errors.Is(err, keeper.ErrNotPaused) {
		return err
	}
	if err == nil {
		r.set(func(s *state) { s.gate, s.label = fleet.Released, l })
		go r.check.soon()
	}
	return r.step(handover.Released{InTime: err == nil})
}

func (r *releaser) tell(word handover.Word) {
	m := stream.Message{Word: word}
	if word == handover.Prepare {
		m, m.Word = r.last, word
	} else if r.link.Broken().Err() != nil {
		r.link = r.call(stream.Ask)
	}
	r.link.Send(m)
}

// redirect only logs its failures: the VM's other copy runs either way, and the
// reflectors will bring the same route.
func (r *releaser) redirect(to handover.Redirect) {
	r.redirected, r.report.Sequence = time.Now(), to.Sequence
	host, err := r.to, error(nil)
	if host.Name != to.Host {
		host, err = r.findHost(r.ctx, to.Host)
	}
	if err == nil {
		err = r.endpoint.Learn(location.At(r.spec.NIC, host.Addr, to.Sequence))
	}
	if err = errors.Join(err, r.port.Redirect()); err != nil {
		r.log.Error("cannot redirect the VM's packets", "to", to.Host, "error", err)
	}
}

// retire deletes the copy, once it has been checked.
func (r *releaser) retire() error {
	frozen, mismatch := r.check.result()
	r.report.Frozen = frozen
	r.end(trace.Moved, mismatch)
	time.Sleep(time.Until(r.redirected.Add(grace)))
	return r.destroy()
}

func (r *releaser) takenBack() error {
	if r.answer.Reason != "" {
		return fmt.Errorf("%s gave it up: %s", r.move.To, r.answer.Reason)
	}
	return fmt.Errorf("%s did not take it over within %v, so it was taken back", r.move.To, precopy.Watchdog(r.spec.Policy))
}
