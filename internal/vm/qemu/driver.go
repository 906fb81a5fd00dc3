// Package qemu runs real guests, under an unmodified QEMU.
//
// Ferry copies a guest's memory from outside, as it does a stand-in's. QEMU's
// own migration carries only device state, and only ever reaches its last stage with
// the guest already stopped. That is why QEMU never resumes a guest by itself: after
// a failure it goes back to the state in which that stage began.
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
	network network
	hold    hold
	disk    *disk.Disk // nil if the guest has none
	route   route
	calls   delegatedCalls
	faults  faults
	halt    halt
	witness *witness.Writer

	installed installation

	console *hypervisor.Console
	serial  *os.File // the console's other end: QEMU's standard input and output
	stderr  *os.File

	stream       *os.File // the keeper's end of the socket of QEMU's latest migration, or nil
	streamBuffer [64 << 10]byte
	leaseEnds    time.Time // when to cancel a migration that has begun ahead of a pause

	inherited     bool        // and not yet asked what the last keeper knew: see catchUp
	empty         bool        // staged, and waiting for its devices
	headStartEnds *time.Timer // ends the head start that the last resume gave

	// What QEMU's events have said.
	running    bool
	stopped    time.Time // zero while the guest runs, and before it has
	migration  string
	migrated   bool // a migration has completed since the guest last resumed
	poweredOff bool
}

// handleEvent takes QEMU's events. The witness goes by their own timestamps.
func (d *driver) handleEvent(e Event) {
	switch e.Name {
	case "STOP":
		d.running = false
		d.stopped = e.At
	case "RESUME":
		d.running = true
		d.stopped = time.Time{}
		d.migrated = false
		d.faults.halted = false
		d.halt.resumedAt = time.Now()
		d.witness.Resumed(e.At)
	case "BLOCK_IO_ERROR":
		d.faults.note(e)
	case "BLOCK_IMAGE_CORRUPTED":
		d.faults.ruined = d.faults.ruined || e.Fatal
	case "MIGRATION":
		d.migration = e.Status
		d.migrated = d.migrated || e.Status == "completed"
	case "SHUTDOWN":
		if e.Reason == "guest-shutdown" {
			d.notePoweredOff()
		}
	}
}

// Tend undoes the preparations for a pause that has not come, looks after the disk, and notices a guest that QEMU has halted.
func (d *driver) Tend() (next time.Duration) {
	return min(d.tendHalt(), d.tendHold(), d.tendMigration(), d.tendDisk())
}

func (d *driver) Pause() error {
	d.hold = hold{}
	if err := d.catchUp(); err != nil {
		return err
	}
	if err := d.awaitIdleDisk(); err != nil {
		return err
	}
	if err := d.network.pause(d.stopGuest); err != nil {
		return err
	}
	if d.poweredOff {
		return errors.New("the guest has powered itself off")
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
	if err := d.catchUp(); err != nil {
		return err
	}
	// A migration that is past waiting would stop the guest as it ended. One that still waits is left to Tend.
	if !d.migrationWaits() {
		if err := d.endMigration(); err != nil {
			return err
		}
	}
	if d.disk != nil {
		d.disk.AllowWrites()
	}
	d.giveHeadStart()
	if err := d.network.resume(d.cont); err != nil {
		return err
	}
	if d.disk != nil {
		d.disk.Resumed()
		d.route.due = time.Now().Add(directDelay)
	}
	return nil
}

// cont is refused for a moment after a migration.
func (d *driver) cont() error {
	for deadline := time.Now().Add(hypervisor.AnswerTimeout); ; {
		if err := d.contIfStopped(); !errors.As(err, new(Refusal)) || time.Now().After(deadline) {
			return err
		}
		d.faults.mayBeRuined = true
	}
}

// contIfStopped never lets a cont reach a guest that runs. If a disk request had just failed,
// that cont would cancel the stop, and QEMU would never try the request again.
func (d *driver) contIfStopped() error {
	if err := d.monitor.AwaitAnswers(); err != nil || d.running {
		return err
	}
	return d.monitor.Run(Command{Name: "cont"})
}

// stateHeader begins the device state. Other versions of Ferry expect it.
var stateHeader = [2]byte{}

// SaveDevices returns stateHeader, QEMU's migration stream, and the disk's tables.
func (d *driver) SaveDevices() (*os.File, error) {
	state, err := hypervisor.NewStateFile()
	if err != nil {
		return nil, err
	}
	_, err = state.Write(stateHeader[:])
	if err == nil {
		err = d.saveMigration(state)
	}
	if err == nil {
		err = d.appendTables(state)
	}
	if err != nil {
		state.Close()
		return nil, err
	}
	return state, nil
}

func (d *driver) LoadDevices(from *os.File) (err error) {
	if !d.empty || !d.migrating() {
		return errors.New("the copy's device state has been loaded already")
	}
	var header [len(stateHeader)]byte
	if _, err := io.ReadFull(from, header[:]); err != nil || header != stateHeader {
		return errors.New("the device state has no header")
	}
	if err := d.loadTables(from); err != nil {
		return err
	}
	if d.installed.wasReplaced() {
		return hypervisor.ErrReplaced
	}
	if err = d.loadMigration(from); err == nil {
		err = d.activateDisk()
	} else if d.migration == "failed" {
		err = fmt.Errorf("%w: QEMU said %q", hypervisor.ErrDevicesRejected, tail(d.stderr))
	}
	d.empty = err != nil
	d.network.arriving = true
	return err
}
