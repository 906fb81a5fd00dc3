package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// A VM that does not run goes to another host in three steps, so that two hosts never run it:
//
//  1. Its record says "stopped". From then on its host refuses to boot it.
//  2. Its host confirms that it holds no copy and is launching none, or is declared down. Until
//     it has confirmed that once, the record says "may be booting", and a host that is down needs --fenced.
//  3. That same record is swapped for one that names the other host.

// StopVMs shuts VMs down.
func (c *Controller) StopVMs(ctx context.Context, req *ferryv1.StopVMsRequest) (*ferryv1.StopVMsResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	grace := ferryv1.DefaultGrace
	if req.Grace != nil {
		grace = req.Grace.AsDuration()
	}
	if grace < 0 || grace > maxGrace {
		return nil, errorf(connect.CodeInvalidArgument, "a guest may be given from 0 to %v to shut down, and not %v", maxGrace, grace)
	}
	vms, err := c.eachVM(ctx, req.Names, func(name string) error {
		defer t.jobs.Unprepare(ctx, name, "the VM is being stopped")()
		return c.stopVM(ctx, t, name, grace, req.ToStartAgain)
	})
	return &ferryv1.StopVMsResponse{Vms: vms}, err
}

// StartVMs boots VMs that are stopped or lost.
func (c *Controller) StartVMs(ctx context.Context, req *ferryv1.StartVMsRequest) (*ferryv1.StartVMsResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	vms, err := c.eachVM(ctx, req.Names, func(name string) error { return c.startVM(ctx, t, name, req) })
	return &ferryv1.StartVMsResponse{Vms: vms}, err
}

// eachVM calls do for the named VMs and groups, several at a time, and describes them afterwards.
func (c *Controller) eachVM(ctx context.Context, names []string, do func(name string) error) (after []*ferryv1.VM, err error) {
	if len(names) == 0 {
		return nil, errorf(connect.CodeInvalidArgument, "name the VMs or groups")
	}
	vms, err := c.fleet.VMsNamed(names)
	if err != nil {
		return nil, err
	}
	var calls errgroup.Group
	calls.SetLimit(maxParallelVMs)
	for _, vm := range vms {
		if host, _ := c.fleet.Host(vm.Host); !vm.Hypervisor.Abilities().Boots || host.Simulated {
			return nil, errorf(connect.CodeFailedPrecondition, "Ferry does not run %s, and so cannot stop or start it; use the tool that runs it", vm.Name)
		}
	}
	for _, vm := range vms {
		calls.Go(func() error { return do(vm.Name) })
	}
	if err := cmp.Or(calls.Wait(), c.fleet.Sync(ctx)); err != nil {
		return nil, err
	}
	for _, vm := range vms {
		if now, known := c.fleet.VM(vm.Name); known {
			after = append(after, c.describeVM(now))
		}
	}
	return after, nil
}

// currentVM returns a VM in the state that its hosts report now.
func (c *Controller) currentVM(ctx context.Context, name string) (inventory.VM, error) {
	if err := c.fleet.Sync(ctx); err != nil {
		return inventory.VM{}, err
	}
	vm, known := c.currentVMs(ctx, name)[name]
	if !known {
		return vm, errorf(connect.CodeNotFound, "%s has just been deleted", name)
	}
	return vm, nil
}

func (c *Controller) stopVM(ctx context.Context, t *term, name string, grace time.Duration, toStartAgain bool) error {
	vm, err := c.currentVM(ctx, name)
	host, _ := c.fleet.Host(vm.Host)
	switch {
	case err != nil || vm.State == ferryv1.Stopped:
		return err
	case vm.State == ferryv1.InDoubt:
		return stillInDoubt(vm.Name)
	case vm.State == ferryv1.Moving:
		return stillMoving(vm.VM)
	case host.Report.Silent():
		return ownerSilent(vm.VM)
	}
	if host.Report.CopyOf(vm.Name) == nil {
		if err := c.checkRunsNowhereElse(ctx, vm.VM, false); err != nil {
			return err
		}
	}
	if toStartAgain {
		if err := c.checkMayStartAgain(ctx, t, vm, host); err != nil {
			return errorf(connect.CodeFailedPrecondition, "%s was left running, because it could not be started again: %s", vm.Name, messageOf(err))
		}
	}
	if err := c.shutDown(ctx, vm.VM, grace); err != nil {
		return err
	}
	// The host has recorded the stop, unless the VM was lost already.
	switch vm, err = c.currentVM(ctx, name); {
	case err != nil || vm.IsShutDown():
		return err
	case vm.State != ferryv1.Lost:
		return errorf(connect.CodeAborted, "%s is %s, and not stopped: something else is starting or moving it; repeat this command", name, vm.State)
	}
	if err := c.checkNoCopyRuns(ctx, vm, false); err != nil {
		return err
	}
	_, err = c.markStopped(ctx, vm.VM)
	return err
}

// checkMayStartAgain foresees what would refuse the start of a VM that is about to be stopped.
func (c *Controller) checkMayStartAgain(ctx context.Context, t *term, vm inventory.VM, host inventory.Host) error {
	if err := c.checkRunsNowhereElse(ctx, vm.VM, false); err != nil || !host.Cordoned && !host.Down {
		return err
	}
	return t.jobs.WithRoom(func(room plan.Fleet) error {
		if _, err := newSite(room).place(vm.Spec, ""); err != nil {
			return fmt.Errorf("%s is cordoned, and %s", vm.Host, messageOf(err))
		}
		return nil
	})
}

func (c *Controller) shutDown(ctx context.Context, vm fleet.VM, grace time.Duration) error {
	defer c.fleet.Booting(vm.Name)()
	agent, err := c.fleet.Agent(vm.Host)
	if err == nil {
		_, err = agent.ShutDown(ctx, connect.NewRequest(&agentv1.ShutDownRequest{Vm: vm.Name, Sequence: vm.Sequence, GraceNs: int64(grace)}))
	}
	if err != nil {
		return fromAgent("stop "+vm.Name, vm.Host, err)
	}
	return nil
}

// startVM boots a VM in a place, or on its own host if the place is empty and that has room.
func (c *Controller) startVM(ctx context.Context, t *term, name string, req *ferryv1.StartVMsRequest) error {
	at := req.At
	vm, err := c.currentVM(ctx, name)
	if err != nil {
		return err
	}
	host, _ := c.fleet.Host(vm.Host)
	if runs := ferryv1.Runs(vm.State) || vm.State == ferryv1.Moving && !host.Report.Silent(); runs && plan.In(host.Host, at) {
		return nil
	} else if runs {
		return errorf(connect.CodeFailedPrecondition, "%s is already running, on %s\n  try: ferry move %[1]s --to %[3]s", name, vm.Host, at)
	}
	if err := c.checkNoCopyRuns(ctx, vm, req.Fenced); err != nil {
		return err
	}
	record := vm.VM
	if !record.IsShutDown() {
		record, err = c.markStopped(ctx, record)
		if err != nil {
			return err
		}
	}
	defer c.fleet.Booting(name)()
	record, err = c.assign(ctx, t, record, at)
	if err != nil {
		return err
	}
	if at != "" {
		t.jobs.ForgetHomes([]string{name})
	}
	if req.NewDisk && record.Guest.Disk != "" {
		record, err = c.recordDisk(ctx, record)
	}
	if err == nil {
		record, err = c.start(ctx, record)
	}
	if err != nil {
		c.noteFailedBoot(ctx, record, err)
		return fromAgent("boot "+name, record.Host, err)
	}
	if vm.Stale || vm.Reclaimed {
		c.outbidOldRoutes(ctx)
	}
	return nil
}

// noteFailedBoot leaves a VM stopped, and not lost, if its host has refused to boot it.
func (c *Controller) noteFailedBoot(ctx context.Context, vm fleet.VM, refusal error) {
	if !bootWasRefused(refusal) {
		return // the VM may yet boot
	}
	if _, err := c.markStopped(ctx, vm); err != nil {
		slog.Warn("a VM that failed to boot will be listed as lost", "vm", vm.Name, "error", err)
	}
}

// checkNoCopyRuns fails unless the VM is known not to run. A host that does not answer may only
// be cut off, so for a VM that was running there that takes the operator's word.
func (c *Controller) checkNoCopyRuns(ctx context.Context, vm inventory.VM, fenced bool) error {
	if vm.State == ferryv1.InDoubt {
		return stillInDoubt(vm.Name)
	}
	for _, name := range holders(vm.VM) {
		switch host, registered := c.fleet.Host(name); {
		case host.Report.Answered() && host.Report.CopyOf(vm.Name) == nil:
		case host.Report.Answered():
			return errorf(connect.CodeFailedPrecondition, "%s still holds a copy of %s\n  try: wait a few seconds, and check `ferry vm list %[2]s`", name, vm.Name)
		case registered && !host.Down:
			return errorf(connect.CodeFailedPrecondition, "%s belongs to %s, whose agent does not answer\n  try: %s; then repeat this command", vm.Name, name, inventory.Revive(name))
		case !vm.IsShutDown() && !fenced:
			return errorf(connect.CodeFailedPrecondition, "%s was not shut down, and may still be running on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, name)
		}
	}
	return c.checkRunsNowhereElse(ctx, vm.VM, fenced)
}

// markStopped is steps 1 and 2, for a VM that was not shut down by its host. A host's report
// leaves out a copy that is still being launched, so only step 2 shows that the VM does not run.
func (c *Controller) markStopped(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	vm, err := c.renew(ctx, vm, func(next *fleet.VM) {
		next.Stopped = true
		next.MayBeBooting = true
	})
	if err != nil {
		return vm, err
	}
	if err := c.confirmAbsent(ctx, vm); err != nil {
		return vm, err
	}
	confirmed := vm
	confirmed.MayBeBooting = false
	return c.replace(ctx, vm, confirmed)
}

// assign is steps 2 and 3. It chooses the host that is to boot a stopped VM, and returns the
// record under which that host may.
func (c *Controller) assign(ctx context.Context, t *term, vm fleet.VM, at string) (next fleet.VM, err error) {
	if err := c.confirmAbsent(ctx, vm); err != nil {
		return vm, err
	}
	err = t.jobs.WithRoom(func(room plan.Fleet) error {
		host, err := newSite(room).placeAgain(vm.Spec, at, vm.Host)
		if err == nil {
			next, err = c.renew(ctx, vm, func(next *fleet.VM) { next.Host = host })
		}
		return err
	})
	return next, err
}

// reassign is steps 2 and 3 for a drain, which leaves the VM stopped.
func (c *Controller) reassign(ctx context.Context, vm fleet.VM, to string) error {
	if err := c.checkRunsNowhereElse(ctx, vm, false); err != nil {
		return err
	}
	if err := c.confirmAbsent(ctx, vm); err != nil {
		return err
	}
	_, err := c.renew(ctx, vm, func(next *fleet.VM) {
		next.Host = to
		next.Stopped = true
	})
	return err
}

// confirmAbsent is step 2, for a record that says "stopped".
func (c *Controller) confirmAbsent(ctx context.Context, vm fleet.VM) error {
	host, registered := c.fleet.Host(vm.Host)
	if !registered || host.Down && host.Report.Silent() {
		return nil
	}
	agent, err := c.fleet.Agent(vm.Host)
	if err == nil {
		_, err = agent.ConfirmAbsent(ctx, connect.NewRequest(&agentv1.ConfirmAbsentRequest{Vm: vm.Name}))
	}
	if err != nil {
		return fromAgent("confirm that "+vm.Name+" is stopped", vm.Host, err)
	}
	return nil
}

// renew replaces the record of a VM that does not run by one with a higher sequence, a new
// permit and no move, as edited. It fails if the record has changed, as it does when a
// destination settles its move.
func (c *Controller) renew(ctx context.Context, vm fleet.VM, edit func(next *fleet.VM)) (fleet.VM, error) {
	if _, err := audit.Outbid(vm, 0); err != nil {
		return vm, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	next := handover.Reboot(handover.Record{VM: vm, Exists: true, Incarnation: c.fleet.Incarnation()})
	edit(&next)
	next.Permit = c.authority.PermitToRun(next)
	return c.replace(ctx, vm, next)
}

// replace swaps a VM's record, and returns once the inventory shows the new one.
func (c *Controller) replace(ctx context.Context, vm, next fleet.VM) (fleet.VM, error) {
	_, swapped, err := c.ledger.Swap(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: next.Incarnation}, next)
	if err != nil {
		return vm, err
	}
	if !swapped {
		return vm, errorf(connect.CodeFailedPrecondition, "the record of %s has just changed, so Ferry has left the VM alone\n  try: check `ferry vm list %[1]s`, and repeat this command if need be", vm.Name)
	}
	return next, c.fleet.Sync(ctx)
}

// UseConsole passes on what an operator types, and what the guest has written.
func (c *Controller) UseConsole(ctx context.Context, req *ferryv1.UseConsoleRequest) (*ferryv1.UseConsoleResponse, error) {
	ctx, _, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	vm, known := c.fleet.Describe(req.Name)
	switch {
	case !known:
		return nil, errorf(connect.CodeNotFound, "no VM is named %q; see `ferry vm list`", req.Name)
	case slices.Contains([]string{ferryv1.Stopped, ferryv1.Lost}, vm.State):
		return nil, errorf(connect.CodeFailedPrecondition, "%s is %s, and so has no console\n  try: ferry vm start %[1]s", vm.Name, vm.State)
	case len(req.Input) > ferryv1.MaxConsoleInput:
		return nil, errorf(connect.CodeInvalidArgument, "a console takes at most %d bytes at a time", ferryv1.MaxConsoleInput)
	}
	request := &agentv1.ConsoleRequest{Vm: vm.Name, Input: req.Input}
	if req.After.GetSequence() == vm.Sequence {
		request.Offset = req.After.GetOffset()
	}
	agent, err := c.fleet.Agent(vm.Host)
	if err != nil {
		return nil, err
	}
	answer, err := agent.Console(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, fromAgent("use the console of "+vm.Name, vm.Host, err)
	}
	return &ferryv1.UseConsoleResponse{Output: answer.Msg.Output, End: &ferryv1.ConsolePosition{Sequence: vm.Sequence, Offset: answer.Msg.Next}}, nil
}

func stillInDoubt(vm string) error {
	return errorf(connect.CodeFailedPrecondition, "%s is in doubt: the destination of its move vanished\n  try: ferry recover %[1]s", vm)
}

func stillMoving(vm fleet.VM) error {
	return errorf(connect.CodeFailedPrecondition, "%s is moving from %s to %s; wait for the move to end, or cancel its job (see `ferry history`)", vm.Name, vm.Move.From, vm.Move.To)
}

// messageOf is an error's text without the API's code.
func messageOf(err error) string {
	if api := new(connect.Error); errors.As(err, &api) {
		return api.Message()
	}
	return err.Error()
}
