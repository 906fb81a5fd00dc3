package jobs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/jobs/turns"
	"github.com/tallowmere/ferry/internal/controller/routefeed"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A start is what makes a source begin a move.
type start struct {
	grant  control.Grant
	permit fleet.Permit
}

// request must be made just before it is sent, since a grant's times count from then. Without
// a start, it asks the source to report on a move that it has begun, and can start nothing.
func (f *follower) request(s *start) *agentv1.SendRequest {
	request := &agentv1.SendRequest{Vm: f.vm, Move: f.attempt.ID}
	if s != nil {
		s.grant.Turn = &control.Window{} // none yet
		request.To = f.attempt.To
		request.Permit = agentv1.PermitOf(s.permit)
		request.Grant = agentv1.GrantOf(s.grant, time.Now())
	}
	return request
}

// A follower stays in touch with the source of one attempt. One goroutine receives the
// source's reports, and another sends it instructions.
type follower struct {
	runner *Runner
	vm     string
	ticket *turns.Ticket

	// Apart from attempt.Move, which never changes, these need the runner's lock.
	task    *job.Task
	attempt *attempt.Attempt

	arrival routefeed.Arrival // sendInstructions's

	instruct chan struct{}      // wakes sendInstructions
	stop     context.CancelFunc // ends both goroutines
}

// receiveReports listens to the source until that has said how the move ended. Whenever
// contact is lost, it attaches to the move again.
func (f *follower) receiveReports(ctx context.Context, first *start) {
	var notice events.Announcement
	f.runner.with(func(*job.State, time.Time) { notice = f.notice() })
	// A move that was found open may have had its outcome. It gets another notice only if it goes on.
	if (first != nil || f.runner.events.Owes(notice)) && f.runner.events.Announce(ctx, notice) != nil {
		return
	}
	for first != nil && f.runner.checkpoints.NotePermit(ctx, f.vm, first.permit) != nil {
		if !wait.For(ctx, tick) {
			return
		}
	}
	for {
		heard := false
		report, err := f.listenUnlessCancelled(ctx, first, func(message *agentv1.Progress) {
			f.recordProgress(message)
			if !heard {
				wait.Wake(f.instruct) // the source lacks a turn, or may have another leader's share
			}
			heard = true
		})
		if connect.CodeOf(err) == connect.CodeNotFound {
			err = attempt.ErrUnknownMove
		}
		inDoubt := report != nil && report.Outcome == trace.InDoubt
		if !inDoubt {
			f.runner.pacer.loseContact(f.ticket)
		}
		f.runner.update(func(s *job.State, _ time.Time) { s.LoseContact(f.task, f.attempt, report, err) })

		// The outcome is judged against the ledger, so the inventory must show all that the source wrote.
		for f.runner.fleet.Sync(ctx) != nil {
			if !wait.For(ctx, tick) {
				return
			}
		}
		if inDoubt {
			f.runner.events.NoteDoubt(f.vm, f.attempt.ID, *report)
		}
		f.runner.update(func(s *job.State, _ time.Time) {
			f.attempt.RecordEnd(report, err)
			s.Touch(f.vm)
		})
		if inDoubt {
			f.leavePaused(ctx)
		}
		if report != nil || !wait.For(ctx, tick) {
			return
		}
		// A source that has restarted must not start the move again under the same id.
		first = nil
	}
}

// listenUnlessCancelled begins no move that was cancelled while its notice and its permit were stored.
func (f *follower) listenUnlessCancelled(ctx context.Context, first *start, progress func(*agentv1.Progress)) (*trace.Report, error) {
	var cancelReason string
	f.runner.with(func(*job.State, time.Time) { cancelReason = f.attempt.CancelReason() })
	if first != nil && cancelReason != "" {
		return &trace.Report{Outcome: trace.Aborted, Reason: cancelReason}, nil
	}
	return listen(ctx, f.runner.fleet, f.attempt.From, f.request(first), progress)
}

// leavePaused is for a move that has been reported in doubt. Its ticket holds up the VM's group until
// the source's status does.
func (f *follower) leavePaused(ctx context.Context) {
	f.runner.fleet.Ask(ctx, f.attempt.From)
	f.runner.turn(false)
	f.runner.pacer.loseContact(f.ticket)
}

// notice says what the move's present job may do to the VM. It needs the runner's lock.
func (f *follower) notice() events.Announcement {
	j := f.task.Parent
	record, _ := f.runner.fleet.VM(f.vm)
	return events.Announcement{Move: f.attempt.Move, VM: f.task.VM, Record: record, Author: j.User, Job: j.ID(), Ahead: j.Ahead, PermitSerial: f.attempt.PermitSerial}
}

func (f *follower) recordProgress(message *agentv1.Progress) {
	f.runner.with(func(s *job.State, now time.Time) {
		f.runner.pacer.report(f.ticket, f.task.VM, message.Stage.Control())
		s.RecordProgress(f.task, f.attempt, progressOf(message), now)
		f.runner.wakeLoop()
	})
}

// listen makes one call of Send, and returns the source's final report or why none came.
func listen(ctx context.Context, hosts *inventory.Inventory, source string, request *agentv1.SendRequest, progress func(*agentv1.Progress)) (*trace.Report, error) {
	agent, err := hosts.Agent(source)
	if err != nil {
		return nil, err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	timeout := time.AfterFunc(sourceTimeout, hangUp)
	defer timeout.Stop()

	stream, err := agent.Send(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	attaching := request.To == ""
	for stream.Receive() {
		message := stream.Msg()
		timeout.Reset(sourceTimeout)
		if message.Stage.Control() == control.Prepared {
			timeout.Reset(preparedSourceTimeout)
		}
		if message.Stage.Control() == control.Ended {
			report := &trace.Report{}
			if err := json.Unmarshal(message.Report, report); err != nil {
				return nil, fmt.Errorf("read the source's report: %w", err)
			}
			return report, nil
		}
		progress(message)
	}
	var refusal *connect.Error
	err = stream.Err()
	if !attaching && connect.IsWireError(err) && errors.As(err, &refusal) {
		return &trace.Report{Outcome: trace.Refused, Reason: refusal.Message()}, nil
	}
	return nil, cmp.Or(err, errors.New("the source closed the connection without a report"))
}

func progressOf(p *agentv1.Progress) attempt.Progress {
	return attempt.Progress{
		Stage: p.Stage.Control(), Round: p.Round, Sent: fleet.Bytes(p.Sent), Left: fleet.Bytes(p.Left), Rate: fleet.Rate(p.Rate),
		SentAhead: fleet.Bytes(p.SentAhead), Bursting: p.Bursting,
	}
}

// sendInstructions tells the source its share, or to abort, one call at a time. It repeats
// itself now and then, since a late call, or one from a deposed leader, may have said otherwise.
func (f *follower) sendInstructions(ctx context.Context) {
	for {
		select {
		case <-f.instruct:
		case <-time.After(repeatInstructionsInterval):
		case <-ctx.Done():
			return
		}
		f.feedDestination(ctx)
		var (
			grant        control.Grant
			notice       events.Announcement
			cancelReason string
			postponed    bool
			ended        bool
			goesOn       bool
		)
		f.runner.with(func(*job.State, time.Time) {
			grant = f.task.Grant()
			notice = f.notice()
			cancelReason = f.attempt.CancelReason()
			postponed = f.attempt.Postponed
			ended = f.task.Attempt != f.attempt || f.attempt.HasReport()
			goesOn = f.attempt.IsReporting()
		})
		switch {
		case ended:
		case cancelReason == "" && !goesOn && !f.runner.events.Announced(notice): // it may have had its outcome
		case cancelReason == "" && !f.runner.events.Announced(notice): // as when a drain has taken the move over
			if f.runner.events.Announce(ctx, notice) == nil {
				wait.Wake(f.instruct) // the grant may have changed meanwhile
			}
		case f.send(ctx, grant, cancelReason, postponed) != nil && wait.For(ctx, tick):
			wait.Wake(f.instruct)
		}
	}
}

// feedDestination comes before each grant, so that a VM is paused only for a host that knows its tenant.
// If the host cannot be told, the VM goes elsewhere.
func (f *follower) feedDestination(ctx context.Context) {
	var vm fleet.Spec
	var mayPause bool
	f.runner.with(func(*job.State, time.Time) {
		vm = f.task.VM
		mayPause = !f.task.Parent.Ahead && !f.attempt.HasReport() && f.attempt.Progress.Stage < control.Paused && f.attempt.CancelReason() == ""
	})
	if !mayPause {
		return
	}
	if err := f.arrival.Feed(ctx, f.runner.fleet, vm); err != nil {
		f.runner.update(func(*job.State, time.Time) { f.attempt.Cancel(err.Error()) })
	}
}

func (f *follower) send(ctx context.Context, grant control.Grant, cancelReason string, postponed bool) error {
	agent, err := f.runner.fleet.Agent(f.attempt.From)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	if cancelReason != "" {
		_, err = agent.Cancel(ctx, connect.NewRequest(&agentv1.CancelRequest{Vm: f.vm, Move: f.attempt.ID, Reason: cancelReason, Postpone: postponed || time.Now().After(grant.Deadline)}))
	} else {
		grant.Turn = f.runner.pacer.turnOf(f.ticket)
		_, err = agent.Grant(ctx, connect.NewRequest(&agentv1.GrantRequest{Vm: f.vm, Move: f.attempt.ID, Grant: agentv1.GrantOf(grant, time.Now())}))
	}
	return err
}
