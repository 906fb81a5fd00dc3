// Package settings changes VMs' policies and virtual IPs, tenants' networks, what domains may use
// and what the storage can spare. It tells the hosts of each change that they would not look for.
//
// It refuses to change a record if the VM's host may have newer settings than the record.
package settings

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"sync"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/fleet"
)

// An Editor changes settings during one term. It is safe for concurrent use.
type Editor struct {
	*leader.Term
	proof  *proof.Prover
	mender *repair.Mender

	changing sync.Mutex // held from the storing of notices until their VMs' records have changed

	changingStorage sync.Mutex // so that the jobs go by the rate that was stored last
}

// New returns the Editor of a term.
func New(t *leader.Term, prover *proof.Prover, mender *repair.Mender) *Editor {
	return &Editor{Term: t, proof: prover, mender: mender}
}

// SetPolicy changes VMs' policies, one by one.
func (e *Editor) SetPolicy(ctx context.Context, req *ferryv1.SetPolicyRequest) (*ferryv1.SetPolicyResponse, error) {
	if len(req.Names) == 0 {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the VMs or groups whose policy is to change")
	}
	if err := e.proof.CheckGroupsAreWhole(ctx, req.Names); err != nil {
		return nil, err
	}
	vms, err := e.Fleet.Lookup.VMsNamed(req.Names)
	if err != nil {
		return nil, err
	}
	if err := e.proof.CheckSettingsAreLatest(ctx, vms); err != nil {
		return nil, err
	}
	for _, vm := range vms { // before any is changed, or has a prepared copy thrown away
		next, err := req.Policy.Apply(vm.Policy)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if next.Require != "" && next.Require != vm.Policy.Require || next.RestartIfStuck && !vm.Policy.RestartIfStuck {
			// An agent of the last release, which names no software, could neither send nor receive such a VM.
			isOld := func(h *inventory.Host) bool {
				return h.Report.Addr.IsValid() && h.Report.Software == nil && (!h.Down || h.Name == vm.Host)
			}
			if old := e.Fleet.HostsWhere(isOld); len(old) > 0 {
				return nil, outcome.Refusef("the agent of %s is too old for --require and --if-stuck restart\n  try: upgrade every agent first", old[0].Name)
			}
		}
	}
	response := &ferryv1.SetPolicyResponse{}
	var restarting []string
	for _, vm := range vms {
		defer e.Jobs.Unprepare(ctx, vm.Name, "the VM's policy is being changed")()
		vm, err := e.changeSettings(ctx, vm, "policy", func(vm *fleet.VM) (err error) {
			vm.Policy, err = req.Policy.Apply(vm.Policy)
			return err
		})
		if err != nil {
			return nil, err
		}
		if req.Policy.GetIfStuck() == ferryv1.IfStuckBlock && e.Fleet.Work.IsRestarting(vm.Name) {
			restarting = append(restarting, vm.Name)
		}
		response.Vms = append(response.Vms, e.DescribeVM(vm))
	}
	current, err := e.Backup.Update(ctx, nil)
	e.Backup.SaveRecords(ctx, current)
	e.announcePolicies(ctx, vms)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return nil, err // the register may lack the change, so the client asks the next leader
	}
	if len(req.Policy.GetRequire()) > 0 {
		err = e.Jobs.AwaitForbiddenMoves(ctx)
	}
	if err == nil && len(restarting) > 0 {
		err = outcome.Failf("the policy has been changed, but a drain had already begun to restart %s, and goes on; see `ferry events`", strings.Join(restarting, ", "))
	}
	response.Warnings = e.Fleet.Misplaced(vms)
	return response, err
}

// announcePolicies has the VMs' hosts read their records again. A move reads its
// VM's policy from the ledger anyway; this is so that a store that loses its disks
// is given the new policy back, and not the old one. A host that does not answer
// reads the record when its agent next starts, or the VM next moves.
func (e *Editor) announcePolicies(ctx context.Context, vms []fleet.VM) {
	ctx, cancel := context.WithTimeout(ctx, announcePolicyTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, vm := range vms {
		if vm.Stopped {
			continue // it reads its record when it starts
		}
		calls.Go(func() {
			if err := e.HaveRecordRead(ctx, vm); err != nil {
				slog.Warn("a host has not yet heard of a VM's new policy", "vm", vm.Name, "host", vm.Host, "error", err)
			}
		})
	}
	calls.Wait()
}

// changeSettings signs and writes a VM's settings as edit leaves them. A moving VM's cannot change,
// because its destination has read the record already.
func (e *Editor) changeSettings(ctx context.Context, checked fleet.VM, what string, edit func(*fleet.VM) error) (fleet.VM, error) {
	entry, err := e.Ledger.VM(ctx, checked.Name)
	for swapped := false; err == nil && !swapped; {
		vm := entry.VM
		switch {
		case !entry.Exists || vm.NIC != checked.NIC:
			return vm, outcome.Errorf(connect.CodeNotFound, "%s has just been deleted", checked.Name)
		case vm.Move.UnderWay():
			return vm, outcome.Refusef("%s is moving, and its %s cannot change meanwhile; repeat this command when the move has ended", vm.Name, what)
		}
		if err := edit(&vm); err != nil {
			return vm, connect.NewError(connect.CodeInvalidArgument, err)
		}
		vm.Spec = e.Authority.SignSettings(vm.Spec)
		entry, swapped, err = e.Ledger.Swap(ctx, entry, vm)
	}
	return entry.VM, err
}
