package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// These name the documents that have a list.
const (
	vmHoldsKey = "vm-holds"
	fencesKey  = "fences"
)

// A list is a document that no wipe or restore of the store undoes, since every controller's disk has
// it too. Of two versions, the one with the higher serial counts.
type list[T any] struct {
	Serial  int64 `json:"serial"` // the time of the last change in microseconds, raised if need be
	Entries []T   `json:"entries,omitempty"`
}

// EditVMHolds changes the holds of VMs, and may call edit more than once, even with its own result. It
// returns once the inventory and this controller's disk have the change.
func (b *Backup) EditVMHolds(ctx context.Context, edit func([]fleet.VMHold) ([]fleet.VMHold, error)) error {
	return editList(ctx, b, vmHoldsKey, edit)
}

// EditFences is EditVMHolds for the fences that Ferry has made by itself.
func (b *Backup) EditFences(ctx context.Context, edit func([]fleet.Fence) ([]fleet.Fence, error)) error {
	return editList(ctx, b, fencesKey, edit)
}

// Fences reads those fences.
func (b *Backup) Fences(ctx context.Context) ([]fleet.Fence, error) {
	document, err := b.ledger.Document(ctx, fencesKey)
	return parseList[fleet.Fence](document).Entries, err
}

func editList[T any](ctx context.Context, b *Backup, key string, edit func([]T) ([]T, error)) error {
	err := b.ledger.UpdateDocument(ctx, key, func(old []byte) (_ []byte, err error) {
		l := parseList[T](old)
		if l.Entries, err = edit(l.Entries); err != nil {
			return old, err
		}
		if same, err := json.Marshal(l); err != nil || bytes.Equal(same, old) {
			return old, err
		}
		l.Serial = max(l.Serial+1, time.Now().UnixMicro())
		return json.Marshal(l)
	})
	if err == nil {
		_, err = b.Update(ctx, (*recovery.State).Raise)
	}
	return err
}

func parseList[T any](document []byte) (l list[T]) {
	if json.Unmarshal(document, &l) != nil {
		return list[T]{} // absent or damaged, and so older than any that a controller remembers
	}
	return l
}

// listAt returns the list to remember with a state. It puts back one that a wipe or a restore has undone.
func listAt[T any](ctx context.Context, b *Backup, state recovery.State, key string, remembered list[T]) (l list[T], err error) {
	if b.remembersAllOf(state) {
		return remembered, nil
	}
	err = b.ledger.UpdateDocumentUnder(ctx, state.Incarnation, key, func(old []byte) ([]byte, error) {
		if l = parseList[T](old); l.Serial >= remembered.Serial {
			return old, nil
		}
		l = remembered
		return json.Marshal(l)
	})
	return l, err
}
