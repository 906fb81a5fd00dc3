package qemu

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Between moves QEMU reads and writes the image itself, as it would with cache=none. This
// file switches between that and the keeper's sockets: see the drawing in disk.go.
// The guest is silent during a switch, so each is first rehearsed: see rehearsal.go.

// A route is the way that the guest's requests take to the storage.
type route struct {
	path    path
	tracked bool      // a move needs the served path, and has it
	due     time.Time // when to take the direct path, unless tracked

	maxSilence time.Duration // of a switch; zero for no limit
	rehearsal  *rehearsal    // nil unless one has begun
	slowSince  time.Time     // zero unless a move is waiting for a rehearsal that fits

	filesPassed int           // how many layers' descriptors QEMU has
	flusher     *disk.Flusher // nil until the first rehearsal, or if QEMU could not be given one
}

// A path is exported to later keepers, so its numbers never change.
type path int

const (
	served path = iota
	direct
	unknown // QEMU was told to switch, and has not said how that ended
)

// PrepareTracking puts the disk on the served path, and keeps it there until EndTracking.
func (d *driver) PrepareTracking(maxSilence time.Duration) (ready bool, err error) {
	if d.disk == nil {
		return true, nil
	}
	if err := d.checkImage(); err != nil {
		return false, err
	}
	d.route.maxSilence = maxSilence
	d.route.due = time.Now().Add(directDelay)
	d.connectFlusher()
	if d.route.path != served {
		if ready, err := d.stepToServed(); !ready {
			return false, err
		}
	}
	d.route.rehearsal = nil
	if ready, err := isReady(d.disk.RemoveNote()); !ready {
		return false, err
	}
	d.route.tracked = true
	d.machine.Reexport()
	return true, nil
}

func (d *driver) stepToServed() (ready bool, err error) {
	if err := d.rehearse(); err != nil {
		return isReady(err)
	}
	err = d.endRehearsal(0)
	if errors.As(err, new(tooSlow)) {
		if d.route.slowSince.IsZero() {
			d.route.slowSince = time.Now()
		}
		if time.Since(d.route.slowSince) < disk.StallLimit {
			return false, nil
		}
	}
	d.route.slowSince = time.Time{}
	if err != nil {
		return false, err
	}
	if err := d.switchToServed(); err != nil {
		return false, fmt.Errorf("QEMU could not hand the disk %s to its keeper, for want of an answer from the storage or of room there: %w", d.machine.Spec.Guest.Disk, err)
	}
	return true, nil
}

// EndTracking lets the disk go back to the direct path soon.
func (d *driver) EndTracking() {
	d.hold.ends = time.Now() // no pause is coming
	d.route.slowSince = time.Time{}
	if d.route.tracked {
		d.route.tracked = false
		d.disk.EndLog()
		d.machine.Reexport()
		d.route.due = time.Now().Add(directDelay)
	}
}

// connectFlusher is only for a guest that has run: an export would make a staged QEMU open the image.
func (d *driver) connectFlusher() {
	if d.route.flusher != nil || d.monitor.AwaitAnswers() != nil {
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
	if !errors.As(err, new(Refusal)) { // a QEMU that has not answered will yet obey
		d.route.flusher = flusher
		d.machine.Reexport()
	}
}

func (d *driver) switchToServed() error {
	before := d.route.path
	d.route.path = unknown
	d.machine.Reexport()
	if err := d.reopen(servedNode); err != nil {
		if errors.As(err, new(Refusal)) || errors.Is(err, errRuined) {
			d.route.path = before
		}
		return err
	}
	d.notePath(served)
	return nil
}

// tendRoute takes a step towards the direct path, and says when the next is due.
func (d *driver) tendRoute() time.Duration {
	if d.route.tracked || d.route.path == direct || d.faults.ruined || d.migrationWaits() { // tendMigration needs the served path
		return fleet.Forever
	}
	if wait := time.Until(d.route.due); wait > 0 {
		return wait
	}
	err := d.stepToDirect()
	if busy := new(disk.Busy); errors.As(err, busy) {
		return min(busy.For/4, holdLease/2)
	}
	d.route.rehearsal = nil
	switch {
	case d.route.path == unknown, errors.As(err, new(tooSlow)): // an image on an unknown path may be unable to grow
		d.route.due = time.Now().Add(directDelay)
	case err != nil:
		d.route.due = time.Now().Add(directRetryInterval)
	}
	return 0
}

func (d *driver) stepToDirect() error {
	if err := d.checkImage(); err != nil {
		return err
	}
	if d.route.path == unknown {
		return d.learnPath()
	}
	if !d.disk.Holding() || d.route.rehearsal == nil {
		if err := d.rehearse(); err != nil {
			return err
		}
	}
	if err := d.disk.TryHold(patienceFor(d.route.maxSilence), holdLease); err != nil {
		return err
	}
	if err := d.endRehearsal(probesPerLayer * len(d.disk.Layers())); err != nil {
		d.disk.Release()
		return err
	}
	if !d.disk.FixSize() {
		return disk.Busy{}
	}
	// After a failure the size stays fixed, until QEMU has said which path it is on.
	d.route.path = unknown
	d.machine.Reexport()
	err := d.addDirectNodes()
	if err == nil {
		err = d.reopen(directNode)
	}
	if err != nil {
		return errors.Join(err, d.learnPath())
	}
	d.notePath(direct)
	return nil
}

// learnPath asks QEMU how a switch has ended. To order the served path instead would take a
// flush, and QEMU may be unable to write its tables until the image may grow again.
func (d *driver) learnPath() error {
	var devices []struct {
		Parent struct {
			Name string `json:"node-name"`
		}
	}
	if err := d.monitor.Run(Command{Name: "query-blockstats", Result: &devices}); err != nil {
		return err
	}
	for _, device := range devices {
		switch device.Parent.Name {
		case nodeName(servedNode, 0):
			d.notePath(served)
			return nil
		case nodeName(directNode, 0):
			d.notePath(direct)
			return nil
		}
	}
	return errors.New("QEMU does not say which file the guest's disk has")
}

// notePath ends a switch. It leaves no unused direct node, whose length would go out of date.
func (d *driver) notePath(taken path) {
	d.route.path = taken
	if taken == served {
		d.deleteDirectNodes()
	} else {
		d.disk.WentDirect()
	}
	d.disk.UnfixSize()
	d.machine.Reexport()
}

// addDirectNodes fails if a node is left over. Each must be new, since QEMU notes a file's
// length only as it opens it.
func (d *driver) addDirectNodes() error {
	// A write that is stuck at a device outlasts a keeper that is killed, and so must the device's lock.
	if lock := d.disk.DeviceLock(); lock != nil {
		if err := d.monitor.Run(Command{Name: "getfd", Arguments: Object{"fdname": "lock"}, File: lock}); err != nil {
			return err
		}
	}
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
	if err := d.checkImage(); err != nil {
		return err
	}
	var options []Object
	for n := range d.disk.Layers() {
		options = append(options, layerOptions(d.disk.Layers(), n, kind))
	}
	return d.monitor.Run(Command{Name: "blockdev-reopen", Arguments: Object{"options": options}})
}
