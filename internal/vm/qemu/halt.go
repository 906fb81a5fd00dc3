package qemu

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// QEMU answers "cont" before any CPU has entered the guest. If KVM then fails, at once or years later,
// QEMU stays alive and only stops the guest. Nothing can resume such a guest, so its copy is ended
// like any other whose hypervisor has failed.

// QEMU's run states.
const (
	stateRunning       = "running"
	stateWaitsForDisk  = "io-error"
	stateAsleep        = "suspended"
	stateInternalError = "internal-error"
	statePanicked      = "guest-panicked"
	statePoweredOff    = "shutdown"
)

// halt is what the driver knows of stops that nobody has ordered.
type halt struct {
	resumedAt time.Time
	examined  time.Time // the last stop that QEMU has been asked about
	state     string    // in which QEMU has halted the guest for good, if it has
}

// Probe counts a guest as running if it has itself gone to sleep, or waits for its storage.
func (d *driver) Probe() (running bool, err error) {
	if d.machine.Spec.Guest.Accelerator == fleet.KVM {
		time.Sleep(time.Until(d.halt.resumedAt.Add(kvmEntryTime)))
	}
	state, err := d.runState()
	return state == stateRunning || state == stateWaitsForDisk || state == stateAsleep, err
}

// runState kills QEMU if that has halted the guest for good.
func (d *driver) runState() (string, error) {
	var answer struct{ Status string }
	if err := d.monitor.Run(Command{Name: "query-status", Result: &answer}); err != nil {
		return "", err
	}
	if answer.Status == stateInternalError || answer.Status == statePanicked {
		d.halt.state = answer.Status
		d.Kill()
	}
	if answer.Status == statePoweredOff {
		d.notePoweredOff()
	}
	if answer.Status == stateWaitsForDisk { // which says nothing new, unless events were missed
		d.running, d.faults.halted = false, true
		d.stopped = cmp.Or(d.stopped, time.Now())
	}
	return answer.Status, nil
}

// notePoweredOff has QEMU close its disk and exit. QEMU waits for that, or a guest that powers off between
// two keepers would pass for dead.
func (d *driver) notePoweredOff() {
	if !d.poweredOff && d.machine.NotePowerOff != nil {
		d.machine.NotePowerOff()
	}
	d.poweredOff = true
	d.Terminate()
}

// tendHalt asks why a guest has stopped although its gate is open, and says when to call it again.
func (d *driver) tendHalt() time.Duration {
	d.monitor.HearEvents()
	stopped := d.stopped
	if stopped.IsZero() || stopped.Equal(d.halt.examined) || d.faults.halted {
		return fleet.Forever
	}
	if _, err := d.runState(); err == nil {
		d.halt.examined = stopped
	}
	return 0 // to hear what came with the answer, or to ask again
}

func (h halt) details() []string {
	if h.state == "" {
		return nil
	}
	return []string{fmt.Sprintf("QEMU had halted the guest for good (%s), so the keeper ended it", h.state)}
}
