package qemu

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/network/guesttap"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// exported is a driver, as the next keeper is told of it. That keeper may be newer, so fields may be
// added but never changed.
type exported struct {
	Process                  hypervisor.ExportedProcess
	Monitor, Console, Errors ipc.Slot
	Queues                   []ipc.Slot

	Disk               *disk.Exported // nil if the guest has none, and then the rest is unused
	Calls, CallsServed ipc.Slot
	MaxSilence         time.Duration
	Path               path
	Tracked            bool
	FilesPassed        int
}

func (d *driver) Export(files *ipc.Descriptors) any {
	w := exported{Process: d.Process.Export(files), Monitor: files.AddFile(d.monitor.socket), Console: d.console.Export(files), Errors: files.AddFile(d.stderr)}
	for _, queue := range d.network.tap.Queues() {
		w.Queues = append(w.Queues, files.Add(queue))
	}
	if d.disk != nil && !d.empty {
		w.Disk = d.disk.Export(d.route.flusher, files)
		w.Calls, w.CallsServed = files.Add(d.calls.listener), files.AddFile(d.calls.served)
		w.MaxSilence, w.Path, w.Tracked, w.FilesPassed = d.route.maxSilence, d.route.path, d.route.tracked, d.route.filesPassed
	}
	return w
}

// Reattach takes over a QEMU whose keeper has died. It does not wait for QEMU.
func Reattach(m hypervisor.Machine, left hypervisor.Exported) (_ hypervisor.Driver, err error) {
	var w exported
	if err := json.Unmarshal(left.State, &w); err != nil {
		return nil, err
	}
	files := left.Files
	d := &driver{Process: w.Process.Reattach(m, files), machine: m, inherited: true, stderr: files.File(w.Errors, "errors")}
	d.monitor = reattachMonitor(files.File(w.Monitor, "monitor"), d.handleEvent)
	d.console = hypervisor.ReattachConsole(files[w.Console])
	priority.ResetWeight(d.Pid) // its head start may not have ended

	// The last keeper may have heard events that it had no time to act on.
	d.faults.mayBeRuined = true

	var queues []int
	for _, queue := range w.Queues {
		queues = append(queues, files[queue])
	}
	if d.network.tap, err = guesttap.Rejoin(m.TAP, queues); err != nil {
		return nil, err
	}
	if d.network.running = !left.Released; d.network.running {
		d.network.tap.Release()
	}

	if w.Disk != nil {
		d.route = route{path: w.Path, tracked: w.Tracked, maxSilence: w.MaxSilence, filesPassed: w.FilesPassed}
		if d.disk, d.route.flusher, err = w.Disk.Reattach(m.GuestDirs, m.Spec.Guest.Disk, files); err != nil {
			return nil, err
		}
		if err := d.disk.TakeOver(m.Dir); err != nil {
			return nil, err
		}
		d.calls = delegatedCalls{listener: files[w.Calls], served: files.File(w.CallsServed, "calls")}
		if err := d.calls.serve(d.Pid, d.disk); err != nil {
			return nil, err
		}
	}
	if d.witness, err = witness.Create(m.Witness, m.Spec.Name); d.witness != nil {
		if !left.Released {
			d.witness.Resumed(time.Now())
		}
		go d.network.keepWitnessCurrent(d.witness)
	}
	return d, err
}

// catchUp asks an inherited QEMU what its events have told the last keeper. That keeper may have died at any
// step of a pause. Its migration has lost its stream, and so is over or soon will be.
func (d *driver) catchUp() error {
	for deadline := time.Now().Add(hypervisor.AnswerTimeout); d.inherited; time.Sleep(setupPollTime) {
		var answer struct{ Status string }
		if err := d.monitor.Run(Command{Name: "query-migrate", Result: &answer}); err != nil {
			return err
		}
		// No event is waited for, since the last one may have come just before an answer that is older.
		if d.migration = answer.Status; !d.migrating() {
			return d.learnRunState()
		}
		if time.Now().After(deadline) {
			return errors.New("QEMU has yet to end the last keeper's migration")
		}
	}
	return nil
}

func (d *driver) learnRunState() error {
	state, err := d.runState()
	if err != nil {
		return err
	}
	// A guest that is asleep has not been stopped, and so cannot be taken for paused.
	if d.running = state == stateRunning || state == stateAsleep; !d.running {
		d.stopped = cmp.Or(d.stopped, time.Now())
	}
	d.inherited = false
	return nil
}
