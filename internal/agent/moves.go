package agent

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/movestream"
	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

// This file is the part of the API by which a controller drives the host's outbound moves.

func (a *api) Moves(ctx context.Context, stream *connect.BidiStream[agentv1.MovesRequest, agentv1.MovesResponse]) error {
	return movestream.Serve(ctx, stream, a.clock, a)
}

func (a *api) SendMove(ctx context.Context, req *agentv1.SendRequest, sentAfter time.Time, report func(*agentv1.Progress) error) error {
	move, err := a.findOrSend(req, req.Grant.Control(sentAfter, time.Now()))
	if err != nil {
		return err
	}
	tick := time.NewTimer(fleet.Forever)
	defer tick.Stop()
	var shown source.Progress
	for due := true; ; {
		now, changed := move.Progress()
		if due || now.Stage != shown.Stage || now.Bursting != shown.Bursting || now.NearlyCopied() && !shown.NearlyCopied() {
			if err := report(describeProgress(now)); err != nil || now.Report != nil {
				return err
			}
			due = false
			shown = now
			tick.Reset(now.NewsEvery())
		}
		select {
		case <-changed:
		case <-tick.C:
			due = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (a *api) findOrSend(req *agentv1.SendRequest, grant control.Grant) (*source.Outbound, error) {
	if move := a.sender.Find(req.Move); move != nil {
		return move, nil
	}
	vm, err := a.vms.Find(req.Vm)
	switch {
	case err != nil:
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	case req.To == "":
		if vm != nil {
			vm.Recheck() // an earlier agent's opening may have landed after this one's claim
		}
		return nil, a.notHere("move " + req.Move)
	case vm == nil || !vm.Spec().Hypervisor.Abilities().Moves():
		return nil, a.notHere("movable VM " + req.Vm)
	}
	return a.sender.Send(vm, source.Order{ID: req.Move, To: req.To, Permit: req.Permit.Fleet(), Grant: grant}), nil
}

func describeProgress(now source.Progress) *agentv1.Progress {
	p := &agentv1.Progress{
		Stage: agentv1.StageOf(now.Stage), Bursting: now.Bursting, AtDrive: now.AtDrive, AtMemory: now.AtMemory, Round: int32(now.Round),
		Sent: int64(now.Sent), SentAhead: int64(now.Ahead.Sent), Left: int64(now.Left), Rate: float64(now.Rate),
		Filled: int64(now.Filled), LeftOnDisk: int64(now.LeftOnDisk), ReadLatencyNs: int64(min(now.ReadLatency, time.Hour)),
	}
	if now.Report != nil {
		p.Sent, p.Left = int64(now.Report.Sent), 0
		report := *now.Report
		report.Reason = report.Reason[:min(len(report.Reason), maxReasonBytes)]
		p.Report, _ = json.Marshal(report) // of plain fields, so it cannot fail
	}
	return p
}

func (a *api) GrantMove(_ context.Context, req *agentv1.GrantRequest, sentAfter time.Time) error {
	move := a.sender.Find(req.Move)
	if move == nil {
		return a.notHere("move " + req.Move)
	}
	move.Grant(req.Grant.Control(sentAfter, time.Now()))
	return nil
}

func (a *api) CancelMove(req *agentv1.CancelRequest) error {
	move := a.sender.Find(req.Move)
	if move == nil {
		return a.notHere("move " + req.Move)
	}
	if req.Postpone {
		move.Postpone(errors.New(req.Reason))
	} else {
		move.Cancel(errors.New(req.Reason))
	}
	return nil
}
