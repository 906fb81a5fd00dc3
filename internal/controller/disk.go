package controller

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

var (
	errDeviceTaken   = errors.New("two VMs that wrote to one block device would ruin it; delete that VM, or give this one its own device")
	errRecordChanged = errors.New("its record has just changed; repeat this command")
)

// identifyDisk records which disk a VM has, unless its record says so already. That comes
// before the VM's first boot, so every write of the guest goes to the disk that is on record.
func (c *Controller) identifyDisk(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	if vm.Guest.Disk == "" || vm.Guest.DiskID != "" || vm.Move.ID != "" {
		return vm, nil
	}
	return c.recordDisk(ctx, vm)
}

// recordDisk puts on record the disk that the VM's host finds at its path. That is one write, so
// after any failure the VM still has the disk that it had.
func (c *Controller) recordDisk(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	if err := c.checkRunsNowhereElse(ctx, vm, false); err != nil {
		return vm, err
	}
	agent, err := c.fleet.Agent(vm.Host)
	if err != nil {
		return vm, err
	}
	answer, err := agent.IdentifyDisk(ctx, connect.NewRequest(&agentv1.IdentifyDiskRequest{Vm: vm.Name}))
	if err != nil {
		return vm, err
	}
	next := vm
	next.Guest.DiskID = fleet.DiskID(answer.Msg.Id)
	if next.Guest.DiskID.IsDevice() {
		c.takingDevice.Lock()
		defer c.takingDevice.Unlock()
		if err := c.checkDeviceIsFree(ctx, next); err != nil {
			return vm, err
		}
	}
	next.Permit = c.authority.PermitToRun(next)
	_, swapped, err := c.ledger.Swap(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: c.fleet.Incarnation()}, next)
	if err != nil {
		return vm, err
	}
	if !swapped {
		return vm, connect.NewError(connect.CodeAborted, fmt.Errorf("%s was not booted, because %w", vm.Name, errRecordChanged))
	}
	return next, c.fleet.Sync(ctx)
}

// checkDeviceIsFree asks the ledger, because a lock is not enough. A host that has lost its lock
// on a file can no longer write the file, but nothing keeps it from writing a device.
func (c *Controller) checkDeviceIsFree(ctx context.Context, vm fleet.VM) error {
	if err := c.fleet.Sync(ctx); err != nil {
		return err
	}
	for other := range c.fleet.All() {
		if other.Guest.DiskID == vm.Guest.DiskID && other.Name != vm.Name {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the disk %s is in use by the VM %s, and %w", vm.Guest.Disk, other.Name, errDeviceTaken))
		}
	}
	return nil
}

// bootWasRefused reports whether an error of start means that the VM will never boot under its record.
func bootWasRefused(err error) bool {
	return errors.Is(err, errDeviceTaken) || connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable
}
