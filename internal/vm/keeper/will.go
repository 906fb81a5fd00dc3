package keeper

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A copy whose guest has run outlives its keeper. The keeper has a will, which holds all the files
// that the guest depends on, in a locker that its agent has too. If the keeper dies, the agent
// starts another on that will: see successor.go. While there is no agent, a deputy does: see deputy.go.
//
// A will says either that the guest may run, or that the copy is released, and the keeper takes it back
// before that changes. A pause that was not released ends with its keeper, as it would by the watchdog.
// Without a will, or anybody to hold it, the hypervisor dies with its keeper, by its lifeline.

// A will is read by a keeper that may be newer, so fields may be added but never changed.
type will struct {
	Order         order // with the latest label
	TAP, Listener ipc.Slot
	SeenRunning   bool
	Released      bool          `json:",omitempty"`
	CutAt         time.Duration `json:",omitempty"` // the end of a shutdown's grace, as hypervisor.SinceBoot counts
	Driver        json.RawMessage
}

// A testament is a keeper's locker, and what it has last put there.
type testament struct {
	locker      *ipc.Locker // nil unless there is an agent or a deputy to hold it
	made        bool
	label       []byte
	seenRunning bool
	cutAt       time.Time
}

// revoke returns once no successor can be started.
func (t *testament) revoke() {
	if t.made {
		t.locker.Empty()
		t.made = false
	}
}

// close leaves an agent that has been cut off with an empty locker.
func (t *testament) close() {
	if t.locker != nil {
		t.locker.Close()
	}
	*t = testament{}
}

// updateWill must come between a change of the label, or the order to shut down, and the reply that tells of it.
func (k *keeper) updateWill() {
	t := &k.testament
	if !t.made || !bytes.Equal(t.label, k.gate.label) || t.seenRunning != k.seenRunning || !t.cutAt.Equal(k.shutdown.cutAt) {
		k.renewWill()
	}
}

// renewWill leaves no moment without a will, and never the old one.
func (k *keeper) renewWill() {
	t := &k.testament
	if t.locker == nil || !k.hasRun || k.destroyed {
		return
	}
	var files ipc.Descriptors
	w := will{Order: k.order, TAP: files.AddFile(k.machine.TAP), Listener: files.AddFile(k.listener), SeenRunning: k.seenRunning}
	w.Order.Label, w.Released = k.gate.label, k.gate.state == fleet.Released
	if k.shutdown.begun() {
		w.CutAt = hypervisor.SinceBoot() + time.Until(k.shutdown.cutAt)
	}
	w.Driver, _ = json.Marshal(k.driver.Bequeath(&files)) // of plain fields, so it cannot fail
	t.made = t.locker.Put(w, files) == nil
	t.label, t.seenRunning, t.cutAt = k.gate.label, k.seenRunning, k.shutdown.cutAt
}

// inherit is a successor's start. It leaves the will in its locker, for another successor if this one fails.
func (k *keeper) inherit(locker *os.File) (err error) {
	defer locker.Close()
	var w will
	files, err := ipc.ReadLocker(locker, &w)
	if err != nil {
		return fmt.Errorf("read the last keeper's will: %w", err)
	}
	k.order, k.machine = w.Order, w.Order.Machine
	k.machine.TAP, k.listener = files.File(w.TAP, "tap"), files.File(w.Listener, "listener")
	k.machine.RenewWill = k.renewWill
	k.gate = gate{state: fleet.Running, label: w.Order.Label}
	if w.Released {
		k.gate.state = fleet.Released
	}
	k.hasRun, k.seenRunning, k.resumePending = true, w.SeenRunning, !w.Released
	if w.CutAt != 0 {
		k.shutdown.begin(time.Now().Add(w.CutAt - hypervisor.SinceBoot()))
	}
	if err := k.watchSelf(); err != nil {
		return err
	}
	if k.driver, err = backends[k.machine.Spec.Hypervisor].Inherit(k.machine, hypervisor.Inheritance{State: w.Driver, Files: files, Released: w.Released}); err != nil {
		return err
	}
	k.driver.Unstall(0) // a throttle ends with its keeper, until the agent renews it
	k.steerOOMKiller()
	return nil
}
