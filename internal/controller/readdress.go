package controller

import (
	"context"
	"net/netip"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// ReaddressHost gives a host a new address. Ferry then takes the word of whatever machine answers
// there for the host's, so no agent may make this change by itself.
func (c *Controller) ReaddressHost(ctx context.Context, req *ferryv1.ReaddressHostRequest) (*ferryv1.ReaddressHostResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	addr, _ := netip.ParseAddr(req.Addr)
	if !addr.Is4() || addr.IsUnspecified() || addr.IsMulticast() {
		return nil, errorf(connect.CodeInvalidArgument, "a host needs an IPv4 unicast address, and not %q", req.Addr)
	}
	c.fleet.Ask(ctx, req.Name)
	host, _ := c.fleet.Host(req.Name)
	if !host.HasAgent() {
		return nil, errorf(connect.CodeNotFound, "no host with an agent is named %q; see `ferry host list`", req.Name)
	}
	for _, other := range c.fleet.Hosts("") {
		if other.Addr == addr && other.Name != host.Name {
			return nil, errorf(connect.CodeAlreadyExists, "%s has the address %s; choose another, or run `ferry host remove %[1]s`", other.Name, addr)
		}
	}
	if host.Addr != addr || host.FalseAddress {
		if err := c.checkOldMachineIsGone(ctx, host, addr, req.Fenced); err != nil {
			return nil, err
		}
	}
	c.addressing.Lock()
	defer c.addressing.Unlock()
	if err := c.recordForgottenHosts(ctx, []inventory.Host{host}); err != nil {
		return nil, err
	}
	if err := c.ledger.UpdateHosts(ctx, []string{host.Name}, func(h *fleet.Host) { h.Addr = addr }); err != nil {
		return nil, err
	}
	overrule := func(next *recovery.State) {
		next.Overrule(host.Name)
		if host.Addr != addr && !host.FalseAddress {
			next.Vacate(host.Addr)
		}
	}
	if _, err := c.backup.Update(ctx, overrule); err != nil {
		return nil, err
	}
	c.fleet.Ask(ctx, host.Name)
	if err := c.checkpoints().Take(ctx, func(*recovery.State) {}); err != nil { // which the host gets at its new address
		return nil, err
	}
	host, _ = c.fleet.Host(host.Name)
	return &ferryv1.ReaddressHostResponse{Host: describeHosts([]inventory.Host{host}, t.jobs.Reserved())[0]}, nil
}

// checkOldMachineIsGone fails if a VM could be left running at the host's old address, where
// Ferry will no longer look.
func (c *Controller) checkOldMachineIsGone(ctx context.Context, host inventory.Host, addr netip.Addr, fenced bool) error {
	if host.Report.Answered() && len(host.Report.Copies) > 0 && !host.FalseAddress {
		return errorf(connect.CodeFailedPrecondition, "the agent of %s still answers at %s, and holds %s\n  try: set the new addr in its agent.yaml and restart it; or if %s is another machine, first drain %[1]s", host.Name, host.Addr, host.Report.Copies[0].Vm, addr)
	}
	if fenced {
		return nil
	}
	const cure = "try: start the agent at the new address; or if that machine has rebooted or is another, confirm that no machine runs at the old address, and add --fenced"
	there := c.fleet.AskAt(ctx, host.Host, addr)
	for _, vm := range c.fleet.VMs(func(vm fleet.VM) bool { return vm.Host == host.Name || vm.Move.UnderWay() && vm.Move.To == host.Name }) {
		knownAbsent := vm.IsShutDown() || vm.Hypervisor == fleet.External || host.Report.Answered() && !host.FalseAddress
		if !knownAbsent && there.CopyOf(vm.Name) == nil {
			return errorf(connect.CodeFailedPrecondition, "%s may still be running at %s's old address: no agent at %s says that it holds that VM\n  %s", vm.Name, host.Name, addr, cure)
		}
	}
	if c.isUnvouched(host.Name) && len(there.Copies) == 0 {
		return errorf(connect.CodeFailedPrecondition, "%s has not reported since the store began again, so VMs that the ledger does not show may be running at its old address\n  %s", host.Name, cure)
	}
	return nil
}

// restoreAddresses takes back the addresses that hosts have registered by themselves while the
// store had no record of them.
func (c *Controller) restoreAddresses(ctx context.Context) error {
	c.addressing.Lock()
	defer c.addressing.Unlock()
	c.fleet.AskUnasked(ctx) // one may have a list with the new address
	current, err := c.checkpoints().ReadLists(ctx)
	for _, missing := range current.Missing {
		if h, _ := c.fleet.Host(missing.Name); err == nil && h.FalseAddress && !h.Forgotten {
			err = c.ledger.UpdateHosts(ctx, []string{h.Name}, func(h *fleet.Host) { h.Addr = missing.Addr })
		}
	}
	return err
}
