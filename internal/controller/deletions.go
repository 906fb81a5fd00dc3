package controller

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

const (
	deletingPrefix    = "deleting/"
	deletionsPerWrite = 500 // the most that PutDocuments takes
)

// A deletion is what a leader stores before it removes a VM's record. If the leader then fails,
// the client repeats its call, and the next leader finishes the deletion from this.
type deletion struct {
	Incarnation string   `json:"incarnation"`
	VM          fleet.VM `json:"vm,omitzero"` // zero once the deletion has been noted
	Unproven    bool     `json:"unproven,omitzero"`

	plain bool // the removal leaves nothing to finish, so the deletion is not stored
}

func (c *Controller) deletionOf(vm fleet.VM) deletion {
	d := deletion{Incarnation: c.fleet.Incarnation(), VM: vm, Unproven: c.fleet.IsUnproven(vm)}
	d.plain = !d.Unproven && len(c.hostsAway(vm)) == 0 && !c.fleet.Recovery().Recovering()
	return d
}

// begunDeletions returns, by name, the deletions whose records an earlier try of this call has removed.
func (c *Controller) begunDeletions(ctx context.Context, names []string) (map[string]deletion, error) {
	begun := map[string]deletion{}
	for _, name := range names {
		if _, known := c.fleet.VM(name); known || !isRepeated(ctx) {
			continue
		}
		document, err := c.ledger.Document(ctx, deletingPrefix+name)
		if err != nil {
			return nil, err
		}
		var d deletion
		if json.Unmarshal(document, &d) == nil && d.Incarnation == c.fleet.Incarnation() {
			begun[name] = d
		}
	}
	return begun, nil
}

func (c *Controller) storeDeletion(ctx context.Context, name string, d deletion) error {
	if d.plain {
		return nil
	}
	document, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return c.ledger.PutDocument(ctx, deletingPrefix+name, document)
}

// finishDeletion follows the removal of a VM's record. It leaves proof that the VM was deleted, and
// not forgotten, which a repeated call needs while the store recovers.
func (c *Controller) finishDeletion(ctx context.Context, d deletion) error {
	if d.VM.Name == "" {
		return nil
	}
	if err := c.noteDeletion(ctx, d.VM, d.Unproven); err != nil {
		return err
	}
	return c.storeDeletion(ctx, d.VM.Name, deletion{Incarnation: d.Incarnation, plain: d.plain})
}

// dropFinishedDeletions removes those proofs once the store has recovered, and any deletion from
// an earlier incarnation.
func (c *Controller) dropFinishedDeletions(ctx context.Context) error {
	if c.fleet.Recovery().Recovering() {
		return nil
	}
	documents, err := c.ledger.Documents(ctx, deletingPrefix)
	var finished []ledger.Document
	for _, document := range documents {
		var d deletion
		if json.Unmarshal(document.Value, &d) != nil || d.VM.Name == "" || d.Incarnation != c.fleet.Incarnation() {
			finished = append(finished, ledger.Document{Key: document.Key})
		}
	}
	for some := range slices.Chunk(finished, deletionsPerWrite) {
		if err := c.ledger.PutDocuments(ctx, some); err != nil {
			return err
		}
	}
	return err
}
