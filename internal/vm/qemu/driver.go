// Package qemu runs real guests, under an unmodified QEMU.
//
// Ferry copies a guest's memory from outside, as it does a stand-in's. QEMU's
// own migration carries only device state, and only ever begins with the guest
// already stopped. That is why QEMU never resumes a guest by itself: after a
// failure it goes back to the state that it began in.
package qemu

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

type driver struct {
	*hypervisor.Process
	machine hypervisor.Machine
	monitor *Monitor
	relay   *relay
	disk    *disk.Disk // nil if the guest has none
	route   route
	faults  faults
	witness *witness.Writer

	console *hypervisor.Console
	serial  *os.File // the console's other end: QEMU's standard input and output
	stderr  *os.File

	stream        *os.File    // which QEMU holds for its next migration; nil once that has begun
	empty         bool        // staged, and waiting for its devices
	headStartEnds *time.Timer // ends the head start that the last resume gave

	// What QEMU's events have said.
	stopped    time.Time // zero while the guest runs
	migration  string
	poweredOff bool
}

// handleEvent takes QEMU's events. The witness goes by their own timestamps.
func (d *driver) handleEvent(e Event) {
	switch e.Name {
	case "STOP":
		d.stopped = e.At
	case "RESUME":
		d.stopped = time.Time{}
		d.faults.halted = false
		d.witness.Resumed(e.At)
	case "BLOCK_IO_ERROR":
		d.faults.note(e)
	case "MIGRATION":
		d.migration = e.Status
	case "SHUTDOWN":
		d.poweredOff = e.Reason == "guest-shutdown"
	}
}

func (d *driver) Pause() error {
	if err := d.awaitIdleDisk(); err != nil {
		return err
	}
	askStatus := func() error { return d.monitor.Run(Command{Name: "query-status"}) }
	// By the time of a second answer, QEMU has read all that it is going to.
	if err := d.relay.stop(d.stopGuest, askStatus); err != nil {
		return err
	}
	if d.stopped.IsZero() {
		// Such a guest could be woken by an alarm, with nobody's consent.
		return errors.New("the guest is asleep, or QEMU has halted it; wake it before moving it")
	}
	d.setRealtime()
	d.witness.Paused(d.stopped)
	return nil
}

func (d *driver) Resume() error {
	if d.empty {
		// QEMU would accept this, and start the guest whenever its devices came.
		return hypervisor.ErrNoDevices
	}
	// A migration that outlasted hypervisor.AnswerTimeout would stop the guest as it ended.
	if d.migrating() {
		if err := errors.Join(d.monitor.Run(Command{Name: "migrate_cancel"}), d.awaitMigration()); err != nil {
			return err
		}
	}
	if d.disk != nil {
		d.disk.AllowWrites()
	}
	d.giveHeadStart()
	if err := d.relay.start(d.cont); err != nil {
		return err
	}
	if d.disk != nil {
		d.disk.Resumed()
		d.route.due = time.Now().Add(directDelay)
	}
	_ = d.prepareStream() // the guest runs, whatever comes of this; SaveDevices tries again
	return nil
}

// cont is refused for a moment after a migration.
func (d *driver) cont() error {
	for deadline := time.Now().Add(hypervisor.AnswerTimeout); ; {
		if err := d.monitor.Run(Command{Name: "cont"}); !errors.As(err, new(Refusal)) || time.Now().After(deadline) {
			return err
		}
	}
}

// prepareStream gives QEMU the file for its next migration now, and not in a pause.
func (d *driver) prepareStream() error {
	if d.stream != nil {
		return nil
	}
	stream, err := hypervisor.NewStateFile()
	if err != nil {
		return err
	}
	if err := d.monitor.Run(Command{Name: "getfd", Arguments: Object{"fdname": "devices"}, File: stream}); err != nil {
		stream.Close()
		return err
	}
	d.stream = stream
	return nil
}

// SaveDevices returns the frames that the guest had yet to take, QEMU's migration
// stream, and the disk's tables.
func (d *driver) SaveDevices() (*os.File, error) {
	if err := d.prepareStream(); err != nil {
		return nil, err
	}
	stream := d.stream
	d.stream = nil
	_, err := stream.Write(appendFrames(nil, d.relay.held))
	if err == nil {
		err = d.migrate("migrate")
	}
	if err == nil {
		err = d.appendTables(stream)
	}
	if err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

func (d *driver) LoadDevices(from *os.File) (err error) {
	stream := d.stream
	d.stream = nil
	if stream == nil {
		return errors.New("the copy's device state has been loaded already")
	}
	defer stream.Close()
	if d.relay.held, err = readFrames(from); err == nil {
		_, err = io.Copy(io.NewOffsetWriter(stream, 0), from)
	}
	if err != nil {
		return fmt.Errorf("read device state: %w", err)
	}
	if err := d.loadTables(from); err != nil {
		return err
	}
	if err = d.migrate("migrate-incoming"); err == nil {
		err = d.checkDiskLoaded()
	}
	d.empty = err != nil
	return err
}

func (d *driver) migrate(verb string) error {
	d.migration = "setup"
	err := d.monitor.Run(Command{Name: verb, Arguments: Object{"uri": "fd:devices"}})
	if errors.As(err, new(Refusal)) {
		d.migration = "failed"
	}
	if err == nil {
		err = d.awaitMigration()
	}
	if err == nil && d.migration != "completed" {
		err = fmt.Errorf("QEMU's migration of device state has %s", d.migration)
	}
	return err
}

func (d *driver) migrating() bool {
	switch d.migration {
	case "", "completed", "failed", "cancelled":
		return false
	}
	return true
}

func (d *driver) awaitMigration() error {
	return d.monitor.Await(func() bool { return !d.migrating() })
}
