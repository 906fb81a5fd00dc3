package backup

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// A host's disk shows that a VM which it booted is gone, but only routes show that of an external VM.
// So the register keeps a tombstone for each, and a restore brings none back.

// maxTombstones keeps a register's tombstones to about half a megabyte.
const maxTombstones = 10_000

// tombstonesToKeep returns the tombstones for a log that is written afresh, with those VMs. An external VM
// that the old log has and they lack was deleted, unless the store has begun again and may have lost it.
func (r *register) tombstonesToKeep(incarnation string, vms []fleet.VM) map[string]int64 {
	text, _ := r.log.Load() // a log that cannot be read is replaced all the same
	old := parseRegister(text)
	for _, vm := range vms {
		delete(old.VMs, vm.Name)
	}
	for name, vm := range old.VMs { // any order
		if vm.Hypervisor == fleet.External && old.Incarnation == incarnation {
			old.Tombstones[name] = vm.Permit.Serial
		}
	}
	return old.Tombstones
}

// tombstoneLines returns the lines for the tombstones of the newest VMs.
func tombstoneLines(tombstones map[string]int64) (lines []line) {
	newestFirst := func(a, b string) int { return cmp.Or(cmp.Compare(tombstones[b], tombstones[a]), cmp.Compare(a, b)) }
	names := slices.SortedFunc(maps.Keys(tombstones), newestFirst)
	for _, name := range names[:min(len(names), maxTombstones)] {
		lines = append(lines, line{Gone: name, Serial: new(tombstones[name])})
	}
	return lines
}

// repeatDeletions deletes the external VMs that a restore has brought back. It is for a state that has yet to
// take in this controller's memory, so a leader does it before it connects any VM.
func (b *Backup) repeatDeletions(ctx context.Context, state recovery.State) error {
	if b.register == nil || b.memory.Count <= state.CountFound {
		return nil
	}
	externals := b.fleet.VMs(func(vm fleet.VM) bool { return vm.Hypervisor == fleet.External })
	if len(externals) == 0 {
		return nil
	}
	kept, err := b.register.load()
	if err != nil {
		slog.Error("this controller cannot read its records of the VMs, so deleted external VMs may come back", "error", err)
	}
	for _, vm := range externals {
		if !kept.HasDeleted(vm) {
			continue
		}
		if _, _, err := b.ledger.Delete(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: state.Incarnation}); err != nil {
			return err
		}
		slog.Warn("the store had lost the deletion of an external VM, and this controller has repeated it", "vm", vm.Name)
	}
	return b.fleet.Sync(ctx)
}
