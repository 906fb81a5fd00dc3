package controller

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
)

// FenceHosts cuts the power of a host or a rack, checks that it is off, and declares it down and fenced.
func (t *term) FenceHosts(ctx context.Context, req *ferryv1.FenceHostsRequest) (*ferryv1.FenceHostsResponse, error) {
	if req.Place == "" {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the host or rack to fence")
	}
	hosts, err := t.Fleet.Lookup.HostsOf(req.Place)
	if err != nil {
		return nil, err
	}
	hosts = slices.DeleteFunc(hosts, func(h inventory.Host) bool { return !h.HasAgent() })
	if len(hosts) == 0 {
		return nil, outcome.Errorf(connect.CodeNotFound, "no host with an agent is at %q; see `ferry host list`", req.Place)
	}
	names := inventory.Names(hosts)
	t.Fleet.Poller.Insist(ctx, names...) // a host that is only slow must not pass for dead
	var fenced []*ferryv1.Host
	if !req.Manual {
		fenced, err = t.cutPower(ctx, names, req)
	} else if err = t.checkManualFence(ctx, hosts); err == nil {
		fenced, err = t.DeclareFenced(ctx, names)
	}
	if err != nil {
		return nil, err
	}
	return &ferryv1.FenceHostsResponse{Hosts: fenced}, nil
}

// checkManualFence refuses an operator's word that hosts are off, if anything contradicts it.
func (t *term) checkManualFence(ctx context.Context, hosts []inventory.Host) error {
	if err := t.proof.CheckSilent(ctx, inventory.Names(hosts)...); err != nil {
		return err
	}
	return t.proof.CheckPowerSwitches(ctx, hosts, func(string) bool { return true })
}

// placesOf returns every name by which a call could reopen one of the hosts. The empty one means all hosts.
func (t *term) placesOf(hosts []string) []string {
	places := []string{""}
	for _, name := range hosts {
		h, _ := t.Fleet.Host(name)
		places = append(places, name, h.Rack)
		for _, hold := range h.Holds {
			places = append(places, hold.Place)
		}
	}
	return places
}

// awaitFences keeps a call that may reopen a host apart from that host's fence. A fence agent takes
// seconds, in which VMs could otherwise come back to a host that was found safe to power off.
func (t *term) awaitFences(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if places := placesToReopen(request.Any()); len(places) > 0 {
			release, err := t.places.Hold(ctx, fencing.ToReopen, places)
			if err != nil {
				return nil, err
			}
			defer release()
		}
		return next(ctx, request)
	}
}

func placesToReopen(request any) []string {
	switch request := request.(type) {
	case *ferryv1.UndrainRequest:
		return []string{request.Place}
	case *ferryv1.MarkHostsRequest:
		if !request.GetCordoned() && !request.GetDown() {
			return request.Targets
		}
	case *ferryv1.SubmitJobRequest:
		if place := request.GetOrder().GetReturnTo(); place != "" {
			return []string{place}
		}
	}
	return nil
}
