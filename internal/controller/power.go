package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A VM that does not run goes to another host in three steps, so that two hosts never run it:
//
//  1. Its record says "stopped". From then on its host refuses to boot it.
//  2. Its host confirms that it holds no copy and is launching none, or is declared down. Until
//     it has confirmed that once, the record says "may be booting", and a host that is down needs --fenced.
//  3. That same record is swapped for one that names the other host.

// StopVMs shuts VMs down, or reboots them.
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
	// A repeated reboot must start what it has stopped, and checkNoneHasGone covers the rest of its group.
	if err := c.checkGroupsAreWhole(ctx, req.Names); err != nil && (!req.ToStartAgain || !isRepeated(ctx)) {
		return nil, err
	}
	vms, err := c.eachVM(ctx, req.Names, func(name string) error {
		defer t.jobs.Unprepare(ctx, name, "the VM is being stopped")()
		if req.ToStartAgain {
			return c.rebootVM(ctx, t, name, grace, req.Sequences[name])
		}
		return c.stopDespiteReboot(ctx, t, name, grace)
	})
	if err == nil {
		err = checkNoneHasGone(req.Sequences, vms)
	}
	return &ferryv1.StopVMsResponse{Vms: vms, StartedAgain: req.ToStartAgain}, err
}

// StartVMs boots VMs that are stopped or lost.
func (c *Controller) StartVMs(ctx context.Context, req *ferryv1.StartVMsRequest) (*ferryv1.StartVMsResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.checkGroupsAreWhole(ctx, req.Names); err != nil {
		return nil, err
	}
	if _, err := c.fleet.HostsOf(req.At); err != nil {
		return nil, err
	}
	options := startOptions{at: req.At, fenced: req.Fenced, newDisk: req.NewDisk}
	vms, err := c.eachVM(ctx, req.Names, func(name string) error { return c.startVM(ctx, t, name, options) })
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

func (c *Controller) stopVM(ctx context.Context, name string, grace time.Duration) error {
	vm, err := c.currentVM(ctx, name)
	if err != nil || vm.State == ferryv1.Stopped {
		return err
	}
	if err := c.checkMayStop(ctx, vm); err != nil {
		return err
	}
	return c.stopChecked(ctx, vm, grace)
}

func (c *Controller) checkMayStop(ctx context.Context, vm inventory.VM) error {
	switch host, _ := c.fleet.Host(vm.Host); {
	case vm.State == ferryv1.InDoubt:
		return stillInDoubt(vm.Name)
	case vm.State == ferryv1.Moving:
		return stillMoving(vm.VM)
	case host.Report.Silent():
		return c.ownerSilent(vm.VM)
	case host.Report.CopyOf(vm.Name) == nil:
		return c.checkRunsNowhereElse(ctx, vm.VM, false)
	}
	return nil
}

// stopChecked stops a VM for which checkMayStop has passed.
func (c *Controller) stopChecked(ctx context.Context, vm inventory.VM, grace time.Duration) (err error) {
	name := vm.Name
	if err := c.shutDown(ctx, vm, grace); err != nil {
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

func (c *Controller) shutDown(ctx context.Context, vm inventory.VM, grace time.Duration) error {
	defer c.fleet.Booting(vm.Name)()
	agent, err := c.fleet.Agent(vm.Host)
	if err == nil {
		err = c.repeatWhileOvertaken(func(term *agentv1.Term) error {
			_, err := agent.ShutDown(ctx, connect.NewRequest(&agentv1.ShutDownRequest{Vm: vm.Name, Sequence: vm.Sequence, GraceNs: int64(grace), Term: term}))
			return err
		})
		if vm.State != ferryv1.Lost {
			noteAction(ctx, vm.Name, err)
		}
	}
	if err != nil {
		return fromAgent("stop "+vm.Name, vm.Host, err)
	}
	return nil
}

type startOptions struct {
	at      string
	among   []string // if there are any, the only hosts of that place that may be chosen
	fenced  bool
	newDisk bool
	mayStay bool // on its own host, if no host will take it: see stay
}

// startVM boots a VM in a place, or on its own host if the place is empty and that has room.
func (c *Controller) startVM(ctx context.Context, t *term, name string, options startOptions) error {
	at := options.at
	vm, err := c.currentVM(ctx, name)
	if err == nil && vm.DisksID() != "" && !ferryv1.Runs(vm.State) && !vm.Move.UnderWay() && !options.newDisk {
		if err = c.disks.Locate(ctx, vm.VM); err == nil {
			vm, err = c.currentVM(ctx, name)
		}
	}
	if err != nil {
		return err
	}
	host, _ := c.fleet.Host(vm.Host)
	moving := vm.State == ferryv1.Moving && !host.Report.Silent()
	if moving {
		if vm, err = c.awaitRunningCopy(ctx, vm); err != nil {
			return err
		}
		host, _ = c.fleet.Host(vm.Host)
	}
	if runs := moving || ferryv1.Runs(vm.State); runs && plan.In(host.Host, at) {
		return nil
	} else if runs {
		return errorf(connect.CodeFailedPrecondition, "%s is already running, on %s\n  try: ferry move %[1]s --to %[3]s", name, vm.Host, at)
	}
	if err := c.checkMayStart(ctx, t, vm, options); err != nil {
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
	record, err = c.assign(ctx, t, record, options)
	if err != nil {
		return err
	}
	if record.Host == vm.Host && record.Guest.Disk != "" {
		options.at = vm.Host // if it refuses the disk, another host may see only an old copy of that
	}
	if options.newDisk && record.Guest.Disk != "" {
		record, err = c.recordDisk(ctx, record)
	}
	if err == nil {
		record, err = c.startOnAFitHost(ctx, t, record, options)
	}
	if at != "" && !bootWasRefused(err) {
		t.jobs.ForgetHomes([]string{name})
	}
	if err != nil {
		c.noteFailedBoot(ctx, record, err)
		c.giveBack(ctx, vm.VM)
		return fromAgent("boot "+name, record.Host, err)
	}
	if vm.Stale || vm.Reclaimed {
		c.outbidOldRoutes(ctx)
	}
	return nil
}

// checkMayStart makes the checks of a start that can be made before its first write.
func (c *Controller) checkMayStart(ctx context.Context, t *term, vm inventory.VM, options startOptions) error {
	if err := c.checkNoCopyRuns(ctx, vm, options.fenced); err != nil {
		return err
	}
	if err := c.checkUncontested(ctx, vm.VM, options.newDisk); err != nil {
		return err
	}
	if vm.Guest.Disk != "" && (vm.Guest.DiskID == "" || options.newDisk) {
		if err := c.checkLedgerIsWhole(ctx, "the disk "+vm.Guest.Disk); err != nil {
			return err
		}
	}
	if vm.Stopped || options.mayStay {
		return nil
	}
	// A lost VM is marked as stopped before it is placed, and until then takes room on its host.
	return t.jobs.WithRoom(func(room plan.Fleet) error {
		site := newSite(room)
		site.vacate(vm.VM)
		_, err := site.placeAgain(vm.Spec, options.at, vm.Host)
		return err
	})
}

// awaitRunningCopy is for a VM that is moving, and may be paused on its source with its
// destination gone. It returns the VM once one of the two has said that it runs it.
func (c *Controller) awaitRunningCopy(ctx context.Context, vm inventory.VM) (_ inventory.VM, err error) {
	for until := time.Now().Add(reportsTimeout); err == nil; vm, err = c.currentVM(ctx, vm.Name) {
		for _, name := range holders(vm.VM) {
			if host, _ := c.fleet.Host(name); runs(host, vm.Name) && !host.Report.CopyOf(vm.Name).GetPaused() {
				return vm, nil
			}
		}
		if vm.State == ferryv1.InDoubt {
			return vm, stillInDoubt(vm.Name)
		}
		if time.Now().After(until) || !wait.For(ctx, reportsInterval) {
			return vm, errorf(connect.CodeAborted, "%s was moving, and no host says that it runs now\n  try: check `ferry vm list %[1]s`, and repeat this command", vm.Name)
		}
	}
	return vm, err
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

// giveBack returns a stopped VM to its host after another has refused to boot it, so that the refusal
// changes nothing. If it cannot, the call's error says that the VM was changed.
func (c *Controller) giveBack(ctx context.Context, before fleet.VM) {
	now, _ := c.fleet.VM(before.Name)
	if before.IsShutDown() && now.IsShutDown() && now.Host != before.Host {
		_ = c.reassign(ctx, now, before.Host)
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
func (c *Controller) assign(ctx context.Context, t *term, vm fleet.VM, options startOptions) (next fleet.VM, err error) {
	if err := c.confirmAbsent(ctx, vm); err != nil {
		return vm, err
	}
	err = t.jobs.WithRoom(func(room plan.Fleet) error {
		// Under the lock, so that of two rivals which are started at once only one passes.
		if err := c.checkNoRivalRuns(vm, options.newDisk); err != nil {
			return err
		}
		host, err := newSite(room).only(options.among).placeAgain(vm.Spec, options.at, vm.Host)
		if err == nil && host != vm.Host {
			err = c.checkNoStrayWaits(ctx, fleet.VM{Spec: vm.Spec, Host: host})
		}
		if err != nil && options.mayStay {
			next, err = c.stay(ctx, vm)
		} else if err == nil {
			next, err = c.renew(ctx, vm, func(next *fleet.VM) { next.Host = host })
		}
		return err
	})
	return next, err
}

// giveStopped is reassign for a VM that may be lost, as one is whose disk left just as it was started.
func (c *Controller) giveStopped(ctx context.Context, vm fleet.VM, to string) error {
	if !vm.Stopped {
		now, err := c.currentVM(ctx, vm.Name)
		if err == nil {
			err = c.checkNoCopyRuns(ctx, now, false)
		}
		if err == nil {
			vm, err = c.markStopped(ctx, vm)
		}
		if err != nil {
			return err
		}
	}
	return c.reassign(ctx, vm, to)
}

// reassign is steps 2 and 3 for a drain, which leaves the VM stopped.
func (c *Controller) reassign(ctx context.Context, vm fleet.VM, to string) error {
	if err := c.checkRunsNowhereElse(ctx, vm, false); err != nil {
		return err
	}
	if c.checkNoStrayWaits(ctx, fleet.VM{Spec: vm.Spec, Host: to}) != nil {
		return fmt.Errorf("%w: %s runs a stray copy of that name; see `ferry audit`", jobs.ErrUnfitHost, to)
	}
	if err := c.confirmAbsent(ctx, vm); err != nil {
		return err
	}
	defer c.fleet.HandingOver(vm)()
	next, err := c.renew(ctx, vm, func(next *fleet.VM) {
		next.Host = to
		next.Stopped = true
	})
	if errors.As(err, new(contradicted)) {
		reason, _, _ := strings.Cut(messageOf(err), "\n")
		return fmt.Errorf("%w: %s", jobs.ErrMustStay, reason)
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, reassertTimeout)
		defer cancel()
		_ = c.haveRecordRead(ctx, next) // or else its next poll tells that host to keep the record
	}
	return err
}

// confirmAbsent is step 2, for a record that says "stopped".
func (c *Controller) confirmAbsent(ctx context.Context, vm fleet.VM) error {
	host, registered := c.fleet.Host(vm.Host)
	if !registered {
		return nil
	}
	if host.Down && host.Report.Silent() {
		return backup.NoteAbsence(ctx, c.ledger, backup.Absence{VM: vm.Name, Hosts: []string{vm.Host}})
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
	next := handover.Reboot(handover.Record{VM: vm, Exists: true, Incarnation: c.fleet.Incarnation()})
	edit(&next)
	forgotten, err := c.clearForRenewal(ctx, vm, next)
	if err != nil {
		return vm, err
	}
	aboveAll, err := audit.Outbid(vm, forgotten)
	if err != nil {
		return vm, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	c.fleet.SetBooted(vm.Name, false)
	next.Sequence = max(next.Sequence, aboveAll)
	if next.Signed.Serial == 0 {
		next.Spec = c.authority.SignSettings(next.Spec)
	}
	next.Permit = c.permitToRun(next)
	return c.replace(ctx, vm, next)
}

// permitToRun issues a permit that outranks any which the store has forgotten, whatever the clock says.
func (c *Controller) permitToRun(vm fleet.VM) fleet.Permit {
	return c.authority.PermitToRun(c.fleet.AboveForgottenPermits(vm))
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
