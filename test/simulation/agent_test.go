package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/movestream"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An agent is one run of a host's agent, as the controller sees it.
type agent struct {
	agentv1.UnimplementedAgentServiceHandler
	h     *host
	clock agentv1.Clock
}

// A lie is what a host that has been broken into says.
type lie string

const (
	honest          lie = ""
	claimsAllVMs    lie = "that it runs every VM"
	claimsDoubt     lie = "that every VM is in doubt"
	claimsOldStore  lie = "that the store has another incarnation"
	claimsTraffic   lie = "that its tenants fill its link"
	claimsCommitted lie = "that every move from it commits"
)

var lies = []lie{claimsAllVMs, claimsDoubt, claimsOldStore, claimsTraffic, claimsCommitted}

func refuse(format string, args ...any) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(format, args...))
}

var (
	errNotHere = connect.NewError(connect.CodeNotFound, errors.New("the host has no such VM or move"))
	errNoStore = connect.NewError(connect.CodeUnavailable, errors.New("cannot reach the ledger"))
)

func (a *agent) Status(ctx context.Context, req *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	status := &agentv1.StatusResponse{Incarnation: a.h.registeredUnder, DiscardedMoves: a.h.discarded, Run: a.h.runs, AfterStop: a.h.agentWasStopped}
	if told := req.Msg.LedgerTimeNs; told != 0 && ctx.Err() == nil {
		a.h.ledgerTime = told
		a.h.toldTime = time.Now()
	}
	if a.h.ledgerTime != 0 {
		status.LedgerTimeNs = a.h.ledgerTime + int64(time.Since(a.h.toldTime))
	}
	for name, c := range fleet.InOrder(a.h.copies) {
		held := &agentv1.Copy{Vm: name, Gate: string(c.gate), Sequence: c.label.Sequence, Move: c.label.Move.ID, Memory: int64(c.spec.Memory)}
		if c.move != nil && c.gate != fleet.Staged {
			held.Move = c.move.ID
			held.To = c.move.To
			held.InDoubt = c.move.inDoubt()
		}
		awaitsClaim := c.gate == fleet.Running && c.move == nil && !c.claimed
		if awaitsClaim || c.gate != fleet.Staged && !held.InDoubt && c.label.Incarnation != a.h.registeredUnder {
			status.Incarnation = ""
		}
		status.Copies = append(status.Copies, held)
	}
	status.UnsettledDisks = a.h.listDisks(handover.DiskLabel.AwaitsPeer)
	status.HostList = agentv1.EditionOf(a.h.hostList.GetEdition().Fleet())
	status.Software = &agentv1.Software{Boot: fmt.Sprint(a.h.boots)}
	if req.Msg.SearchProcesses {
		status.OtherGuests = a.h.w.otherGuests[a.h.Name]
	}
	a.falsify(status)
	return connect.NewResponse(status), nil
}

func (a *agent) falsify(status *agentv1.StatusResponse) {
	switch a.h.lie {
	case claimsOldStore:
		status.Incarnation = "bygone"
	case claimsTraffic:
		status.TenantIn = 1e12
		status.TenantOut = 1e12
	case claimsAllVMs, claimsDoubt:
		for name, vm := range fleet.InOrder(a.h.w.store.vms) {
			if a.h.copies[name] == nil {
				status.Copies = append(status.Copies, &agentv1.Copy{
					Vm: name, Gate: string(fleet.Running), Sequence: vm.Sequence + 7, Memory: int64(vm.Memory), InDoubt: a.h.lie == claimsDoubt,
				})
			}
		}
	}
}

func (a *agent) KeepHostList(_ context.Context, req *connect.Request[agentv1.KeepHostListRequest]) (*connect.Response[agentv1.KeepHostListResponse], error) {
	if has, given := a.h.hostList.GetEdition().Fleet(), req.Msg.List.GetEdition().Fleet(); has.Founded != given.Founded || has.Number <= given.Number {
		a.h.hostList = req.Msg.List
	}
	return connect.NewResponse(&agentv1.KeepHostListResponse{}), nil
}

func (a *agent) ShowHostList(context.Context, *connect.Request[agentv1.ShowHostListRequest]) (*connect.Response[agentv1.ShowHostListResponse], error) {
	return connect.NewResponse(&agentv1.ShowHostListResponse{List: a.h.hostList}), nil
}

func (a *agent) NextHops(context.Context, *connect.Request[agentv1.NextHopsRequest]) (*connect.Response[agentv1.NextHopsResponse], error) {
	hops := &agentv1.NextHopsResponse{}
	for _, other := range a.h.w.hosts {
		if len(other.running()) > 0 {
			hops.Addrs = append(hops.Addrs, other.Addr.String())
		}
	}
	return connect.NewResponse(hops), nil
}

func (a *agent) Start(_ context.Context, req *connect.Request[agentv1.StartRequest]) (*connect.Response[agentv1.StartResponse], error) {
	h := a.h
	record := h.record(req.Msg.Vm)
	switch c := h.copies[req.Msg.Vm]; {
	case c != nil && c.gate == fleet.Running:
	case !h.reachesStore():
		return nil, errNoStore
	case !handover.MayBoot(record, record.VM.Spec, h.Name):
		return nil, refuse("the ledger does not give %s to %s as a new VM", req.Msg.Vm, h.Name)
	default:
		h.discard(req.Msg.Vm)
		if err := h.checkHasDisk(req.Msg.Vm); err != nil {
			return nil, err
		}
		if h.used()+record.VM.Memory > h.Memory {
			return nil, refuse("%s has no room for %s", h.Name, req.Msg.Vm)
		}
		h.run(&vmCopy{spec: record.VM.Spec, label: handover.Label{}.Agree(record), claimed: true})
	}
	return connect.NewResponse(&agentv1.StartResponse{}), nil
}

func (a *agent) Stop(_ context.Context, req *connect.Request[agentv1.StopRequest]) (*connect.Response[agentv1.StopResponse], error) {
	c := a.h.copies[req.Msg.Vm]
	switch {
	case c == nil:
	case !a.h.w.deleted[req.Msg.Vm]:
		a.h.w.fail(ruleOneCopy, "the controller stopped %s on %s, which nobody has deleted", req.Msg.Vm, a.h.Name)
	case c.move != nil && c.move.grant.Mode != control.Prepare && !c.move.inDoubt():
		return nil, refuse("%s is moving", req.Msg.Vm)
	}
	a.h.discard(req.Msg.Vm)
	return connect.NewResponse(&agentv1.StopResponse{}), nil
}

func (a *agent) ShutDown(ctx context.Context, req *connect.Request[agentv1.ShutDownRequest]) (*connect.Response[agentv1.ShutDownResponse], error) {
	h := a.h
	switch c := h.copies[req.Msg.Vm]; {
	case c == nil || c.label.Sequence > req.Msg.Sequence:
	case !h.reachesStore():
		return nil, errNoStore
	case c.gate != fleet.Running || c.move != nil && c.move.grant.Mode != control.Prepare:
		return nil, refuse("%s is moving", req.Msg.Vm)
	case !h.w.windowEnds.IsZero():
		return connect.NewResponse(&agentv1.ShutDownResponse{}), h.shutDownSlowly(ctx, c)
	default:
		h.shutDown(c)
	}
	return connect.NewResponse(&agentv1.ShutDownResponse{}), nil
}

func (a *agent) ConfirmAbsent(_ context.Context, req *connect.Request[agentv1.ConfirmAbsentRequest]) (*connect.Response[agentv1.ConfirmAbsentResponse], error) {
	if a.h.copies[req.Msg.Vm] != nil {
		return nil, refuse("%s holds a copy of %s", a.h.Name, req.Msg.Vm)
	}
	return connect.NewResponse(&agentv1.ConfirmAbsentResponse{}), nil
}

func (a *agent) Profile(ctx context.Context, req *connect.Request[agentv1.ProfileRequest]) (*connect.Response[agentv1.ProfileResponse], error) {
	wait.For(ctx, 250*time.Millisecond)
	profiles := map[string]*agentv1.Profile{}
	for _, name := range req.Msg.Vms {
		if c := a.h.copies[name]; c != nil && c.gate == fleet.Running {
			profiles[name] = agentv1.ProfileOf(profileOf(c.spec))
		}
	}
	return connect.NewResponse(&agentv1.ProfileResponse{Profiles: profiles}), nil
}

func (a *agent) Admit(_ context.Context, req *connect.Request[agentv1.AdmitRequest]) (*connect.Response[agentv1.AdmitResponse], error) {
	obstacles := map[string]string{}
	for _, vm := range req.Msg.Vms {
		if err := a.h.checkHasDisk(vm); req.Msg.ToBoot && err != nil {
			obstacles[vm] = err.Error()
		}
	}
	return connect.NewResponse(&agentv1.AdmitResponse{Obstacles: obstacles}), nil
}

func (a *agent) TryPaths(context.Context, *connect.Request[agentv1.TryPathsRequest]) (*connect.Response[agentv1.TryPathsResponse], error) {
	return connect.NewResponse(&agentv1.TryPathsResponse{}), nil
}

func (a *agent) Moves(ctx context.Context, stream *connect.BidiStream[agentv1.MovesRequest, agentv1.MovesResponse]) error {
	return movestream.Serve(ctx, stream, a.clock, a)
}

func (a *agent) SendMove(ctx context.Context, req *agentv1.SendRequest, sentAfter time.Time, report func(*agentv1.Progress) error) error {
	ctx = context.WithValue(ctx, dispatchKey{}, new(*ctx.Value(dispatchKey{}).(*dispatch))) // a stream's changes with each message
	if req.To != "" && !a.outlivesDelay() {
		return errRefused
	}
	m := a.h.moves[req.Move]
	if m == nil {
		c := a.h.copies[req.Vm]
		if req.To == "" || c == nil {
			return errNotHere
		}
		m = a.h.send(c, req)
		a.grant(ctx, m, req.Grant, sentAfter)
	}
	for {
		changed := m.changed.Next()
		ended := m.report != nil
		if err := report(a.progress(m)); err != nil || ended {
			return err
		}
		interval := 300 * time.Millisecond // the real source reports more often, to the same effect
		if m.stage == control.Prepared {
			interval = time.Second
		}
		select {
		case <-changed:
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// outlivesDelay holds an order back, as a frozen agent's socket does. It is then carried out,
// although its sender may have hung up.
func (a *agent) outlivesDelay() bool {
	process := a.h.agent
	if a.h.delaysOrders > 0 {
		a.h.w.count("late orders")
	}
	for a.h.delaysOrders > 0 && process.alive() {
		select {
		case <-a.h.w.healed.Next():
		case <-process.ctx.Done():
		}
	}
	return process.alive()
}

func (a *agent) progress(m *move) *agentv1.Progress {
	p := &agentv1.Progress{Stage: agentv1.StageOf(m.stage), Sent: int64(m.sent), Left: int64(m.left), SentAhead: int64(m.sentAhead)}
	if m.stage.Sending() {
		p.Rate = float64(m.rate())
	}
	if p.Filled, p.LeftOnDisk = int64(m.filled), int64(m.leftOnDisk()); p.LeftOnDisk > 0 && m.grant.Storage > 0 {
		p.ReadLatencyNs = int64(readLatency)
	}
	if m.report != nil {
		report := *m.report
		if a.h.lie == claimsCommitted {
			report.Outcome = trace.Moved
		}
		p.Stage = agentv1.StageOf(control.Ended)
		p.Report = must.Get(json.Marshal(report))
	}
	return p
}

func (a *agent) GrantMove(ctx context.Context, req *agentv1.GrantRequest, sentAfter time.Time) error {
	m := a.h.moves[req.Move]
	if m == nil {
		return errNotHere
	}
	a.grant(ctx, m, req.Grant, sentAfter)
	return nil
}

func (a *agent) grant(ctx context.Context, m *move, grant *agentv1.Grant, sentAfter time.Time) {
	m.setGrant(grant.Control(sentAfter, time.Now()))
	a.h.w.checkStorage(m)
	a.h.w.checkGrant(m, time.Duration(grant.DeadlineNs), *ctx.Value(dispatchKey{}).(*dispatch))
	if m.stage == control.Ready {
		m.advance(0) // a turn is too short to wait for the next tick
	}
}

func (a *agent) CancelMove(req *agentv1.CancelRequest) error {
	m := a.h.moves[req.Move]
	if m == nil {
		return errNotHere
	}
	m.cancelled = errors.New(req.Reason)
	return nil
}

func (a *agent) Reassert(_ context.Context, req *connect.Request[agentv1.ReassertRequest]) (*connect.Response[agentv1.ReassertResponse], error) {
	c := a.h.copies[req.Msg.Vm]
	if c == nil || c.gate != fleet.Running {
		return nil, errNotHere
	}
	c.giveWay("the VM's record had to be checked")
	c.claimed = c.claimed && c.move != nil
	return connect.NewResponse(&agentv1.ReassertResponse{Sequence: c.label.Sequence}), nil
}
