package qemu

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Between moves QEMU reads and writes the image itself, as it would with cache=none. This
// file switches between that and the keeper's sockets: see the drawing in disk.go.
//
// To switch, QEMU waits for the requests that are under way and flushes the image, and its
// guest is silent meanwhile. So the keeper first sees to it that there is little to wait for.

// A route is the way that the guest's requests take to the storage.
type route struct {
	path    path
	tracked bool      // a move needs the served path, and has it
	due     time.Time // when to take the direct path, unless tracked

	filesPassed int           // how many layers' descriptors QEMU has
	flusher     *disk.Flusher // nil until the first move, or if QEMU could not be given one
}

type path int

const (
	served path = iota
	direct
	unknown // QEMU was told to switch, and did not say that it had
)

// PrepareTracking puts the disk on the served path, and keeps it there until EndTracking.
func (d *driver) PrepareTracking() (ready bool, err error) {
	if d.disk == nil {
		return true, nil
	}
	d.route.due = time.Now().Add(directDelay)
	d.connectFlusher()
	if d.route.path != served {
		flusher, pid := d.route.flusher, d.Pid
		if err := d.disk.Settle(func() { flusher.Flush(); awaitStorageCalls(pid) }); err != nil {
			return isReady(err)
		}
		if err := d.switchToServed(); err != nil {
			return false, fmt.Errorf("QEMU could not hand the disk %s to its keeper, for want of an answer from the storage or of room there: %w", d.machine.Spec.Guest.Disk, err)
		}
	}
	d.route.tracked = true
	return true, nil
}

// EndTracking lets the disk go back to the direct path soon.
func (d *driver) EndTracking() {
	if d.route.tracked {
		d.route.tracked = false
		d.route.due = time.Now().Add(directDelay)
	}
}

// connectFlusher is only for a guest that has run: an export would make a staged QEMU open the image.
func (d *driver) connectFlusher() {
	if d.route.flusher != nil {
		return
	}
	flusher, listener, err := disk.NewFlusher(d.machine.Dir)
	if err != nil {
		return
	}
	defer listener.Close()
	err = d.monitor.Run(
		Command{Name: "getfd", Arguments: Object{"fdname": "flusher"}, File: listener},
		Command{Name: "nbd-server-start", Arguments: Object{"addr": Object{"type": "fd", "data": Object{"str": "flusher"}}}},
		Command{Name: "block-export-add", Arguments: Object{"type": "nbd", "id": "flusher", "name": "", "node-name": nodeName(formatNode, 0)}},
	)
	if err == nil {
		d.route.flusher = flusher
	}
}

func (d *driver) switchToServed() error {
	if err := d.reopen(servedNode); err != nil {
		return err
	}
	d.route.path = served
	d.deleteDirectNodes()
	d.disk.UnfixSize()
	return nil
}

// tendRoute takes a step towards the direct path, and says when the next is due.
func (d *driver) tendRoute() time.Duration {
	if d.route.tracked || d.route.path == direct || d.migrationWaits() { // tendMigration needs the served path
		return fleet.Forever
	}
	if wait := time.Until(d.route.due); wait > 0 {
		return wait
	}
	err := d.stepToDirect()
	if busy := new(disk.Busy); errors.As(err, busy) {
		return min(busy.For/4, holdLease/2)
	}
	switch {
	case d.route.path == unknown: // and the image may be unable to grow meanwhile
		d.route.due = time.Now().Add(directDelay)
	case err != nil:
		d.route.due = time.Now().Add(directRetryInterval)
	}
	return 0
}

func (d *driver) stepToDirect() error {
	if d.route.path == unknown { // a direct node may be left over, with the wrong length
		return d.switchToServed()
	}
	if !d.disk.Holding() {
		if err := d.disk.Settle(d.route.flusher.Flush); err != nil {
			return err
		}
	}
	if err := d.disk.Hold(disk.PollTime, holdLease); err != nil {
		return err
	}
	if !d.disk.FixSize() {
		return disk.Busy{}
	}
	// After a failure the size stays fixed, until QEMU has confirmed the served path.
	d.route.path = unknown
	err := d.addDirectNodes()
	if err == nil {
		err = d.reopen(directNode)
	}
	if err != nil {
		return errors.Join(err, d.switchToServed())
	}
	d.route.path = direct
	d.disk.UnfixSize()
	return nil
}

// addDirectNodes fails if a node is left over. Each must be new, since QEMU notes a file's
// length only as it opens it.
func (d *driver) addDirectNodes() error {
	for n, layer := range d.disk.Layers() {
		if n == d.route.filesPassed {
			if err := d.monitor.Run(Command{Name: "add-fd", Arguments: Object{"fdset-id": n}, File: d.disk.File(n)}); err != nil {
				return err
			}
			d.route.filesPassed++
		}
		node := Object{
			"node-name": nodeName(directNode, n), "driver": "file", "filename": fmt.Sprint("/dev/fdset/", n), "read-only": n > 0,
			"cache": Object{"direct": true}, "discard": "unmap",
			"locking": "off", // the keeper holds the locks
		}
		if layer.Device {
			node["driver"] = "host_device"
		}
		if err := d.monitor.Run(Command{Name: "blockdev-add", Arguments: node}); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) deleteDirectNodes() {
	var commands []Command
	for n := range d.disk.Layers() {
		commands = append(commands, Command{Name: "blockdev-del", Arguments: Object{"node-name": nodeName(directNode, n)}})
	}
	_ = d.monitor.Run(commands...) // some may never have been added; one that stays makes addDirectNodes fail
}

// reopen gives every layer a file of one kind, or none of them.
func (d *driver) reopen(kind string) error {
	var options []Object
	for n := range d.disk.Layers() {
		options = append(options, layerOptions(d.disk.Layers(), n, kind))
	}
	err := d.monitor.Run(Command{Name: "blockdev-reopen", Arguments: Object{"options": options}})
	if err != nil && !errors.As(err, new(Refusal)) {
		d.route.path = unknown
	}
	return err
}

// awaitStorageCalls returns once each call to the storage that a process is in has ended. A
// read that the storage answers does not show that an earlier write is not stuck.
func awaitStorageCalls(pid int) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid)) // the pattern is well formed
	storageCalls := []int{unix.SYS_PREAD64, unix.SYS_PWRITE64, unix.SYS_PREADV, unix.SYS_PWRITEV, unix.SYS_PREADV2, unix.SYS_PWRITEV2, unix.SYS_FDATASYNC, unix.SYS_FALLOCATE}
	callOf := func(thread string) string {
		text, _ := os.ReadFile(thread) // the thread may have ended
		return string(text)
	}
	calls := map[string]string{} // the number and the arguments, by thread
	for _, thread := range threads {
		var number int
		call := callOf(thread)
		if _, err := fmt.Sscan(call, &number); err == nil && slices.Contains(storageCalls, number) {
			calls[thread] = call
		}
	}
	for began := time.Now(); len(calls) > 0; {
		time.Sleep(disk.PollTime + min(time.Since(began)/8, holdLease))
		maps.DeleteFunc(calls, func(thread, call string) bool { return callOf(thread) != call })
	}
}
