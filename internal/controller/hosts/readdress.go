package hosts

import (
	"context"
	"net/netip"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// ReaddressHost gives a host a new address. Ferry then trusts whatever machine answers at that
// address to be the host, so no agent may make this change by itself.
func (r *Registry) ReaddressHost(ctx context.Context, req *ferryv1.ReaddressHostRequest) (*ferryv1.ReaddressHostResponse, error) {
	addr, _ := netip.ParseAddr(req.Addr)
	if !addr.Is4() || addr.IsUnspecified() || addr.IsMulticast() {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "a host needs an IPv4 unicast address, and not %q", req.Addr)
	}
	r.Fleet.Poller.Ask(ctx, req.Name)
	host, _ := r.Fleet.Host(req.Name)
	if !host.HasAgent() {
		return nil, outcome.Errorf(connect.CodeNotFound, "no host with an agent is named %q; see `ferry host list`", req.Name)
	}
	for _, other := range r.Fleet.Hosts("") {
		if other.Addr == addr && other.Name != host.Name {
			return nil, outcome.Errorf(connect.CodeAlreadyExists, "%s has the address %s; choose another, or run `ferry host remove %[1]s`", other.Name, addr)
		}
	}
	if host.Addr != addr || host.FalseAddress {
		if err := r.checkOldMachineIsGone(ctx, host, addr, req.Fenced); err != nil {
			return nil, err
		}
	}
	r.addressing.Lock()
	defer r.addressing.Unlock()
	if err := r.recordForgottenHosts(ctx, []inventory.Host{host}); err != nil {
		return nil, err
	}
	if err := r.Ledger.UpdateHosts(ctx, []string{host.Name}, func(h *fleet.Host) { h.Addr = addr }); err != nil {
		return nil, err
	}
	overrule := func(next *recovery.State) {
		next.Overrule(host.Name)
		if host.Addr != addr && !host.FalseAddress {
			next.Vacate(host.Addr)
		}
	}
	if _, err := r.Backup.Update(ctx, overrule); err != nil {
		return nil, err
	}
	r.Fleet.Poller.Ask(ctx, host.Name)
	if err := r.Checkpoints.Take(ctx, func(*recovery.State) {}); err != nil { // which the host gets at its new address
		return nil, err
	}
	host, _ = r.Fleet.Host(host.Name)
	return &ferryv1.ReaddressHostResponse{Host: DescribeHosts([]inventory.Host{host}, r.Jobs.Reserved())[0]}, nil
}

// checkOldMachineIsGone fails if a VM could be left running at the host's old address, where
// Ferry will no longer look.
func (r *Registry) checkOldMachineIsGone(ctx context.Context, host inventory.Host, addr netip.Addr, fenced bool) error {
	if host.Report.Answered() && len(host.Report.Copies) > 0 && !host.FalseAddress {
		return outcome.Refusef("the agent of %s still answers at %s, and holds %s\n  try: set the new addr in its agent.yaml and restart it; or if %s is another machine, first drain %[1]s", host.Name, host.Addr, host.Report.Copies[0].Vm, addr)
	}
	if fenced && (host.Report.Answered() || host.FalseAddress) { // the machine at host.Addr is accounted for
		return nil
	} else if fenced {
		return r.proof.CheckNoKernelAnswers(ctx, host)
	}
	const cure = "try: start the agent at the new address; or if that machine has rebooted or is another, confirm that no machine runs at the old address, and add --fenced"
	there := r.Fleet.Poller.AskAt(ctx, host.Host, addr)
	for _, vm := range r.Fleet.VMsOn(host.Name) {
		knownAbsent := vm.IsShutDown() || vm.Hypervisor == fleet.External || host.Report.Answered() && !host.FalseAddress
		if !knownAbsent && there.CopyOf(vm.Name) == nil {
			return outcome.Refusef("%s may still be running at %s's old address: no agent at %s says that it holds that VM\n  %s", vm.Name, host.Name, addr, cure)
		}
	}
	if r.proof.IsUnvouched(host.Name) && len(there.Copies) == 0 {
		return outcome.Refusef("%s has not reported since the store began again, so VMs that the ledger does not show may be running at its old address\n  %s", host.Name, cure)
	}
	return nil
}

// RestoreAddresses gives hosts their remembered addresses again, if they registered under other
// addresses while the store had no record of them.
func (r *Registry) RestoreAddresses(ctx context.Context) error {
	r.addressing.Lock()
	defer r.addressing.Unlock()
	r.Fleet.Poller.AskUnasked(ctx) // one may have a list with the new address
	current, err := r.Checkpoints.ReadLists(ctx)
	for _, missing := range current.Missing {
		if h, _ := r.Fleet.Host(missing.Name); err == nil && h.FalseAddress && !h.Forgotten {
			err = r.Ledger.UpdateHosts(ctx, []string{h.Name}, func(h *fleet.Host) { h.Addr = missing.Addr })
		}
	}
	return err
}
