package controller

import (
	"context"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// DiscardCopy stops a stray copy: one that runs on a host to which the ledger does not
// give the VM. That happens if an operator deletes the VM while its host is wrongly
// declared down. It refuses unless the VM is deleted, or runs where the ledger says.
func (c *Controller) DiscardCopy(ctx context.Context, req *ferryv1.DiscardCopyRequest) (*ferryv1.DiscardCopyResponse, error) {
	ctx, _, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	if _, known := c.fleet.Host(req.Host); !known {
		return nil, errorf(connect.CodeNotFound, "no host is named %q; see `ferry host list`", req.Host)
	}
	before, err := c.ledger.VM(ctx, req.Vm)
	if err != nil {
		return nil, err
	}
	c.fleet.Ask(ctx, req.Host, before.VM.Host)
	host, _ := c.fleet.Host(req.Host)
	owner, _ := c.fleet.Host(before.VM.Host)
	after, err := c.ledger.VM(ctx, req.Vm)
	switch {
	case err != nil:
		return nil, err
	case host.Report.Silent():
		return nil, fromAgent("discard the copy of "+req.Vm, req.Host, host.Report.Err)
	case !runs(host, req.Vm):
		return nil, errorf(connect.CodeNotFound, "%s runs no copy of %q; see `ferry audit`", req.Host, req.Vm)
	case after != before || before.VM.Move.UnderWay():
		return nil, errorf(connect.CodeFailedPrecondition, "%s is moving; repeat this command when the move has ended or been cancelled", req.Vm)
	case !audit.Misplaced(before.VM, req.Host):
		return nil, errorf(connect.CodeFailedPrecondition, "the copy on %s is %s itself, and no stray; to stop it for good, run `ferry vm delete %[2]s`", req.Host, req.Vm)
	case host.Report.Incarnation != before.Incarnation && !c.claimIsRefused(ctx, req.Vm, req.Host):
		return nil, errorf(connect.CodeFailedPrecondition, "%s has not yet told the store what it runs; repeat this command in a few seconds", req.Host)
	case before.Exists && !runs(owner, req.Vm):
		return nil, errorf(connect.CodeFailedPrecondition, "the ledger gives %s to %s, which is not known to run it, so the copy on %s may be the only one; see `ferry audit`", req.Vm, before.VM.Host, req.Host)
	}
	agent, err := c.fleet.Agent(req.Host)
	if err == nil {
		_, err = agent.Stop(ctx, connect.NewRequest(&agentv1.StopRequest{Vm: req.Vm, Term: c.fleet.Term()}))
		noteAction(ctx, req.Vm, err)
	}
	if err != nil {
		return nil, fromAgent("discard the copy of "+req.Vm, req.Host, err)
	}
	c.fleet.Ask(ctx, req.Host)
	return &ferryv1.DiscardCopyResponse{}, nil
}

// claimIsRefused has a host claim its copy's record, and reports whether the ledger
// contradicts that copy. After a restore, a host that holds a stray copy never comes to
// agree with the ledger, so that cannot be waited for.
func (c *Controller) claimIsRefused(ctx context.Context, vm, host string) bool {
	err := c.reassert(ctx, vm, host)
	// The host finds most contradictions itself. Only the store finds a deleted VM's tombstone.
	return connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeFailedPrecondition || ledger.DeniedAsDeleted(err)
}

// checkNoStrayWaits is for VMs that are about to be given to hosts. A host that runs a stray copy
// under one of those names would take that copy for the VM, and boot nothing.
func (c *Controller) checkNoStrayWaits(ctx context.Context, vms ...fleet.VM) error {
	var unsure []string // a report may be from before a deletion, and a new leader has none
	for _, vm := range vms {
		if host, _ := c.fleet.Host(vm.Host); runs(host, vm.Name) || host.Report.Asked.IsZero() {
			unsure = append(unsure, vm.Host)
		}
	}
	c.fleet.Ask(ctx, unsure...)
	for _, vm := range vms {
		if host, _ := c.fleet.Host(vm.Host); runs(host, vm.Name) {
			return errorf(connect.CodeFailedPrecondition, "%s cannot boot on %s, which runs a stray copy of that name\n  try: choose another host with --at; or %s", vm.Name, vm.Host, strayCure(vm.Name, vm.Host))
		}
	}
	return nil
}

// strayCure is the advice for a copy that runs on a host to which the ledger does not give it.
func strayCure(vm, host string) string {
	return "if " + vm + " was deleted while " + host + " was declared down, stop that copy: ferry vm discard " + vm + " " + host
}

// isStray reports whether a host's running copy contradicts the VM's record, which is
// zero if the ledger has none.
func isStray(host string, held *agentv1.Copy, record fleet.VM) bool {
	return fleet.Gate(held.Gate) == fleet.Running && audit.Misplaced(record, host)
}
