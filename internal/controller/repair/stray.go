package repair

import (
	"context"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// DiscardCopy stops a stray copy: one that runs on a host to which the ledger does not
// give the VM. That happens if an operator deletes the VM while its host is wrongly
// declared down. It refuses unless the VM is deleted, or runs where the ledger says.
func (m *Mender) DiscardCopy(ctx context.Context, req *ferryv1.DiscardCopyRequest) (*ferryv1.DiscardCopyResponse, error) {
	if _, known := m.Fleet.Host(req.Host); !known {
		return nil, outcome.Errorf(connect.CodeNotFound, "no host is named %q; see `ferry host list`", req.Host)
	}
	before, err := m.Ledger.VM(ctx, req.Vm)
	if err != nil {
		return nil, err
	}
	m.Fleet.Poller.Insist(ctx, req.Host, before.VM.Host)
	host, _ := m.Fleet.Host(req.Host)
	owner, _ := m.Fleet.Host(before.VM.Host)
	after, err := m.Ledger.VM(ctx, req.Vm)
	switch {
	case err != nil:
		return nil, err
	case host.Report.Silent():
		return nil, outcome.FromAgent("discard the copy of "+req.Vm, req.Host, host.Report.Err)
	case !host.Report.Runs(req.Vm):
		return nil, outcome.Errorf(connect.CodeNotFound, "%s runs no copy of %q; see `ferry audit`", req.Host, req.Vm)
	case after != before || before.VM.Move.UnderWay():
		return nil, outcome.Refusef("%s is moving; repeat this command when the move has ended or been cancelled", req.Vm)
	case !audit.Misplaced(before.VM, req.Host):
		return nil, outcome.Refusef("the copy on %s is %s itself, and no stray; to stop it for good, run `ferry vm delete %[2]s`", req.Host, req.Vm)
	case host.Report.Incarnation != before.Incarnation && !m.claimIsRefused(ctx, req.Vm, req.Host):
		return nil, outcome.Refusef("%s has not yet told the store what it runs; repeat this command in a few seconds", req.Host)
	case before.Exists && !owner.Report.Runs(req.Vm):
		return nil, outcome.Refusef("the ledger gives %s to %s, which is not known to run it, so the copy on %s may be the only one; see `ferry audit`", req.Vm, before.VM.Host, req.Host)
	}
	_, err = m.Fleet.AgentOf(req.Host).Stop(ctx, connect.NewRequest(&agentv1.StopRequest{Vm: req.Vm, Term: m.Fleet.Term()}))
	outcome.NoteAction(ctx, req.Vm, err)
	if err != nil {
		return nil, outcome.FromAgent("discard the copy of "+req.Vm, req.Host, err)
	}
	m.Fleet.Poller.Ask(ctx, req.Host)
	return &ferryv1.DiscardCopyResponse{}, nil
}

// claimIsRefused has a host claim its copy's record, and reports whether the ledger
// contradicts that copy. After a restore, a host that holds a stray copy never comes to
// agree with the ledger, so that cannot be waited for.
func (m *Mender) claimIsRefused(ctx context.Context, vm, host string) bool {
	err := m.reassert(ctx, vm, host)
	// The host finds most contradictions itself. Only the store finds a deleted VM's tombstone.
	return connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeFailedPrecondition || ledger.DeniedAsDeleted(err)
}

// CheckNoStrayWaits fails if a VM is about to be given to a host that runs a stray copy of the same
// name. The host would take that copy for the VM, and boot nothing.
func (m *Mender) CheckNoStrayWaits(ctx context.Context, vms ...fleet.VM) error {
	var unsure []string // a report may be from before a deletion, and a new leader has none
	for _, vm := range vms {
		if host, _ := m.Fleet.Host(vm.Host); host.Report.Runs(vm.Name) || host.Report.Asked.IsZero() {
			unsure = append(unsure, vm.Host)
		}
	}
	m.Fleet.Poller.Ask(ctx, unsure...)
	for _, vm := range vms {
		if host, _ := m.Fleet.Host(vm.Host); host.Report.Runs(vm.Name) {
			return outcome.Refusef("%s cannot boot on %s, which runs a stray copy of that name\n  try: choose another host with --at; or %s", vm.Name, vm.Host, StrayCure(vm.Name, vm.Host))
		}
	}
	return nil
}

// StrayCure is the advice for a copy that runs on a host to which the ledger does not give it.
func StrayCure(vm, host string) string {
	return "if " + vm + " was deleted while " + host + " was declared down, stop that copy: ferry vm discard " + vm + " " + host
}

// IsStray reports whether a host's running copy contradicts the VM's record, which is
// zero if the ledger has none.
func IsStray(host string, held *agentv1.Copy, record fleet.VM) bool {
	return fleet.Gate(held.Gate) == fleet.Running && audit.Misplaced(record, host)
}
