package cli

import (
	"context"
	"fmt"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

// warnOfBrokenSpread names the VMs of a group that are too near each other, after a command has
// booted some of them in a place. Only a host that the operator names can override their policy.
func (c *console) warnOfBrokenSpread(ctx context.Context, at string, booted []*ferryv1.VM) {
	byRack := map[string]bool{} // for each group that must spread
	for _, vm := range booted {
		if spec, err := vm.Spec.Fleet(); err == nil && spec.MustSpread() && vm.Host == at {
			byRack[spec.Group] = byRack[spec.Group] || spec.Policy.SpreadRacks
		}
	}
	for group, wholeRack := range fleet.InOrder(byRack) {
		place, names, err := c.membersNear(ctx, group, at, wholeRack)
		if err != nil {
			fmt.Fprintf(c.status, "warning: cannot check that the group %s is still spread: %v\n", group, err)
		} else if len(names) > 1 {
			fmt.Fprintf(c.status, "warning: %s share %s, because --at %s overrides the spread policy\n", show.Names(names), place, at)
		}
	}
}

// membersNear names the VMs of a group that are on a host, or in its rack, and are not stopped.
func (c *console) membersNear(ctx context.Context, group, host string, wholeRack bool) (place string, names []string, err error) {
	place = host
	if wholeRack {
		list, err := c.ListHosts(ctx, &ferryv1.ListHostsRequest{})
		if err != nil {
			return "", nil, err
		}
		if i := slices.IndexFunc(list.Hosts, func(h *ferryv1.Host) bool { return h.Name == host }); i >= 0 {
			place = list.Hosts[i].Rack
		}
	}
	list, err := c.ListVMs(ctx, &ferryv1.ListVMsRequest{At: place})
	for _, vm := range list.GetVms() {
		if vm.Spec.Group == group && vm.State != ferryv1.Stopped {
			names = append(names, vm.Spec.Name)
		}
	}
	return place, names, err
}
