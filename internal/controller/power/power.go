package power

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// StopVMs shuts VMs down, or reboots them.
func (d *Driver) StopVMs(ctx context.Context, req *ferryv1.StopVMsRequest) (*ferryv1.StopVMsResponse, error) {
	grace := ferryv1.DefaultGrace
	if req.Grace != nil {
		grace = req.Grace.AsDuration()
	}
	if grace < 0 || grace > maxGrace {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "a guest may be given from 0 to %v to shut down, and not %v", maxGrace, grace)
	}
	// A repeated reboot must start what it has stopped, and checkNoneHasGone covers the rest of its group.
	if err := d.proof.CheckGroupsAreWhole(ctx, req.Names); err != nil && (!req.ToStartAgain || !outcome.IsRepeated(ctx)) {
		return nil, err
	}
	vms, err := d.eachVM(ctx, req.Names, func(name string) error {
		defer d.Jobs.Unprepare(ctx, name, "the VM is being stopped")()
		if err := d.Domains.AwaitTakeBack(ctx, name); err != nil {
			return err
		}
		goal := lifecycle.Goal{Kind: lifecycle.Stop, VM: name, Grace: grace, Sequence: req.Sequences[name]}
		if vm, _ := d.Fleet.VM(name); req.ToStartAgain {
			goal.Kind, goal.Avoid = lifecycle.Reboot, strings.Join(d.Jobs.ExclusionsOf(vm.Host), " ")
		}
		_, err := d.Reach(ctx, goal)
		if err == nil && !req.ToStartAgain {
			err = d.owner.CancelPendingBoot(ctx, name)
		}
		return err
	})
	if err == nil {
		err = checkNoneHasGone(req.Sequences, vms)
	}
	return &ferryv1.StopVMsResponse{Vms: vms, StartedAgain: req.ToStartAgain}, err
}

// StartVMs boots VMs that are stopped or lost.
func (d *Driver) StartVMs(ctx context.Context, req *ferryv1.StartVMsRequest) (*ferryv1.StartVMsResponse, error) {
	if err := d.proof.CheckGroupsAreWhole(ctx, req.Names); err != nil {
		return nil, err
	}
	if _, err := d.Fleet.Lookup.HostsOf(req.At); err != nil {
		return nil, err
	}
	if req.Fenced {
		if err := d.proof.CheckFenceOf(ctx, req.Names...); err != nil {
			return nil, err
		}
	}
	vms, err := d.eachVM(ctx, req.Names, func(name string) error {
		_, err := d.Reach(ctx, lifecycle.Goal{Kind: lifecycle.Start, VM: name, At: req.At, Fenced: req.Fenced, NewDisk: req.NewDisk, LoseState: req.LoseState})
		return err
	})
	return &ferryv1.StartVMsResponse{Vms: vms}, err
}

// eachVM calls do for the named VMs and groups, several at a time, and describes them afterwards.
func (d *Driver) eachVM(ctx context.Context, names []string, do func(name string) error) (after []*ferryv1.VM, err error) {
	if len(names) == 0 {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the VMs or groups")
	}
	vms, err := d.Fleet.Lookup.VMsNamed(names)
	if err != nil {
		return nil, err
	}
	for _, vm := range vms {
		if host, _ := d.Fleet.Host(vm.Host); !vm.Hypervisor.Abilities().Boots && vm.Hypervisor != fleet.Libvirt || host.Simulated {
			return nil, outcome.Refusef("Ferry does not run %s, and so cannot stop or start it; use the tool that runs it", vm.Name)
		}
	}
	if err := cmp.Or(leader.ForEach(vms, func(_ int, vm fleet.VM) error { return do(vm.Name) }), d.Fleet.Sync(ctx)); err != nil {
		return nil, err
	}
	for _, vm := range vms {
		if now, known := d.Fleet.VM(vm.Name); known {
			after = append(after, d.DescribeVM(now))
		}
	}
	return after, nil
}

// UseConsole passes on what an operator types, and what the guest has written.
func (d *Driver) UseConsole(ctx context.Context, req *ferryv1.UseConsoleRequest) (*ferryv1.UseConsoleResponse, error) {
	vm, known := d.Fleet.Describe(req.Name)
	switch {
	case !known:
		return nil, outcome.Errorf(connect.CodeNotFound, "no VM is named %q; see `ferry vm list`", req.Name)
	case slices.Contains([]string{ferryv1.Stopped, ferryv1.Lost}, vm.State):
		return nil, outcome.Refusef("%s is %s, and so has no console\n  try: ferry vm start %[1]s", vm.Name, vm.State)
	case len(req.Input) > ferryv1.MaxConsoleInput:
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "a console takes at most %d bytes at a time", ferryv1.MaxConsoleInput)
	}
	request := &agentv1.ConsoleRequest{Vm: vm.Name, Input: req.Input}
	if req.After.GetSequence() == vm.Sequence {
		request.Offset = req.After.GetOffset()
	}
	answer, err := d.Fleet.AgentOf(vm.Host).Console(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, outcome.FromAgent("use the console of "+vm.Name, vm.Host, err)
	}
	return &ferryv1.UseConsoleResponse{Output: answer.Msg.Output, End: &ferryv1.ConsolePosition{Sequence: vm.Sequence, Offset: answer.Msg.Next}}, nil
}

// checkNoneHasGone fails if a reboot has ended without one of the VMs that it began with, as it does
// if the store is wiped while that VM is shut down.
func checkNoneHasGone(before map[string]uint32, after []*ferryv1.VM) error {
	gone := maps.Clone(before)
	for _, vm := range after {
		delete(gone, vm.Spec.Name)
	}
	if len(gone) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(gone))
	return outcome.Failf("not every VM was rebooted: the ledger has lost %d, such as %s, to a deletion or to a wipe of the store\n  try: check `ferry vm list`, and create again what is missing", len(names), strings.Join(names[:min(len(names), outcome.MaxNamesInError)], ", "))
}
