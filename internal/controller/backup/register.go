package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// spareLines is how many lines a register may have beyond twice its VMs, before it is written afresh. It is a guess.
const spareLines = 1000

// rewriteInterval is how often a register is tried again on a disk that has failed. It is a guess.
const rewriteInterval = 10 * time.Second

// A register has the records of all VMs, and of the servers behind other speakers,
// as they were before the store began to recover, but for later settings. See putback.go for its use.
type register struct {
	log   Log
	fleet *inventory.Inventory

	mu      sync.Mutex
	working chan struct{} // closed once the disk has ended its last task, which alone uses the rest

	lines        int // zero until the log is known to be sound
	lastDeletion int64
	incarnation  string
	tombstones   int // how many of the lines were written as such
	failed       time.Time

	held recovery.Backup // what the log has; kept only while the store recovers
}

// A line is one step of the log.
type line struct {
	VM      *fleet.VM   `json:"vm,omitzero"`
	Speaker *fleet.Host `json:"speaker,omitzero"`
	Gone    string      `json:"gone,omitzero"`
	Serial  *int64      `json:"serial,omitzero"` // makes Gone a tombstone, in a log that has no line for the VM

	// LastDeletion is the state's. The lines above it have no VM that was deleted by then.
	LastDeletion *int64 `json:"last_deletion,omitzero"`
	Incarnation  string `json:"incarnation,omitzero"` // of the store whose records those lines follow
}

// work waits for a task no longer than timeout, and begins no other until that one has ended.
func (r *register) work(timeout time.Duration, task func()) (done bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.workLocked(timeout, task)
}

// workNext is work that first gives the last task as long again to end.
func (r *register) workNext(timeout time.Duration, task func()) (done bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.working != nil {
		select {
		case <-r.working:
		case <-time.After(timeout):
		}
	}
	return r.workLocked(timeout, task)
}

func (r *register) workLocked(timeout time.Duration, task func()) (done bool) {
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

// SaveRecords brings this controller's register up to a state that Update has returned. It does not
// fail with the disk: a register that has missed a deletion is not used.
func (b *Backup) SaveRecords(ctx context.Context, state recovery.State) {
	r := b.register
	if r == nil || state.Incarnation == "" || b.fleet.Sync(ctx) != nil {
		return
	}
	r.work(saveTimeout, func() {
		switch {
		case !r.failed.IsZero() && time.Since(r.failed) < rewriteInterval:
		case !state.Recovering():
			r.save(state)
		default:
			r.saveSettings(state)
		}
	})
}

// saveSettings takes nothing but later settings from a store that is recovering, and so may lack VMs or have old records.
func (r *register) saveSettings(state recovery.State) {
	unread := r.held.VMs == nil
	changes, current := r.fleet.TakeChanges(state.Incarnation, func(int) bool { return unread })
	if !current {
		return
	}
	r.lines = 0 // save will not see those changes
	if len(changes.VMs) == 0 {
		return
	}
	if unread {
		text, err := r.log.Load()
		if err != nil {
			r.fail(err)
			return
		}
		r.held = parseRegister(text)
		r.lastDeletion, r.incarnation = r.held.LastDeletion, r.held.Incarnation
	}
	changed := false
	for _, vm := range changes.VMs {
		if kept, has := r.held.VMs[vm.Name]; has && kept.WithNewerSettings(vm.Spec) != kept.Spec {
			kept.Spec = kept.WithNewerSettings(vm.Spec)
			r.held.VMs[vm.Name], changed = kept, true
		}
	}
	if !changed {
		return
	}
	lines := tombstoneLines(r.held.Tombstones)
	for _, speaker := range fleet.InOrder(r.held.Speakers) {
		lines = append(lines, line{Speaker: &speaker})
	}
	for _, vm := range fleet.InOrder(r.held.VMs) {
		lines = append(lines, line{VM: &vm})
	}
	r.write(r.log.Save, lines) // afresh, as nothing is read beyond a damaged line
	r.lines = 0
}

func (r *register) save(state recovery.State) {
	r.held = recovery.Backup{}
	changes, current := r.fleet.TakeChanges(state.Incarnation, func(vms int) bool { return r.lines == 0 || r.lines > 2*vms+r.tombstones+spareLines })
	if !current {
		return
	}
	var lines []line
	if changes.All {
		lines = tombstoneLines(r.tombstonesToKeep(state.Incarnation, changes.VMs))
		r.tombstones = len(lines)
	}
	r.incarnation = state.Incarnation
	for _, name := range changes.Deleted {
		lines = append(lines, line{Gone: name})
	}
	for i, vm := range changes.VMs {
		if vm.Hypervisor == fleet.External {
			if h, _ := r.fleet.Host(vm.Host); h.ThirdParty {
				lines = append(lines, line{Speaker: &fleet.Host{Name: h.Name, Rack: h.Rack, Addr: h.Addr, ThirdParty: true}})
			}
		}
		lines = append(lines, line{VM: &changes.VMs[i]})
	}
	write := r.log.Append
	if changes.All {
		write, r.lines, r.lastDeletion = r.log.Save, 0, state.LastDeletion
	} else if len(lines) == 0 && state.LastDeletion <= r.lastDeletion {
		return
	}
	r.lastDeletion = max(r.lastDeletion, state.LastDeletion)
	r.write(write, lines)
}

func (r *register) write(write func([]byte) error, lines []line) {
	lines = append(lines, line{LastDeletion: &r.lastDeletion, Incarnation: r.incarnation})
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for _, l := range lines {
		_ = encoder.Encode(l) // of plain fields, so it cannot fail
	}
	r.lines, r.failed = r.lines+len(lines), time.Time{}
	if err := write(text.Bytes()); err != nil {
		r.fail(err)
	}
}

func (r *register) fail(err error) {
	slog.Error("this controller cannot save the VMs' records, and will keep trying", "error", err)
	r.lines, r.held, r.failed = 0, recovery.Backup{}, time.Now()
}

func (r *register) load() (recovery.Backup, error) {
	var text []byte
	var err error
	if !r.workNext(importTimeout, func() { text, err = r.log.Load() }) {
		return recovery.Backup{}, errDiskHangs
	}
	if err != nil {
		return recovery.Backup{}, err
	}
	return parseRegister(text), nil
}

// parseRegister reads no further than a damaged line.
func parseRegister(text []byte) recovery.Backup {
	kept := recovery.Backup{VMs: map[string]fleet.VM{}, Speakers: map[string]fleet.Host{}, Tombstones: map[string]int64{}}
	for one := range bytes.Lines(text) {
		var l line
		switch err := json.Unmarshal(one, &l); {
		case err != nil:
			return kept
		case l.VM != nil:
			kept.VMs[l.VM.Name] = *l.VM
		case l.Speaker != nil:
			kept.Speakers[l.Speaker.Name] = *l.Speaker
		case l.LastDeletion != nil:
			kept.LastDeletion, kept.Incarnation = *l.LastDeletion, l.Incarnation
		case l.Serial != nil:
			kept.Tombstones[l.Gone] = *l.Serial
		default:
			if vm := kept.VMs[l.Gone]; vm.Hypervisor == fleet.External {
				kept.Tombstones[vm.Name] = vm.Permit.Serial
			}
			delete(kept.VMs, l.Gone)
		}
	}
	return kept
}
