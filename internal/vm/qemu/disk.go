package qemu

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file is QEMU's side of the guest's disk. Package disk is the keeper's side, and
// says why QEMU is not given the image. In every method, d.disk is nil if there is no disk.

// addDisk gives the guest a virtio disk, backed by a socket to the keeper.
func (c *CommandLine) addDisk(served *disk.Disk) error {
	socket, err := served.Serve()
	if err != nil {
		return err
	}
	file := Object{"driver": "nbd", "server": Object{"type": "fd", "str": fmt.Sprint(c.Pass(socket))}}
	node := Object{"node-name": "disk", "driver": served.Format(), "file": file}
	if served.Format() == disk.Qcow2 {
		node["backing"] = nil          // whatever the header says by now
		node["lazy-refcounts"] = false // or a copy that opens the image would have to repair it
	}
	blockdev, err := json.Marshal(node)
	c.Add("-blockdev", string(blockdev))

	// Without a write cache, QEMU keeps no backlog of qcow2 tables for a pause to flush.
	// ENOSPC is how the keeper returns a request: QEMU then keeps it in the device's state,
	// and retries it when the guest resumes, on this host or the next.
	c.Add("-device", "virtio-blk-pci,drive=disk,write-cache=off,werror=enospc,rerror=enospc")
	return err
}

// PreparePause holds the guest's new disk requests, and reports whether its earlier ones
// have finished. QEMU would wait for those with the guest already stopped.
func (d *driver) PreparePause(lease time.Duration) (ready bool, err error) {
	if d.disk == nil {
		return true, nil
	}
	err = d.disk.Hold(diskSettleTime, lease)
	if busy := new(disk.Busy); errors.As(err, busy) && busy.For < disk.StallLimit {
		return false, nil
	}
	return err == nil, err
}

// awaitIdleDisk returns at once after a PreparePause that said ready.
func (d *driver) awaitIdleDisk() error {
	if d.disk == nil {
		return nil
	}
	return d.disk.Hold(hypervisor.AnswerTimeout, 0)
}

// stopGuest has QEMU stop the guest, and keep the disk requests that were being held.
func (d *driver) stopGuest() error {
	stop := func() error { return d.monitor.Run(Command{Name: "stop"}) }
	if d.disk == nil {
		return stop()
	}
	return d.disk.Return(stop)
}

// checkDiskLoaded finds out whether QEMU could read a qcow2 image's tables as it loaded
// the devices. If it could not, it still calls the migration completed, and would refuse
// only the resume, after the commit. But it can no longer describe the disk.
func (d *driver) checkDiskLoaded() error {
	if d.disk == nil || d.disk.Format() != disk.Qcow2 {
		return nil
	}
	if err := d.monitor.Run(Command{Name: "query-named-block-nodes", Arguments: Object{"flat": true}}); err != nil {
		return fmt.Errorf("QEMU cannot read the qcow2 image: %w: %s", err, tail(d.stderr))
	}
	return nil
}
