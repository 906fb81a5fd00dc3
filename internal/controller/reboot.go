package controller

import (
	"cmp"
	"context"
	"errors"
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

// rebootVM shuts a VM down and boots it again. Once it has begun, neither the caller's going away nor
// the leader's stops it. sequence is the VM's from before the command, or zero.
func (c *Controller) rebootVM(ctx context.Context, t *term, name string, grace time.Duration, sequence uint32) error {
	done, err := c.takeRebootTurn(ctx, t, name)
	if err != nil {
		return err
	}
	defer done()
	vm, isDone, err := c.checkMayReboot(ctx, t, name, sequence)
	// An earlier try may have pressed the power button already, so a repeated call does not give up at once.
	for until := time.Now().Add(startAgainTimeout); err != nil && isRepeated(ctx) && time.Now().Before(until) && wait.For(ctx, startAgainInterval); {
		vm, isDone, err = c.checkMayReboot(ctx, t, name, sequence)
	}
	if err != nil || isDone {
		return err
	}

	ctx = t.detach(ctx)
	r := storedReboot{VM: name, MAC: vm.MAC, Sequence: vm.Sequence, Grace: grace, MayStay: ferryv1.Runs(vm.State), Incarnation: c.fleet.Incarnation(), Stopped: vm.Stopped}
	if err = c.saveReboot(ctx, r); err == nil && vm.Stopped {
		err = c.startAgain(ctx, t, r, isRepeated(ctx))
	} else if err == nil {
		err = c.stopAndStart(ctx, t, r, vm)
	}
	return cmp.Or(c.endReboot(ctx, t, r, err == nil), err)
}

// resumeReboot finishes a reboot that an earlier leader has stored.
func (c *Controller) resumeReboot(ctx context.Context, t *term, r storedReboot) error {
	current, err := c.backup.Update(ctx, nil)
	if err != nil {
		t.resign()
		return err
	}
	vm, err := c.currentVM(ctx, r.VM)
	switch {
	case current.Forgot && r.Incarnation != current.Incarnation:
		err = errRebootFromBackup
	case err == nil && vm.MAC != r.MAC:
		err = errRebootCalledOff
	case connect.CodeOf(err) == connect.CodeNotFound:
	case err != nil:
		t.resign()
		return err
	case r.Stopped || vm.Stopped:
		err = c.startAgain(ctx, t, r, true)
	case vm.Sequence == r.Sequence && vm.State != ferryv1.Lost && c.checkMayStop(ctx, vm) == nil && c.checkMayStartAgain(ctx, t, vm) == nil:
		err = c.stopAndStart(ctx, t, r, vm)
	default: // the guest is not stopped now, but it may be shutting down
		c.awaitEnd(ctx, vm, r.Grace)
		err = c.startAgain(ctx, t, r, true)
	}
	return cmp.Or(c.endReboot(ctx, t, r, err == nil), err)
}

var (
	errOldCopyRuns      = errors.New("the VM has not shut down")
	errRebootFromBackup = errors.New("the reboot is from a backup, and the VM may have been stopped or deleted since; if it should run, use `ferry vm start`")
)

func (c *Controller) stopAndStart(ctx context.Context, t *term, r storedReboot, vm inventory.VM) error {
	errStop := c.stopChecked(ctx, vm, r.Grace)
	r.Stopped = errStop == nil
	if errStop != nil {
		// The guest may be shutting down all the same, and only its host can say.
		if now, err := c.currentVM(ctx, r.VM); isRefusal(errStop) && err == nil && now.Sequence >= vm.Sequence && !now.Stopped && now.State != ferryv1.Lost {
			return errStop
		}
		c.awaitEnd(ctx, vm, r.Grace)
	}
	switch err := c.startAgain(ctx, t, r, true); {
	case errors.Is(err, errOldCopyRuns):
		return errStop
	case err != nil:
		return errorf(connect.CodeAborted, "%s was told to shut down, and has not been started again: %s\n  Once that is mended, run: ferry vm start %[1]s", r.VM, messageOf(err))
	}
	return nil
}

// checkMayReboot also says whether the VM has been rebooted since the first try of the same call.
func (c *Controller) checkMayReboot(ctx context.Context, t *term, name string, sequence uint32) (vm inventory.VM, isDone bool, err error) {
	vm, err = c.currentVM(ctx, name)
	if err != nil {
		return vm, false, err
	}
	if isRepeated(ctx) && sequence > 0 && vm.State != ferryv1.Lost {
		if isDone, err := c.wasRebootedSince(ctx, vm.VM, sequence); err != nil || isDone {
			return vm, isDone, err // even if it has been stopped since
		}
	}
	if vm.Stopped {
		return vm, false, nil
	}
	if err := c.checkMayStop(ctx, vm); err != nil {
		return vm, false, err
	}
	if err := c.checkMayStartAgain(ctx, t, vm); err != nil {
		return vm, false, errorf(connect.CodeFailedPrecondition, "%s was left running, because it could not be started again: %s", name, messageOf(err))
	}
	return vm, false, nil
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
func (c *Controller) startAgain(ctx context.Context, t *term, r storedReboot, persist bool) error {
	for until := time.Now().Add(startAgainTimeout); ; {
		var err error
		if !r.Stopped {
			err = c.checkHasEnded(ctx, r.VM)
			r.Stopped = err == nil
		}
		if err == nil {
			err = t.rebootOf(r.VM).betweenBoots(ctx, func() error {
				if err := c.noteStopped(ctx, r); err != nil {
					return err
				}
				return c.startVM(ctx, t, r.VM, startOptions{mayStay: r.MayStay})
			})
		}
		isFinal := err == nil || errors.Is(err, errOldCopyRuns) || errors.Is(err, errRebootCalledOff) || connect.CodeOf(err) == connect.CodeNotFound
		if isFinal || !persist || time.Now().After(until) || !wait.For(ctx, startAgainInterval) {
			return err
		}
	}
}

// checkHasEnded is for a VM that may have been told to shut down.
func (c *Controller) checkHasEnded(ctx context.Context, name string) error {
	vm, err := c.currentVM(ctx, name)
	switch host, _ := c.fleet.Host(vm.Host); {
	case err != nil || vm.Stopped || vm.State == ferryv1.Lost:
		return err
	case runs(host, name):
		return errOldCopyRuns
	case host.Report.Silent():
		return c.ownerSilent(vm.VM)
	}
	return errorf(connect.CodeAborted, "%s is %s", name, vm.State)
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
	host, _ := c.fleet.Host(vm.Host)
	hasCopy := host.Report.CopyOf(vm.Name) != nil
	if hasCopy { // even on a closed host, since the copy may hold a disk that no path leads to
		if err := c.checkHostWouldBoot(ctx, vm.Host, vm.Name); err != nil {
			return err
		}
	}
	if !host.Cordoned && !host.Down {
		return nil
	}
	var next string
	err := t.jobs.WithRoom(func(room plan.Fleet) (err error) {
		if next, err = newSite(room).place(vm.Spec, ""); err != nil {
			return fmt.Errorf("%s is cordoned, and %s", vm.Host, messageOf(err))
		}
		return nil
	})
	if other, _ := c.fleet.Host(next); err != nil || !hasCopy || !other.HasAgent() {
		return err
	}
	return c.checkHostWouldBoot(ctx, next, vm.Name)
}

// checkHostWouldBoot fails unless a host says that it could boot the VM.
func (c *Controller) checkHostWouldBoot(ctx context.Context, host, vm string) error {
	obstacle, err := c.obstacleToBoot(ctx, host, vm)
	if obstacle != "" {
		return fmt.Errorf("on %s, %s\n  try: mend that; or, to shut it down all the same, ferry vm stop %s", host, obstacle, vm)
	}
	return err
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
// power off since the VM last ran: see takeRebootTurn.
func (c *Controller) stay(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	booting := vm
	booting.MayBeBooting = true
	booting, err := c.replace(ctx, vm, booting)
	if err != nil {
		return vm, err
	}
	return c.renew(ctx, booting, func(*fleet.VM) {})
}
