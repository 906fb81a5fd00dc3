package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// rebootVM shuts a VM down and boots it again. Once it has begun, the caller's going away does
// not stop it. sequence is the VM's from before the command, or zero.
func (c *Controller) rebootVM(ctx context.Context, t *term, name string, grace time.Duration, sequence uint32) error {
	defer c.fleet.Rebooting(name)() // so that, once it has been seen to run, its host is not called safe to power off
	vm, mustStop, err := c.checkMayReboot(ctx, t, name, sequence)
	// An earlier try may have pressed the power button already, so a repeated call does not give up at once.
	for until := time.Now().Add(startAgainTimeout); err != nil && isRepeated(ctx) && time.Now().Before(until) && wait.For(ctx, startAgainInterval); {
		vm, mustStop, err = c.checkMayReboot(ctx, t, name, sequence)
	}
	if err != nil {
		return err
	}
	if !mustStop {
		return c.startAgain(ctx, t, name, false, isRepeated(ctx))
	}

	ctx = t.detach(ctx)
	errStop := c.stopChecked(ctx, vm, grace)
	if errStop != nil {
		// The guest may be shutting down all the same, and only its host can say.
		if now, err := c.currentVM(ctx, name); isRefusal(errStop) && err == nil && now.Sequence >= vm.Sequence && !now.Stopped && now.State != ferryv1.Lost {
			return errStop
		}
		c.awaitEnd(ctx, vm, grace)
	}
	if err := c.startAgain(ctx, t, name, ferryv1.Runs(vm.State), true); err != nil {
		return errorf(connect.CodeAborted, "%s was told to shut down, and has not been started again: %s\n  Once that is mended, run: ferry vm start %[1]s", name, messageOf(err))
	}
	if now, _ := c.fleet.VM(name); !mayHaveBootedSince(now, vm.Sequence) {
		return errStop // the old copy runs on
	}
	return nil
}

// checkMayReboot also says whether the VM has to be stopped first. It need not be if it is stopped,
// or if an earlier try of the same call has rebooted it.
func (c *Controller) checkMayReboot(ctx context.Context, t *term, name string, sequence uint32) (vm inventory.VM, mustStop bool, err error) {
	vm, err = c.currentVM(ctx, name)
	if err != nil || vm.Stopped {
		return vm, false, err
	}
	if isRepeated(ctx) && sequence > 0 && mayHaveBootedSince(vm.VM, sequence) {
		// After a wipe or a restore, the repair of a route leaves just such a record.
		if current, err := c.census.Update(ctx, nil); err != nil || !current.Forgot {
			return vm, false, err
		}
	}
	if err := c.checkMayStop(ctx, vm); err != nil {
		return vm, false, err
	}
	if err := c.checkMayStartAgain(ctx, t, vm); err != nil {
		return vm, false, errorf(connect.CodeFailedPrecondition, "%s was left running, because it could not be started again: %s", name, messageOf(err))
	}
	return vm, true, nil
}

// mayHaveBootedSince goes by the VM's permit. A move raises its sequence too, and so does a host that
// puts its record back.
func mayHaveBootedSince(vm fleet.VM, sequence uint32) bool {
	return vm.Permit.Sequence > sequence && vm.Move.ID == ""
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
	return errorf(connect.CodeAborted, "not every VM was rebooted: the ledger has lost %d, such as %s, to a deletion or to a wipe of the store\n  try: check `ferry vm list`, and create again what is missing", len(names), strings.Join(names[:min(len(names), maxNamesInError)], ", "))
}

// awaitEnd gives a guest, whose host may have pressed its power button, the time to shut down.
func (c *Controller) awaitEnd(ctx context.Context, vm inventory.VM, grace time.Duration) {
	for until := time.Now().Add(grace + time.Second); time.Now().Before(until) && wait.For(ctx, startAgainInterval); {
		c.fleet.Ask(ctx, vm.Host)
		if host, _ := c.fleet.Host(vm.Host); host.Report.Answered() && host.Report.CopyOf(vm.Name) == nil {
			return
		}
	}
}

// startAgain boots a VM for a reboot. If persist is set it outlasts short obstacles, such as an
// agent that restarts, or hosts that have yet to report to a store that has restarted.
func (c *Controller) startAgain(ctx context.Context, t *term, name string, mayStay, persist bool) error {
	for until := time.Now().Add(startAgainTimeout); ; {
		err := c.startVM(ctx, t, name, startOptions{mayStay: mayStay})
		if err == nil || !persist || connect.CodeOf(err) == connect.CodeNotFound || time.Now().After(until) || !wait.For(ctx, startAgainInterval) {
			return err
		}
	}
}

// checkMayStartAgain foresees what would refuse the start of a VM that is about to be stopped.
func (c *Controller) checkMayStartAgain(ctx context.Context, t *term, vm inventory.VM) error {
	if err := c.checkMayBoot(ctx, vm.VM, false); err != nil {
		return err
	}
	if err := c.checkSourceHasLetGo(ctx, vm.VM); err != nil {
		return err
	}
	if vm.Guest.Disk != "" && ferryv1.Runs(vm.State) {
		if _, _, err := c.checkDiskIsFree(ctx, vm.VM); err != nil {
			return err
		}
	}
	if host, _ := c.fleet.Host(vm.Host); !host.Cordoned && !host.Down {
		return nil
	}
	return t.jobs.WithRoom(func(room plan.Fleet) error {
		if _, err := newSite(room).place(vm.Spec, ""); err != nil {
			return fmt.Errorf("%s is cordoned, and %s", vm.Host, messageOf(err))
		}
		return nil
	})
}

// checkSourceHasLetGo fails if the copy that the VM's last move left behind may still lock the
// VM's disk, with no agent there to delete it.
func (c *Controller) checkSourceHasLetGo(ctx context.Context, vm fleet.VM) error {
	if vm.Move.State != fleet.Settled || vm.Guest.Disk == "" {
		return nil
	}
	c.fleet.Ask(ctx, vm.Move.From)
	source, _ := c.fleet.Host(vm.Move.From)
	neverHeard := !source.Report.Addr.IsValid()
	if source.Report.Silent() && !source.Down && (neverHeard || source.Report.CopyOf(vm.Name) != nil) {
		return fmt.Errorf("its last move may have left a copy on %s that locks its disk, and that host's agent does not answer\n  try: %s", source.Name, inventory.Revive(source.Name))
	}
	return nil
}

// stay lets a VM that a reboot has stopped boot on its own host, although that has been closed or
// has given its room away since. The store lets no stopped VM onto a closed host, but does let
// one stay that may be booting there. That is safe because the host has not been called safe to
// power off since the VM last ran: see rebootVM.
func (c *Controller) stay(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	booting := vm
	booting.MayBeBooting = true
	booting, err := c.replace(ctx, vm, booting)
	if err != nil {
		return vm, err
	}
	return c.renew(ctx, booting, func(*fleet.VM) {})
}
