// Package spent remembers the ids of orders whose records have left the history, so that no repeat acts again.
//
// An id is kept for at least KeptFor, as ten bytes in one of a fixed number of the ledger's documents: a hash,
// and the day on which it was noted. A lookup is one read, and a leader loads nothing.
package spent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/ledger"
)

const (
	day = 24 * time.Hour

	// KeptFor outlasts a maintenance that comes once a year, and a month late.
	KeptFor = 400 * day

	// With so many documents, a year of ten thousand orders a day makes each about 40 kB.
	documents = 1024

	// A document keeps its latest alwaysKept ids whatever their age, so a clock that jumps drops few or none.
	alwaysKept = 64

	hashBytes  = 8
	entryBytes = hashBytes + 2
)

// A Kind is a sort of order that has ids of its own.
type Kind string

// The kinds.
const (
	Job     Kind = "job"
	Rollout Kind = "rollout"
)

// Note returns once the ledger has the id. Call it before the order's record is deleted.
func Note(ctx context.Context, store *ledger.Client, kind Kind, id string, now time.Time) error {
	key, hash := locate(kind, id)
	return store.UpdateDocument(ctx, key, func(old []byte) ([]byte, error) { return with(old, hash, now), nil })
}

// Has reports whether the id has been noted. Call it after the order's record has been looked for in vain.
func Has(ctx context.Context, store *ledger.Client, kind Kind, id string) (bool, error) {
	key, hash := locate(kind, id)
	document, err := store.Document(ctx, key)
	return has(document, hash), err
}

func locate(kind Kind, id string) (key string, hash []byte) {
	sum := sha256.Sum256([]byte(string(kind) + "/" + id))
	return fmt.Sprintf("spent/%04d", binary.BigEndian.Uint16(sum[hashBytes:])%documents), sum[:hashBytes]
}

func has(document, hash []byte) bool {
	for entry := range slices.Chunk(document, entryBytes) {
		if bytes.HasPrefix(entry, hash) {
			return true
		}
	}
	return false
}

// with adds an entry at the end, and drops those at the start that are too old.
func with(document, hash []byte, now time.Time) []byte {
	if has(document, hash) {
		return document
	}
	today := int(now.Unix() / int64(day/time.Second))
	for len(document) >= alwaysKept*entryBytes && today-int(binary.BigEndian.Uint16(document[hashBytes:])) > int(KeptFor/day) {
		document = document[entryBytes:]
	}
	return binary.BigEndian.AppendUint16(slices.Concat(document, hash), uint16(today))
}
