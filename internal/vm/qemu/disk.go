package qemu

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file is QEMU's side of the guest's disk in a move. Package disk is the keeper's side,
// direct.go is the disk between moves, and diskfaults.go is the disk when its storage fails.
// In every method, d.disk is nil if there is no disk.
//
// Each layer of the disk is a node for its format, whose file is one of two other nodes:
//
//	guest ─ disk0 ─┬─ served0   NBD, to the keeper: at first, and during every move
//	          │    └─ direct0   the keeper's descriptor: at all other times
//	        disk1 ─┬─ served1   and so on, for each backing file
//	               └─ direct1
const formatNode, servedNode, directNode = "disk", "served", "direct"

func nodeName(kind string, layer int) string { return fmt.Sprint(kind, layer) }

// layerOptions describes a layer's format node, with a file of the given kind.
func layerOptions(layers []disk.Layer, n int, kind string) Object {
	node := Object{"node-name": nodeName(formatNode, n), "driver": layers[n].Format, "file": nodeName(kind, n), "read-only": n > 0, "discard": "unmap"}
	if layers[n].Format == disk.Raw && n == 0 && kind == directNode {
		node["size"] = layers[n].Size() // the image may have been grown, and the keeper would serve none of the new part
	}
	if layers[n].Format == disk.Qcow2 {
		node["lazy-refcounts"] = false // or a copy that opens the image would have to repair it
		node["backing"] = nil          // whatever the header says by now
		if n+1 < len(layers) {
			node["backing"] = nodeName(formatNode, n+1)
		}
	}
	if layers[n].Format == disk.Qcow2 && n == 0 {
		// QEMU would cache a large image's tables in slices. If it fails to write a new table, it frees
		// the cluster but forgets only the first slice, and later writes the others over the guest's data.
		node["l2-cache-entry-size"] = layers[n].ClusterSize
	}
	return node
}

// DiskDevice is the disk as the guest sees it.
//
// After any error QEMU stops the guest, keeps the request in the device's state, and
// retries it when the guest resumes, on this host or the next. The guest may not turn the
// write cache off, because the next QEMU would not know, and the guest would not flush.
const DiskDevice = "virtio-blk-pci,drive=disk0,write-cache=on,config-wce=off,werror=stop,rerror=stop"

// awaitKeeperForEver is in seconds. A request that QEMU failed by itself could be a read that it then overlooks.
const awaitKeeperForEver = 1 << 30

// addDisk gives the guest a virtio disk, backed by sockets to the keeper.
func (c *CommandLine) addDisk(served *disk.Disk, privateDir string) error {
	layers := served.Layers()
	for n := len(layers) - 1; n >= 0; n-- {
		address, err := served.Serve(n, privateDir)
		if err != nil {
			return err
		}
		server := Object{"type": "unix", "path": fmt.Sprint("/proc/self/fd/", c.lend(int(address.Fd())))}
		file := Object{"node-name": nodeName(servedNode, n), "driver": "nbd", "server": server, "read-only": n > 0, "reconnect-delay": awaitKeeperForEver}
		for _, node := range []Object{file, layerOptions(layers, n, servedNode)} {
			blockdev, _ := json.Marshal(node) // of plain values, so it cannot fail
			c.Add("-blockdev", string(blockdev))
		}
	}
	c.Add("-device", DiskDevice)
	return nil
}

// isReady turns an error of package disk into the answer of a method that is called until it
// says ready.
func isReady(outcome error) (ready bool, err error) {
	if busy := new(disk.Busy); errors.As(outcome, busy) && busy.For < disk.StallLimit {
		return false, nil
	}
	return outcome == nil, outcome
}

// VerifyDisk is for a staged copy.
func (d *driver) VerifyDisk(identity []byte, lease time.Duration) (ready bool, err error) {
	var source disk.Identity
	if err := json.Unmarshal(identity, &source); err != nil || d.disk == nil {
		return false, errors.New("the source and the destination do not agree that the guest has a disk")
	}
	return isReady(d.disk.Verify(source, lease))
}

// ReleaseDisk makes a guest that resumes here after all read the image's tables from the storage.
func (d *driver) ReleaseDisk() {
	if d.disk != nil {
		d.disk.ForgetTables()
	}
}

// DiskStatus is empty if the guest has no disk.
func (d *driver) DiskStatus() hypervisor.DiskStatus {
	if d.disk == nil {
		return hypervisor.DiskStatus{}
	}
	if failure := d.disk.TakeFailure(); failure != nil {
		d.faults.record(failure.Operation, failure.Err.Error(), failure.At)
	}
	identity, _ := json.Marshal(d.disk.Identity()) // of plain fields, so it cannot fail
	return hypervisor.DiskStatus{
		Identity: identity, Fault: d.faults.current(), Faults: d.faults.count, WaitedInPause: d.disk.WaitedInPause(),
		MayBeCopied: d.disk.IsLocal(), NotLocal: !d.disk.IsLocal(),
	}
}

// TakeDiskWrites is described at hypervisor.Storage.
func (d *driver) TakeDiskWrites() []byte {
	if d.disk == nil || !d.route.tracked {
		return nil
	}
	writes, _ := json.Marshal(d.disk.TakeWrites()) // of plain fields, so it cannot fail
	return writes
}

// prepareDisk holds the guest's new disk requests, and reports whether its earlier ones
// have finished. QEMU would wait for those with the guest already stopped, and likewise for
// its own changes to a qcow2 image's tables.
func (d *driver) prepareDisk(lease time.Duration) (ready bool, err error) {
	if d.disk == nil {
		return true, nil
	}
	if !d.route.tracked {
		return false, errUntracked
	}
	if d.disk.Layers()[0].Format == disk.Qcow2 && !d.disk.Holding() {
		if err := d.disk.Settle(d.route.flusher.Flush); err != nil {
			return isReady(err)
		}
	}
	return isReady(d.disk.TryHold(patienceFor(lease), lease))
}

// patienceFor is how long disk requests and frames may be held. A pause or a switch has the rest of max_silence.
func patienceFor(maxSilence time.Duration) time.Duration {
	return cmp.Or(maxSilence, disk.StallLimit) / 2
}

var errUntracked = errors.New("the guest's disk may have written to its memory unseen, because the move did not prepare it for tracking")

// awaitIdleDisk returns at once after a PreparePause that said ready.
func (d *driver) awaitIdleDisk() error {
	if d.disk == nil {
		return nil
	}
	if !d.route.tracked {
		return errUntracked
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

// activateDisk has QEMU open a qcow2 image again before the commit, when a failure still costs
// nothing. QEMU 10 would leave that until the resume. Earlier ones do it as they load the devices.
func (d *driver) activateDisk() error {
	return d.checkDiskLoaded(Command{Name: "blockdev-set-active", Arguments: Object{"active": true}, IfKnown: true})
}

// checkDiskLoaded finds out whether QEMU has a qcow2 image open, after any other commands. A QEMU
// that could not open it still calls its migration completed, but cannot describe the disk.
func (d *driver) checkDiskLoaded(first ...Command) error {
	if d.disk == nil || d.disk.Layers()[0].Format != disk.Qcow2 {
		return nil
	}
	if err := d.monitor.Run(append(first, Command{Name: "query-named-block-nodes", Arguments: Object{"flat": true}})...); err != nil {
		return fmt.Errorf("QEMU cannot read the qcow2 image: %w: %s", err, tail(d.stderr))
	}
	return nil
}

// restDisk is for a staged copy whose QEMU has started, and has no more need of the image.
func (d *driver) restDisk() {
	if d.disk != nil && d.machine.Staged {
		d.disk.Rest()
	}
}

// appendTables adds the disk's tables to the device state, and then their offset. They come
// last because QEMU writes to the image until it has saved its devices.
func (d *driver) appendTables(state *os.File) error {
	if d.disk == nil {
		return nil
	}
	offset, err := state.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = state.Write(binary.BigEndian.AppendUint64(d.disk.SaveTables(), uint64(offset)))
	}
	return err
}

// loadTables reads what appendTables wrote. QEMU stops reading before it comes to that.
func (d *driver) loadTables(state *os.File) error {
	if d.disk == nil {
		return nil
	}
	info, err := state.Stat()
	if err != nil {
		return err
	}
	var last [8]byte
	if _, err := state.ReadAt(last[:], info.Size()-int64(len(last))); err != nil {
		return err
	}
	return d.disk.Expect(io.NewSectionReader(state, int64(binary.BigEndian.Uint64(last[:])), info.Size()))
}
