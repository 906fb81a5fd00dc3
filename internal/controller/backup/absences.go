package backup

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/ledger"
)

const absencePrefix = "absent/"

// An Absence is a VM that was taken from hosts, or deleted, while they were away. They keep its
// old record, and would put that back after a wipe. So the controllers remember its tombstones
// until those hosts have heard.
type Absence struct {
	VM         string             `json:"vm"`
	Hosts      []string           `json:"hosts"`
	Tombstones []ledger.Tombstone `json:"tombstones,omitempty"` // once it has been deleted
}

// Absences reads them all from the ledger.
func Absences(ctx context.Context, store *ledger.Client) (all []Absence, err error) {
	documents, err := store.Documents(ctx, absencePrefix)
	for _, d := range documents {
		var a Absence
		if json.Unmarshal(d.Value, &a) == nil {
			all = append(all, a)
		}
	}
	return all, err
}

// NoteAbsence adds to a VM's absence. The controllers' disks have that once the count has been raised.
func NoteAbsence(ctx context.Context, store *ledger.Client, more Absence) error {
	return editAbsence(ctx, store, more.VM, func(a *Absence) {
		a.Hosts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Hosts, more.Hosts))))
		for _, t := range more.Tombstones {
			a.Tombstones = append(slices.DeleteFunc(a.Tombstones, func(old ledger.Tombstone) bool { return old.NIC == t.NIC }), t)
		}
	})
}

// EndAbsence is for a host that keeps no old record of the VM any more.
func EndAbsence(ctx context.Context, store *ledger.Client, vm, host string) error {
	return editAbsence(ctx, store, vm, func(a *Absence) {
		a.Hosts = slices.DeleteFunc(a.Hosts, func(name string) bool { return name == host })
	})
}

func editAbsence(ctx context.Context, store *ledger.Client, vm string, edit func(*Absence)) error {
	return store.UpdateDocument(ctx, absencePrefix+vm, func(old []byte) ([]byte, error) {
		a := Absence{VM: vm}
		_ = json.Unmarshal(old, &a) // there may be none
		if edit(&a); len(a.Hosts) == 0 {
			return nil, nil
		}
		return json.Marshal(a)
	})
}

// putBackAbsences is for a state that has yet to take in this controller's memory. Once the ledger
// has been taken for whole it does nothing, since a new VM may have one of the MACs.
func (b *Backup) putBackAbsences(ctx context.Context, state recovery.State) error {
	if b.memory.Count <= state.CountFound || !state.Recovering() || len(b.memory.Absences) == 0 {
		return nil
	}
	var tombstones []ledger.Tombstone
	for _, a := range b.memory.Absences {
		if err := NoteAbsence(ctx, b.ledger, a); err != nil {
			return err
		}
		tombstones = append(tombstones, a.Tombstones...)
	}
	if err := b.ledger.Bury(ctx, tombstones...); err != nil {
		return err
	}
	// A host may have been faster, or a backup may have the VM.
	if err := b.fleet.Sync(ctx); err != nil {
		return err
	}
	for _, deleted := range tombstones {
		vm, exists := b.fleet.VM(deleted.Name)
		if exists && vm.Incarnation != state.Incarnation && vm.NIC == deleted.NIC && vm.Permit.Serial <= deleted.PermitSerial {
			if _, _, err := b.ledger.Delete(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: state.Incarnation}); err != nil {
				return err
			}
		}
	}
	return nil
}
