package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// An outgoing is one move, on its source. Its resident's goroutine runs it.
type outgoing struct {
	*resident
	move   fleet.Move
	plan   plan
	to     fleet.Host
	link   *stream.Link
	report trace.Report // complete once the stage is ended

	// copying ends when the move should be given up. That has no effect once the
	// source has let go.
	copying context.Context
	giveUp  context.CancelCauseFunc

	rulings      chan ruling // an operator's, for a released copy
	gauge        gauge
	begun, ended sync.Once
}

// A plan is what the controller asks of a move.
type plan struct {
	deadline time.Time
	path     fleet.Rate
	profile  precopy.Profile
}

// A refusal is a destination's reason not to take the VM.
type refusal struct{ reason string }

func (r refusal) Error() string { return r.reason }

// A destinationError is a failure that another destination might not have.
type destinationError struct{ error }

func (e destinationError) Unwrap() error { return e.error }

// newOutgoing returns the move of that id, which is new unless it was asked for
// twice.
func (r *resident) newOutgoing(move fleet.Move) *outgoing {
	move.State = ""
	o := &outgoing{resident: r, move: move, rulings: make(chan ruling)}
	o.report.Started = time.Now()
	o.copying, o.giveUp = context.WithCancelCause(r.ctx)
	o.gauge.enter(agentv1.Progress_STAGE_STAGING)
	return r.sent.keep(move.ID, o)
}

// begin queues a move for the VM. Its resident sends it when it has no other.
func (r *resident) begin(req *agentv1.SendRequest) *outgoing {
	o := r.newOutgoing(fleet.Move{ID: req.Move, From: r.host.Name, To: req.To})
	o.begun.Do(func() {
		o.plan = plan{time.Now().Add(time.Duration(req.DeadlineNs)), fleet.Rate(req.PathRate), req.Profile.Precopy()}
		o.gauge.grant(req.Share)
		expiry := time.AfterFunc(time.Until(o.plan.deadline), func() { o.giveUp(errors.New("its deadline has passed")) })
		go func() {
			defer expiry.Stop()
			if err := r.order(o.copying, func() error { o.send(); return nil }); err != nil {
				o.end(trace.Aborted, err)
			}
		}()
	})
	return o
}

// send is a whole move, as its source sees it.
func (o *outgoing) send() {
	o.set(func(s *state) { s.moving = o })
	defer o.set(func(s *state) { s.moving = nil })

	err := o.openAndCopy()
	if o.link != nil {
		o.link.Close() // a destination that is still receiving discards its copy
	}
	if err == nil || o.ctx.Err() != nil {
		return
	}

	outcome := trace.Aborted
	select {
	case <-o.vm.Gone():
		outcome, err = trace.Lost, fmt.Errorf("%s died on %s: %s", o.spec.Name, o.host.Name, o.vm.CauseOfDeath())
	default:
		o.abortInLedger()
	}
	if errors.As(err, new(refusal)) {
		outcome = trace.Refused
	}
	o.end(outcome, err)
}

// abortInLedger claims the record of a VM that still runs here, which aborts its
// open move. If the store is away, live keeps trying.
func (o *outgoing) abortInLedger() {
	o.set(func(s *state) { s.claimed = false })
	if o.state().gate == fleet.Running {
		o.claim(o.ctx, 0)
	}
}

// openAndCopy returns nil once the handover has ended the move, either way.
func (o *outgoing) openAndCopy() error {
	opened, err := o.open()
	if err != nil {
		return err
	}
	lanes, err := o.offer()
	if err != nil {
		return o.blame(destinationError{err})
	}
	return o.blame(o.copy(opened, lanes))
}

// open writes the move into the ledger, waiting out an election if need be.
//
// It never claims the record between trying to open it and going ahead. A claim
// aborts an open move, and one that landed late would have the source take back a
// VM that runs on the destination.
func (o *outgoing) open() (handover.Record, error) {
	claimed, err := o.persist(func() (_ handover.Record, err error) {
		if o.to, err = o.findHost(o.copying, o.move.To); err != nil {
			return handover.Record{}, fmt.Errorf("%w: %w", errStore, err)
		}
		return o.claim(o.copying, 0)
	})
	if err != nil {
		return claimed, err
	}
	if claimed.VM.Move.ID == o.move.ID {
		return claimed, errors.New("the move had already ended")
	}
	o.opening = &handover.Swap{Old: claimed, New: handover.Open(claimed, o.move.ID, o.move.To)}
	opened, err := o.persist(func() (handover.Record, error) { return o.look(o.copying) })
	if err == nil && !o.state().label.Opened(opened, o.move.ID) {
		err = errors.New("its record changed while the move was being opened")
	}
	return opened, err
}

// persist repeats a call for as long as the store may only be electing a leader.
func (o *outgoing) persist(call func() (handover.Record, error)) (handover.Record, error) {
	for {
		record, err := call()
		if !errors.Is(err, errStore) || o.copying.Err() != nil {
			return record, o.blame(err)
		}
		time.Sleep(retryEvery)
		if time.Since(o.report.Started) > 2*storeTimeout {
			return record, err
		}
	}
}

// offer has the destination stage a copy, and connects the lanes.
func (o *outgoing) offer() ([]*stream.Conn, error) {
	o.link = o.call(stream.Offer)
	broken := o.link.Broken()
	context.AfterFunc(broken, func() {
		o.giveUp(destinationError{fmt.Errorf("lost %s: %w", o.to.Name, context.Cause(broken))})
	})
	select {
	case m, ok := <-o.link.In:
		if !ok {
			<-o.copying.Done()
			return nil, context.Cause(o.copying)
		}
		if !m.Ready {
			return nil, refusal{m.Reason}
		}
	case <-o.copying.Done():
		return nil, context.Cause(o.copying)
	}

	var lanes []*stream.Conn
	for range pages.Lanes(o.spec.Memory) {
		lane, err := stream.Dial(o.copying, o.id, o.to, stream.Hello{Purpose: stream.Lane, VM: o.spec.Name, Move: o.move.ID})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(o.copying, func() { lane.Close() })
		lanes = append(lanes, lane)
	}
	return lanes, nil
}

// call opens a link to the destination, without waiting for it.
func (o *outgoing) call(purpose stream.Purpose) *stream.Link {
	to := o.to
	return stream.NewLink(o.ctx, func(ctx context.Context) (_ *stream.Conn, err error) {
		if !to.Addr.IsValid() { // the move was adopted
			if to, err = o.findHost(ctx, o.move.To); err != nil {
				return nil, err
			}
		}
		return stream.Dial(ctx, o.id, to, stream.Hello{Purpose: purpose, VM: o.spec.Name, Move: o.move.ID, Lanes: pages.Lanes(o.spec.Memory)})
	})
}

// blame replaces an error that is only a symptom by what caused it.
func (o *outgoing) blame(err error) error {
	switch {
	case err == nil || errors.As(err, new(refusal)):
		return err
	case o.copying.Err() != nil:
		return context.Cause(o.copying)
	case errors.As(err, new(*pages.PeerError)):
		return destinationError{fmt.Errorf("lost %s: %w", o.move.To, err)}
	}
	return err
}

// end reports the move's outcome, once.
func (o *outgoing) end(outcome trace.Outcome, reason error) {
	o.ended.Do(func() {
		o.giveUp(errors.New("the move has ended"))
		report := o.report
		report.Outcome, report.Took = outcome, time.Since(report.Started)
		report.Sequence = max(report.Sequence, o.state().label.Sequence)
		if reason != nil {
			report.Reason = reason.Error()
			report.DestinationFailed = errors.As(reason, new(destinationError))
		}
		o.log.Info("move ended", "move", o.move.ID, "to", o.move.To, "outcome", outcome, "reason", report.Reason, "took", report.Took, "pause", report.Pause.Total)
		o.metrics.ended(report)
		o.passed(o.move, trace.Event{Phase: trace.Ended, Sequence: report.Sequence, Report: &report})
		o.gauge.set(func(g *reading) { g.stage, g.report = agentv1.Progress_STAGE_ENDED, &report })
	})
}
