package deletion

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	deletingPrefix    = "deleting/"
	deletionsPerWrite = 100 // of about 1.5 KiB each
)

// A deletion is the work that remains after a VM's record is removed, so that no wipe brings the VM
// back. It is stored in the same write that removes the record. It therefore proves the removal
// under any incarnation of the store, and any leader can finish it, whether or not the client asks
// again.
type deletion struct {
	Incarnation string         `json:"incarnation"`
	VM          fleet.VM       `json:"vm"`
	Absence     backup.Absence `json:"absence"`
	Bury        bool           `json:"bury,omitzero"` // the absence's tombstones replace the record's own

	// Finished deletions are kept while the store recovers. They show a repeated call that its
	// VM was deleted, and not forgotten.
	Finished bool `json:"finished,omitzero"`
}

// deletionOf returns the deletion of a record. The deletion lists the hosts that are away, and so
// may keep a record of the VM: see backup.Absence.
//
// If the record is unproven, any host that has not reported may keep a later record. The tombstones
// then cover every permit that has been issued so far.
func (r *Deleter) deletionOf(entry ledger.Entry, unproven bool) deletion {
	vm := entry.VM
	d := deletion{Incarnation: entry.Incarnation, VM: vm}
	if vm.Hypervisor == fleet.External {
		return d
	}
	d.Absence = backup.Absence{VM: vm.Name, Hosts: r.hostsAway(vm)}
	if unproven && r.Fleet.History.StoreHasEverForgotten() {
		for _, h := range r.Fleet.Hosts("") {
			if h.HasAgent() && !h.Vouched { // even a fenced one keeps its disk
				d.Absence.Hosts, d.Bury = append(d.Absence.Hosts, h.Name), true
			}
		}
	}
	serial := vm.Permit.Serial
	if d.Bury {
		serial = max(serial, r.Fleet.Permits.HighestSerial())
	}
	for _, nic := range vm.Identities() {
		d.Absence.Tombstones = append(d.Absence.Tombstones, ledger.Tombstone{Name: vm.Name, NIC: nic, Sequence: vm.Sequence + 1, PermitSerial: serial})
	}
	return d
}

// document returns the deletion as the ledger stores it. The key includes the permit's serial, so
// that deleting a later VM of the same name cannot overwrite it.
func (d deletion) document() ledger.Document {
	value, _ := json.Marshal(d) // of plain fields, so it cannot fail
	return ledger.Document{Key: fmt.Sprintf("%s%s/%d", deletingPrefix, d.VM.Name, d.VM.Permit.Serial), Value: value}
}

func (r *Deleter) storedDeletions(ctx context.Context) (all []deletion, err error) {
	documents, err := r.Ledger.Documents(ctx, deletingPrefix)
	for _, document := range documents {
		var d deletion
		if json.Unmarshal(document.Value, &d) == nil && d.document().Key == document.Key {
			all = append(all, d)
		}
	}
	return all, err
}

// begunDeletions returns, by name, the deletions whose records an earlier try of this call has removed.
// One from another incarnation does not count: the store may have forgotten a later VM of that name.
func (r *Deleter) begunDeletions(ctx context.Context, names []string) (map[string]deletion, error) {
	if !outcome.IsRepeated(ctx) {
		return nil, nil
	}
	stored, err := r.storedDeletions(ctx)
	begun := map[string]deletion{}
	for _, d := range stored {
		if _, known := r.Fleet.VM(d.VM.Name); !known && d.Incarnation == r.Fleet.Incarnation() && slices.Contains(names, d.VM.Name) {
			begun[d.VM.Name] = d
		}
	}
	return begun, err
}

// KeepFinishingDeletions finishes the deletions that an earlier leader or a failed call has left.
// It returns when the term ends.
func (r *Deleter) KeepFinishingDeletions(ctx context.Context) {
	for leads := true; leads; leads = wait.For(ctx, endAbsencesInterval) {
		if err := r.finishStoredDeletions(ctx); err != nil {
			slog.Debug("cannot finish the deletions yet", "error", err)
		}
	}
}

// finishStoredDeletions returns once a checkpoint covers every deletion in the ledger, and those of
// the named VMs, which a leader of the previous release may have removed. It may be repeated.
func (r *Deleter) finishStoredDeletions(ctx context.Context, names ...string) error {
	stored, err := r.storedDeletions(ctx)
	if err != nil {
		return err
	}
	unfinished := slices.DeleteFunc(slices.Clone(stored), func(d deletion) bool { return d.Finished })
	var noting errgroup.Group
	noting.SetLimit(leader.MaxParallelVMs)
	for _, d := range unfinished {
		noting.Go(func() error { return r.noteAbsence(ctx, d) })
		// In a restored store, the name may since have gone to a VM that must still be put back.
		if d.Incarnation == r.Fleet.Incarnation() && !slices.Contains(names, d.VM.Name) {
			names = append(slices.Clip(names), d.VM.Name)
		}
	}
	if err = noting.Wait(); err == nil && len(names)+len(unfinished) > 0 {
		err = r.Checkpoints.Take(ctx, func(next *recovery.State) {
			if len(names) == 0 && next.Recovering() {
				next.Raise() // which takes the absences to the controllers' disks
			} else {
				next.NoteDeletion(names)
			}
		})
	}
	if err != nil {
		return err
	}
	return r.storeAsFinished(ctx, stored)
}

func (r *Deleter) noteAbsence(ctx context.Context, d deletion) error {
	if d.Bury {
		if err := r.Ledger.Bury(ctx, d.Absence.Tombstones...); err != nil {
			return err
		}
	}
	if d.Absence.VM == "" {
		return nil
	}
	return backup.NoteAbsence(ctx, r.Ledger, d.Absence) // even with no hosts, since an earlier absence needs the tombstones
}

func (r *Deleter) storeAsFinished(ctx context.Context, deletions []deletion) error {
	var documents []ledger.Document
	perWrite := deletionsPerWrite
	for _, d := range deletions {
		perWrite = max(min(perWrite, ledger.MaxDocumentBytes/len(d.document().Value)), 1) // a spec can be large
		switch {
		case !r.Fleet.History.Recovery().Recovering():
			documents = append(documents, ledger.Document{Key: d.document().Key})
		case !d.Finished:
			d.Finished = true
			documents = append(documents, d.document())
		}
	}
	for some := range slices.Chunk(documents, perWrite) {
		if err := r.Ledger.PutDocuments(ctx, some); err != nil {
			return err
		}
	}
	return nil
}
