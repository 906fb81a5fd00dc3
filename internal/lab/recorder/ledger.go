package recorder

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/ledger"
)

// watchLedger logs every change to the records of the lab's VMs. It returns how
// many routes the ledger holds, not counting the control's.
func (r *Recorder) watchLedger(ctx context.Context) (routes int, err error) {
	counted := make(chan int, 1)
	r.mirror = r.bed.Ledger.Mirror(func(u ledger.Update) {
		r.logChanges(u)
		select {
		case counted <- len(u.VMs):
		default:
		}
	})
	go r.mirror.Run(ctx)
	select {
	case routes = <-counted:
		if r.bed.ControlAt != "" {
			routes--
		}
		return routes, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (r *Recorder) logChanges(u ledger.Update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, gone, listed := time.Now(), u.DeletedVMs, map[string]bool{}
	if u.Reset {
		gone = slices.Collect(maps.Keys(r.vms))
	}
	for _, vm := range u.VMs {
		listed[vm.Name] = true
		if old, ours := r.vms[vm.Name]; ours && (vm != old || r.followsLedger) {
			r.vms[vm.Name] = vm
			r.Add(record.Entry{Ledger: &record.Change{At: now, VM: vm}})
		}
	}
	r.followsLedger = true
	for _, name := range gone {
		if vm, ours := r.vms[name]; ours && !listed[name] {
			r.Add(record.Entry{Ledger: &record.Change{At: now, VM: vm, Deleted: true}})
		}
	}
}

// LedgerRecords is each VM's record, as the ledger last had it.
func (r *Recorder) LedgerRecords() map[string]fleet.VM {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.vms)
}
