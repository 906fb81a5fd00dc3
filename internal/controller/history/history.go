// Package history keeps what each move has cost its VM, for far longer than the event log does.
//
// It reads the event log as a webhook does, and every few thousand events writes their moves to the
// ledger as one compressed volume. The newest moves are thus only in the log, and no move waits for
// this package or costs a write of its own. If moves have been lost or dropped, a list says so.
package history

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The archive's documents. A volume and the head that counts it are written together.
const (
	headKey      = "history/head"
	volumePrefix = "history/volume/"
)

func volumeKey(number int64) string { return fmt.Sprintf("%s%09d", volumePrefix, number) }

// A head says how far the archive has come.
type head struct {
	Next    int64    `json:"next"`             // the number of the first event that no volume covers
	First   int64    `json:"first"`            // the number of the oldest volume
	Volumes []volume `json:"volumes,omitzero"` // oldest first

	// CompleteSince is the time, in seconds since 1970, before which moves are missing. It is zero if none is.
	CompleteSince int64 `json:"complete_since,omitzero"`
}

// A volume is what the head knows of one.
type volume struct {
	Newest int64 `json:"t"` // the latest time of its events, in seconds since 1970
	Bytes  int   `json:"n"`
}

// A Source is the event log. An *events.Log is one.
type Source interface {
	// Next is the number of the next event that the ledger will get.
	Next() int64

	// Read returns a page of events from a number on, and the number that follows them. It includes
	// every event that was added before the call.
	Read(ctx context.Context, from int64) (page *ferryv1.ListEventsResponse, next int64, err error)
}

// An Archive is the history, as one term of leadership writes and reads it. It is safe for concurrent use.
type Archive struct {
	store  *ledger.Client
	events Source

	turn   chan struct{} // holds a token while the rest is in use
	head   *head         // as the ledger has it; nil until it has been read
	tail   tail
	packed map[int64][]byte // by number: the volumes that this term has read or written
}

// A tail has the moves that are in no volume yet. It becomes the next volume just as it is, so a
// page token stays good.
type tail struct {
	text          []byte // only ever appended to
	next          int64  // the number of the first event that it does not cover
	newest        int64
	completeSince int64
	hasGap        bool // it has missed events, and has yet to read one that follows them
}

var (
	packer   = must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1)))
	unpacker = must.Get(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)))
)

// New returns an archive that has yet to read the ledger.
func New(store *ledger.Client, events Source) *Archive {
	return &Archive{store: store, events: events, turn: make(chan struct{}, 1), packed: map[int64][]byte{}}
}

// Run writes each volume when it is due, until the term of ledger.Client.Lead ends.
func (a *Archive) Run(term context.Context) {
	for wait.For(term, followInterval) {
		if err := a.writeDueVolumes(term); err != nil && term.Err() == nil {
			slog.Warn("cannot add to the history of moves, and will try again", "error", err)
		}
	}
}

func (a *Archive) writeDueVolumes(ctx context.Context) error {
	if a.events.Next() < eventsPerVolume {
		return nil
	}
	return a.with(ctx, func() error {
		if a.events.Next()-a.head.Next < eventsPerVolume {
			return nil
		}
		return a.catchUp(ctx)
	})
}

// with calls use in its turn, once the head has been read.
func (a *Archive) with(ctx context.Context, use func() error) error {
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if a.head == nil {
		saved, err := a.store.Document(ctx, headKey)
		if err != nil {
			return err
		}
		var h head
		if len(saved) > 0 && json.Unmarshal(saved, &h) != nil {
			slog.Error("the head of the history of moves is damaged, so the history begins again")
			h = head{}
		}
		a.head, a.tail = &h, tail{next: h.Next, completeSince: h.CompleteSince}
	}
	return use()
}

// catchUp reads the events that are new, and writes a volume whenever one is due.
func (a *Archive) catchUp(ctx context.Context) error {
	if a.tail.next > a.events.Next() { // the log has begun again
		a.tail.next, a.tail.hasGap = 0, true
	}
	for until := int64(-1); until < 0 || a.tail.next < until; {
		page, next, err := a.events.Read(ctx, a.tail.next)
		if err != nil {
			return err
		}
		if until < 0 {
			until = a.events.Next()
		}
		if a.tail.add(page, next); next-a.head.Next >= eventsPerVolume || next < a.head.Next {
			if err := a.writeVolume(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *tail) add(page *ferryv1.ListEventsResponse, next int64) {
	t.next, t.hasGap = next, t.hasGap || page.Missed > 0
	for _, event := range page.Events {
		t.text, t.newest = appendLine(t.text, event), max(t.newest, event.Time.GetSeconds())
		if t.hasGap {
			t.completeSince, t.hasGap = max(t.completeSince, event.Time.GetSeconds()), false
		}
	}
}

// writeVolume turns the tail into a volume, and drops the volumes that are too old or too many. Age goes by
// the volume before the new one, so that no single jump of a clock empties the archive.
func (a *Archive) writeVolume(ctx context.Context) error {
	old := *a.head
	number, packed := old.First+int64(len(old.Volumes)), packer.EncodeAll(a.tail.text, nil)
	next := head{a.tail.next, old.First, append(slices.Clone(old.Volumes), volume{a.tail.newest, len(packed)}), a.tail.completeSince}
	documents := []ledger.Document{{Key: volumeKey(number), Value: packed}}
	size, now := 0, min(a.tail.newest, next.Volumes[max(len(next.Volumes)-2, 0)].Newest)
	for _, v := range next.Volumes {
		size += v.Bytes
	}
	for len(documents) <= maxDropped && (size > maxBytes || next.Volumes[0].Newest < now-int64(keptFor/time.Second)) {
		documents = append(documents, ledger.Document{Key: volumeKey(next.First)})
		size, next.CompleteSince = size-next.Volumes[0].Bytes, max(next.CompleteSince, next.Volumes[0].Newest+1)
		next.First, next.Volumes = next.First+1, next.Volumes[1:]
	}
	saved, err := json.Marshal(next)
	if err = cmp.Or(err, a.store.PutDocuments(ctx, append(documents, ledger.Document{Key: headKey, Value: saved}))); err != nil {
		a.head = nil // the write may have taken effect
		return err
	}
	for dropped := old.First; dropped < next.First; dropped++ {
		delete(a.packed, dropped)
	}
	a.head, a.packed[number] = &next, packed
	a.tail = tail{next: next.Next, completeSince: next.CompleteSince, hasGap: a.tail.hasGap}
	return nil
}
