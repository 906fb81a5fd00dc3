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
		case counted <- len(u.VMs) - 1:
		default:
		}
	})
	go r.mirror.Run(ctx)
	select {
	case routes = <-counted:
		return routes, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (r *Recorder) logChanges(u ledger.Update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, gone := time.Now(), u.DeletedVMs
	if u.Reset {
		gone = slices.Collect(maps.Keys(r.vms))
	}
	for _, vm := range u.VMs {
		if _, ours := r.vms[vm.Name]; ours {
			r.vms[vm.Name] = vm
			r.Add(record.Entry{Ledger: &record.Change{At: now, VM: vm}})
			gone = slices.DeleteFunc(gone, func(name string) bool { return name == vm.Name })
		}
	}
	for _, name := range gone {
		if vm, ours := r.vms[name]; ours {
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
