package agent

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// api answers the controller. agent.proto says what each call means.
type api struct{ *agent }

// reply gives an error the code that tells the controller whether to ask again.
func reply[T any](msg *T, err error) (*connect.Response[T], error) {
	switch {
	case err == nil:
		return connect.NewResponse(msg), nil
	case errors.Is(err, errStore):
		return nil, connect.NewError(connect.CodeUnavailable, err)
	case errors.As(err, new(*connect.Error)):
		return nil, err
	}
	return nil, connect.NewError(connect.CodeFailedPrecondition, err)
}

func (a api) notHere(what string) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("%s has no %s", a.host.Name, what))
}

func (a api) Start(ctx context.Context, req *connect.Request[agentv1.StartRequest]) (*connect.Response[agentv1.StartResponse], error) {
	return reply(&agentv1.StartResponse{}, a.start(ctx, req.Msg.Vm))
}

func (a api) Stop(ctx context.Context, req *connect.Request[agentv1.StopRequest]) (*connect.Response[agentv1.StopResponse], error) {
	var err error
	if r := a.roster.find(req.Msg.Vm); r != nil {
		if now := r.state(); now.inDoubt {
			err = now.moving.rule(ctx, ruling{delete: true})
		} else {
			err = r.order(ctx, r.destroy)
		}
		if err == nil {
			<-r.left
		}
	}
	return reply(&agentv1.StopResponse{}, err)
}

func (a api) Status(context.Context, *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	packets, err := a.forwarder.Counters()
	if err != nil {
		a.log.Warn("cannot read the forwarder's counts", "error", err)
	}
	in, out := a.metrics.traffic()
	status := &agentv1.StatusResponse{Incarnation: a.incarnation.Load().(string), Packets: packets, TenantIn: float64(in), TenantOut: float64(out)}
	for _, r := range a.roster.all() {
		now := r.state()
		if now.gate == "" {
			continue
		}
		mayRunHere := now.gate != fleet.Staged && !now.inDoubt
		if mayRunHere && now.label.Incarnation != status.Incarnation || now.gate == fleet.Running && now.moving == nil && !now.claimed {
			status.Incarnation = ""
		}
		c := &agentv1.Copy{Vm: r.spec.Name, Gate: string(now.gate), Sequence: now.label.Sequence, Move: now.label.Move.ID, Memory: int64(r.spec.Memory), InDoubt: now.inDoubt}
		if now.moving != nil {
			c.Move, c.To = now.moving.move.ID, now.moving.move.To
		}
		status.Copies = append(status.Copies, c)
	}
	return reply(status, nil)
}

func (a api) NextHops(context.Context, *connect.Request[agentv1.NextHopsRequest]) (*connect.Response[agentv1.NextHopsResponse], error) {
	routes, err := a.forwarder.Routes()
	hops, seen := &agentv1.NextHopsResponse{}, map[netip.Addr]bool{}
	for _, route := range routes {
		if !seen[route.Host] {
			seen[route.Host], hops.Addrs = true, append(hops.Addrs, route.Host.String())
		}
	}
	return reply(hops, err)
}

func (a api) Profile(ctx context.Context, req *connect.Request[agentv1.ProfileRequest]) (*connect.Response[agentv1.ProfileResponse], error) {
	var watching sync.WaitGroup
	var residents []*resident
	for _, name := range req.Msg.Vms {
		if r := a.roster.find(name); r != nil && r.vm != nil {
			residents = append(residents, r)
			if r.state().moving == nil { // else its last profile must do
				watching.Go(func() { r.order(ctx, r.profile) })
			}
		}
	}
	watching.Wait()
	profiles := map[string]*agentv1.Profile{}
	for _, r := range residents {
		if now := r.state(); now.gate == fleet.Running && now.profile.Memory > 0 {
			profiles[r.spec.Name] = agentv1.ProfileOf(now.profile)
		}
	}
	return reply(&agentv1.ProfileResponse{Profiles: profiles}, nil)
}

func (a api) Admit(ctx context.Context, req *connect.Request[agentv1.AdmitRequest]) (*connect.Response[agentv1.AdmitResponse], error) {
	obstacles := map[string]string{}
	for _, name := range req.Msg.Vms {
		record, err := a.read(ctx, name)
		if err != nil {
			return reply[agentv1.AdmitResponse](nil, err)
		}
		if err := keeper.Admit(record.VM.Spec); err != nil {
			obstacles[name] = err.Error()
		}
	}
	return reply(&agentv1.AdmitResponse{Obstacles: obstacles}, nil)
}

func (a api) Send(ctx context.Context, req *connect.Request[agentv1.SendRequest], out *connect.ServerStream[agentv1.Progress]) error {
	o := a.sent.find(req.Msg.Move)
	if o == nil {
		r := a.roster.find(req.Msg.Vm)
		switch {
		case req.Msg.To == "":
			if r != nil {
				r.nudge() // an earlier agent's opening may have landed after this one's claim
			}
			return a.notHere("move " + req.Msg.Move)
		case r == nil || r.vm == nil:
			return a.notHere("movable VM " + req.Msg.Vm)
		}
		o = r.begin(req.Msg)
	}

	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	for due, shown := true, agentv1.Progress_STAGE_UNSPECIFIED; ; {
		now, changed := o.gauge.read()
		if due || now.stage != shown {
			if err := out.Send(now.progress()); err != nil || now.report != nil {
				return err
			}
			due, shown = false, now.stage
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

func (a api) Grant(_ context.Context, req *connect.Request[agentv1.GrantRequest]) (*connect.Response[agentv1.GrantResponse], error) {
	o := a.sent.find(req.Msg.Move)
	if o == nil {
		return nil, a.notHere("move " + req.Msg.Move)
	}
	o.gauge.grant(req.Msg.Share)
	return reply(&agentv1.GrantResponse{}, nil)
}

func (a api) Cancel(_ context.Context, req *connect.Request[agentv1.CancelRequest]) (*connect.Response[agentv1.CancelResponse], error) {
	o := a.sent.find(req.Msg.Move)
	if o == nil {
		return nil, a.notHere("move " + req.Msg.Move)
	}
	if now, _ := o.gauge.read(); now.stage != agentv1.Progress_STAGE_HANDED {
		o.giveUp(errors.New(req.Msg.Reason))
	}
	return reply(&agentv1.CancelResponse{}, nil)
}

func (a api) Recover(ctx context.Context, req *connect.Request[agentv1.RecoverRequest]) (*connect.Response[agentv1.RecoverResponse], error) {
	r := a.roster.find(req.Msg.Vm)
	if r == nil {
		return nil, a.notHere("copy of " + req.Msg.Vm)
	}
	ctx, cancel := context.WithTimeout(ctx, 5*storeTimeout)
	defer cancel()
	if now := r.state(); now.gate == fleet.Released && now.moving != nil {
		if err := now.moving.rule(ctx, ruling{fenced: req.Msg.Fenced}); err != nil {
			return reply[agentv1.RecoverResponse](nil, fmt.Errorf("%s was not recovered: %w", r.spec.Name, err))
		}
	}
	sequence, err := r.reassert(ctx, 0)
	return reply(&agentv1.RecoverResponse{Sequence: sequence}, err)
}

func (a api) Reassert(ctx context.Context, req *connect.Request[agentv1.ReassertRequest]) (*connect.Response[agentv1.ReassertResponse], error) {
	r := a.roster.find(req.Msg.Vm)
	if r == nil {
		return nil, a.notHere("copy of " + req.Msg.Vm)
	}
	sequence, err := r.reassert(ctx, req.Msg.Above)
	return reply(&agentv1.ReassertResponse{Sequence: sequence}, err)
}
