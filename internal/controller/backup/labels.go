package backup

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// labelsKey names the document that has the hosts' labels. They are not in the hosts' records, which
// agents write, and from which an agent of the last release would drop them.
const labelsKey = "labels"

// A labelBook has all hosts' labels. Of two books, the one with the higher serial counts.
type labelBook struct {
	Serial int64                   `json:"serial"` // the time of the last change in microseconds, raised if need be
	Hosts  map[string]fleet.Labels `json:"hosts"`
}

// EditLabels changes hosts' labels, and may call edit more than once. It returns once the inventory
// and this controller's disk have the change.
func (b *Backup) EditLabels(ctx context.Context, edit func(byHost map[string]fleet.Labels) error) error {
	var changed bool
	err := b.ledger.UpdateDocument(ctx, labelsKey, func(old []byte) ([]byte, error) {
		book := parseLabels(old)
		before := maps.Clone(book.Hosts)
		err := edit(book.Hosts)
		maps.DeleteFunc(book.Hosts, func(_ string, labels fleet.Labels) bool { return labels == "" })
		if changed = len(old) > 0; err != nil || maps.Equal(before, book.Hosts) { // an earlier try may have made the change
			return old, err
		}
		book.Serial, changed = max(book.Serial+1, time.Now().UnixMicro()), true
		return json.Marshal(book)
	})
	if err == nil && changed {
		_, err = b.Update(ctx, (*recovery.State).Raise)
	}
	return err
}

func parseLabels(document []byte) labelBook {
	book := labelBook{Hosts: map[string]fleet.Labels{}}
	_ = json.Unmarshal(document, &book) // a document that is absent or damaged has no labels
	return book
}

// labelsAt returns the labels to remember with a state. It puts back those that a wipe or a restore has undone.
func (b *Backup) labelsAt(ctx context.Context, state recovery.State) (book labelBook, err error) {
	if b.remembersAllOf(state) {
		return b.memory.Labels, nil
	}
	err = b.ledger.UpdateDocumentUnder(ctx, state.Incarnation, labelsKey, func(old []byte) ([]byte, error) {
		if book = parseLabels(old); book.Serial >= b.memory.Labels.Serial {
			return old, nil
		}
		book = b.memory.Labels
		return json.Marshal(book)
	})
	return book, err
}
