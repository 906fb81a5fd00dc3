package keeper

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file is both ends of the requests about a guest's disk. See hypervisor.Storage. They
// all give up on a stuck keeper, and none is sent for a VM without a disk.

func (o op) isAboutDisk() bool {
	return o == opPrepareTracking || o == opEndTracking || o == opVerifyDisk || o == opDiskStatus
}

// HasDisk reports whether the VM has one.
func (c *Copy) HasDisk() bool { return c.spec.Guest.Disk != "" }

// PrepareTracking returns once tracking would see all that the VM's disk writes to its
// memory. That lasts until EndTracking, or until this Copy is closed. The guest is silent as its
// disk changes over, so PrepareTracking waits for a moment when that fits maxSilence.
func (c *Copy) PrepareTracking(ctx context.Context, maxSilence time.Duration) error {
	if !c.HasDisk() {
		return nil
	}
	return c.doUntilReady(ctx, request{Op: opPrepareTracking, For: maxSilence})
}

// EndTracking gives the VM's disk its full speed back.
func (c *Copy) EndTracking() error {
	if !c.HasDisk() {
		return nil
	}
	return c.do(request{Op: opEndTracking})
}

// VerifyDisk returns once a staged copy has proved that it has its source's disk, and that
// the disk works. LoadDevices must follow within the lease.
func (c *Copy) VerifyDisk(ctx context.Context, identity []byte, lease time.Duration) error {
	return c.doUntilReady(ctx, request{Op: opVerifyDisk, Identity: identity, For: lease})
}

// DiskStatus is empty if the VM has no disk.
func (c *Copy) DiskStatus() (hypervisor.DiskStatus, error) {
	if !c.HasDisk() {
		return hypervisor.DiskStatus{}, nil
	}
	r, _, err := c.call(request{Op: opDiskStatus})
	return r.Disk, err
}

// TakeDiskWrites returns the blocks of the image that the guest has written. The log begins with the first call after PrepareTracking.
func (c *Copy) TakeDiskWrites() (writes disk.Writes, err error) {
	r, _, err := c.call(request{Op: opDiskStatus, TakeWrites: true})
	if err == nil && json.Unmarshal(r.DiskWrites, &writes) != nil {
		err = fmt.Errorf("the keeper of %s does not log the writes to its disk", c.spec.Name)
	}
	return writes, err
}

// doUntilReady needs no rest, since the keeper waits a moment before it says not ready.
func (c *Copy) doUntilReady(ctx context.Context, q request) error {
	for ctx.Err() == nil {
		if err := c.do(q); !errors.Is(err, errNotReady) {
			return err
		}
	}
	return context.Cause(ctx)
}

// guestMayRun is false while the hypervisor must not be resumed, or could not answer.
func (k *keeper) guestMayRun() bool {
	return k.gate.state == fleet.Running && !k.resumePending && !k.throttle.stalled
}

// tendDisk returns what to wait for before it is called again.
func (k *keeper) tendDisk() (fd int, next time.Duration) {
	if !k.guestMayRun() {
		return -1, fleet.Forever
	}
	return k.driver.EventFd(), k.driver.Tend()
}

func (k *keeper) prepareTracking(maxSilence time.Duration) error {
	k.throttle.end()
	k.runTimers()
	if !k.guestMayRun() {
		return errors.New("the guest is not running")
	}
	return unlessReady(k.driver.PrepareTracking(maxSilence))
}

func (k *keeper) verifyDisk(identity []byte, lease time.Duration) error {
	if k.gate.state != fleet.Staged {
		return fmt.Errorf("the copy is %s, and only a staged copy verifies its disk", k.gate.state)
	}
	return unlessReady(k.driver.VerifyDisk(identity, lease))
}
