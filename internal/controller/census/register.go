package census

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
)

// spareLines is how many lines a register may have beyond twice its VMs, before it is written afresh. It is a guess.
const spareLines = 1000

// rewriteInterval is how often a register is tried again on a disk that has failed. It is a guess.
const rewriteInterval = 10 * time.Second

// A Log is a Disk that can be added to.
type Log interface {
	Disk
	Append([]byte) error
}

// Append fails if there is no file.
func (f File) Append(data []byte) error {
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// A register has the records of the VMs that Ferry boots, on one controller's disk, as they were
// when the ledger was last whole. See putback.go for its use.
type register struct {
	log   Log
	fleet *inventory.Inventory

	mu      sync.Mutex
	working chan struct{} // closed once the disk has ended its last task, which alone uses the rest

	lines        int // zero until the log is known to be sound
	lastDeletion int64
	failed       time.Time
}

// A line is one step of the log, and has one field.
type line struct {
	VM   *fleet.VM `json:"vm,omitzero"`
	Gone string    `json:"gone,omitzero"`

	// LastDeletion is the census's. The lines above it have no VM that was deleted by then.
	LastDeletion *int64 `json:"last_deletion,omitzero"`
}

// work waits for a task no longer than timeout, and begins no other until that one has ended.
func (r *register) work(timeout time.Duration, task func()) (done bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.working != nil {
		select {
		case <-r.working:
		default:
			return false
		}
	}
	working := make(chan struct{})
	r.working = working
	go func() {
		defer close(working)
		task()
	}()
	select {
	case <-working:
		return true
	case <-time.After(timeout):
		return false
	}
}

// SaveRecords brings this controller's register up to a census that Update has returned. It does not
// fail with the disk: a register that has missed a deletion is not used.
func (t *Taker) SaveRecords(ctx context.Context, census Census) {
	if r := t.register; r != nil && census.IsWhole() && t.fleet.Sync(ctx) == nil {
		r.work(saveTimeout, func() { r.save(census) })
	}
}

func (r *register) save(census Census) {
	if !r.failed.IsZero() && time.Since(r.failed) < rewriteInterval {
		return
	}
	changes, current := r.fleet.TakeChanges(census.Incarnation, func(vms int) bool { return r.lines == 0 || r.lines > 2*vms+spareLines })
	if !current {
		return
	}
	var lines []line
	for _, name := range changes.Deleted {
		lines = append(lines, line{Gone: name})
	}
	for i, vm := range changes.VMs {
		if vm.Hypervisor.Abilities().Boots {
			lines = append(lines, line{VM: &changes.VMs[i]})
		} else if !changes.All {
			lines = append(lines, line{Gone: vm.Name}) // it may have taken a deleted VM's name
		}
	}
	write := r.log.Append
	if changes.All {
		write, r.lines, r.lastDeletion = r.log.Save, 0, census.LastDeletion
	} else if len(lines) == 0 && census.LastDeletion <= r.lastDeletion {
		return
	}
	r.lastDeletion = max(r.lastDeletion, census.LastDeletion)
	lines = append(lines, line{LastDeletion: &r.lastDeletion})
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for _, l := range lines {
		_ = encoder.Encode(l) // of plain fields, so it cannot fail
	}
	r.lines, r.failed = r.lines+len(lines), time.Time{}
	if err := write(text.Bytes()); err != nil {
		slog.Error("this controller cannot save the VMs' records, and will keep trying", "error", err)
		r.lines, r.failed = 0, time.Now()
	}
}

// load returns the records, and the last deletion that they reflect. It reads no further than a damaged line.
func (r *register) load() (vms map[string]fleet.VM, lastDeletion int64, err error) {
	var text []byte
	var errLoad error
	if !r.work(witnessTimeout, func() { text, errLoad = r.log.Load() }) {
		return nil, 0, errDiskHangs
	}
	if errLoad != nil {
		return nil, 0, errLoad
	}
	vms = map[string]fleet.VM{}
	for one := range bytes.Lines(text) {
		var l line
		switch err := json.Unmarshal(one, &l); {
		case err != nil:
			return vms, lastDeletion, nil
		case l.VM != nil:
			vms[l.VM.Name] = *l.VM
		case l.LastDeletion != nil:
			lastDeletion = *l.LastDeletion
		default:
			delete(vms, l.Gone)
		}
	}
	return vms, lastDeletion, nil
}
