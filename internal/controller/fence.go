package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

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
	if req.Manual {
		err = t.checkManualFence(ctx, hosts)
	} else {
		err = t.cutPower(ctx, names, req)
	}
	if err != nil {
		return nil, err
	}
	fenced, err := t.DeclareFenced(ctx, names)
	return &ferryv1.FenceHostsResponse{Hosts: fenced}, err
}

// checkManualFence refuses an operator's word that hosts are off, if anything contradicts it.
func (t *term) checkManualFence(ctx context.Context, hosts []inventory.Host) error {
	if err := t.proof.CheckSilent(ctx, inventory.Names(hosts)...); err != nil {
		return err
	}
	return t.proof.CheckPowerSwitches(ctx, hosts, func(string) bool { return true })
}

// cutPower switches hosts off, and fails unless both their switches and their silence confirm that.
func (t *term) cutPower(ctx context.Context, hosts []string, req *ferryv1.FenceHostsRequest) error {
	agent := t.proof.FenceAgent
	if agent == nil {
		return outcome.Refusef("%s has no fence agent\n  try: start the controllers with --fence; or cut the power yourself, and add --manual", t.controller.self.Name)
	}
	for _, host := range hosts {
		if err := agent.CheckKnows(host); err != nil {
			return outcome.Refusef("%v", err)
		}
	}
	if !req.Force {
		release, err := t.places.Hold(ctx, fencing.ToFence, t.placesOf(hosts))
		if err != nil {
			return err
		}
		defer release()
		if err := t.checkMayLosePower(ctx, hosts, req.Claim); err != nil {
			return err
		}
	}

	failures := make([]error, len(hosts))
	var runs errgroup.Group
	runs.SetLimit(fencing.RunsAtOnce)
	for i, host := range hosts {
		runs.Go(func() error {
			if err := agent.PowerOff(ctx, host); err != nil {
				failures[i] = fmt.Errorf("%s may still have power: %w", host, err)
			}
			return nil
		})
	}
	if err := cmp.Or(runs.Wait(), errors.Join(failures...)); err != nil {
		return outcome.Failf("%v\n  try: repair that, and repeat this command; or cut the power yourself, and add --manual", err)
	}
	if err := t.proof.CheckSilent(ctx, hosts...); err != nil {
		return outcome.Failf("the fence agent reports the power as off, so its options may name another machine's switch: %s", outcome.MessageOf(err))
	}
	return nil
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

// checkMayLosePower keeps a slip of the finger from ending VMs that run. Each host must be wholly
// silent, or safe to power off.
func (t *term) checkMayLosePower(ctx context.Context, hosts []string, claim string) error {
	var answering []string
	var silent []inventory.Host
	for _, name := range hosts {
		if h, _ := t.Fleet.Host(name); h.Report.Answered() {
			answering = append(answering, name)
		} else {
			silent = append(silent, h)
		}
	}
	switch alive, witness, err := t.proof.FindLiveKernel(ctx, silent); {
	case witness != "":
		return outcome.Refusef("the kernel of %s answers, so its VMs may be running\n"+
			"  try: start its agent, which takes them over; or add --force, which ends them", alive.Name)
	case err != nil:
		return err
	}
	for _, host := range answering {
		check, err := t.CheckPowerOff(ctx, &ferryv1.CheckPowerOffRequest{Target: host, Claim: claim})
		if err != nil {
			return err
		}
		if !check.Safe {
			return outcome.Refusef("the agent of %s answers, and the host is not safe to power off\n"+
				"  try: ferry drain %[1]s, which moves its VMs while they run; or add --force, which ends them", host)
		}
	}
	return nil
}
