package events

import (
	"context"
	"crypto/rand"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const postedDraft = "posted/"

// Post leaves the event of a command in the ledger, for the leader to append. It is for
// the commands that a standby carries out too, which are those on certificates.
func Post(ctx context.Context, store *ledger.Client, author, kind, subject string) error {
	event := &ferryv1.Event{Time: timestamppb.Now(), Author: author, Kind: kind, Subjects: []string{subject}, Outcome: Done}
	return store.PutDocument(ctx, draftPrefix+postedDraft+rand.Text(), encode(event))
}

// collectPosted appends the posted events, until the term ends.
func (l *Log) collectPosted() {
	for l.flush(l.term) == nil && wait.For(l.term, collectInterval) {
		posted, _ := l.store.Documents(l.term, draftPrefix+postedDraft) // or the next turn finds them
		l.mu.Lock()
		for _, document := range posted {
			if event := new(ferryv1.Event); proto.Unmarshal(document.Value, event) == nil {
				l.add(event)
			}
			l.setDraft(strings.TrimPrefix(document.Key, draftPrefix), nil)
		}
		l.mu.Unlock()
	}
}
