package ledger

import (
	"context"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// An Observer hears of each record that a write has changed, or may have. An empty value stands for absence.
type Observer func(key string, old, next []byte)

type observerKey struct{}

// Observe returns a context under which every write is told to the observer.
func Observe(ctx context.Context, observer Observer) context.Context {
	return context.WithValue(ctx, observerKey{}, observer)
}

func tellObserver(ctx context.Context, changes []*ledgerv1.Change) {
	observer, _ := ctx.Value(observerKey{}).(Observer)
	for _, change := range changes {
		if observer != nil && change.Value != nil {
			observer(change.Old.Key, change.Old.Value, change.Value)
		}
	}
}
