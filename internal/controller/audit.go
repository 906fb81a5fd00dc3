package controller

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
)

// AuditRoutes has the reflectors compare every table with the ledger. They mend
// tables that are behind it. One that is ahead can only be outbid.
func (c *Controller) AuditRoutes(ctx context.Context, _ *ferryv1.AuditRoutesRequest) (*ferryv1.AuditRoutesResponse, error) {
	ctx, _, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	var hosts []fleet.Host
	names := make(map[netip.Addr]string)
	for _, h := range c.fleet.Hosts("") {
		hosts, names[h.Addr] = append(hosts, h.Host), h.Name
	}
	found, err := c.routes.Audit(ctx, hosts)
	if err != nil {
		return nil, connect.NewError(connect.CodeAborted, err)
	}
	response := &ferryv1.AuditRoutesResponse{Endpoints: int32(found.Audited), Unanswered: found.Unanswered}
	for _, d := range found.Differences {
		wrong := &ferryv1.WrongRoute{
			Subject: cmp.Or(d.VM, cmp.Or(d.Has, d.Want).Key.String()), Endpoints: d.Hosts,
			Ledger: describeRoute(d.Want, names), Found: describeRoute(d.Has, names),
		}
		wrong.Remedy, wrong.Repaired = c.repair(ctx, d)
		response.Wrong = append(response.Wrong, wrong)
	}
	return response, nil
}

func (c *Controller) repair(ctx context.Context, d reflector.Difference) (remedy string, repaired bool) {
	switch {
	case d.Want == nil:
		// Erasing it would cut off a VM that a restored store has only forgotten.
		return "if its VM runs, start its host's agent, which will claim it; if not, the route is harmless", false
	case !d.Ahead():
		return "sent again", true
	case d.Want.Deleted():
		return "if the VM runs after all, start its host's agent; if not, give no other VM this MAC", false
	}
	vm, _ := c.fleet.VM(d.VM)
	agent, err := c.fleet.Agent(vm.Host)
	if err != nil {
		return err.Error(), false
	}
	raised, err := agent.Reassert(ctx, connect.NewRequest(&agentv1.ReassertRequest{Vm: d.VM, Above: d.Has.Sequence}))
	if err != nil {
		return fromAgent("advertise "+d.VM+" again", vm.Host, err).Error(), false
	}
	return fmt.Sprintf("advertised again as %s@%d", vm.Host, raised.Msg.Sequence), true
}

func describeRoute(r *location.Route, names map[netip.Addr]string) string {
	switch {
	case r == nil:
		return "nothing"
	case r.Deleted():
		return fmt.Sprint("deleted@", r.Sequence)
	}
	return fmt.Sprint(cmp.Or(names[r.Host], r.Host.String()), "@", r.Sequence)
}
