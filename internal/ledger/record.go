package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

func (c *Client) read(ctx context.Context, hedge time.Duration, keys ...string) (*ledgerv1.ReadResponse, error) {
	found, err := ask(ctx, c, hedge, ledgerv1.LedgerClient.Read, &ledgerv1.ReadRequest{Keys: keys})
	if err == nil && len(found.Records) != len(keys) {
		return nil, fmt.Errorf("the store sent %d records for %d keys", len(found.Records), len(keys))
	}
	return found, err
}

// write makes the changes, or else returns the records that stand in their way.
func (c *Client) write(ctx context.Context, hedge time.Duration, incarnation string, changes ...*ledgerv1.Change) (found *ledgerv1.ReadResponse, err error) {
	req := &ledgerv1.WriteRequest{Incarnation: incarnation, Changes: changes}
	term := fenceOf(ctx)
	if term != nil && term.incarnation != incarnation {
		return nil, ErrDeposed
	}
	if term != nil {
		req.Changes = append(req.Changes, &ledgerv1.Change{Old: term.office})
	}
	if err := checkSize(req); err != nil {
		return nil, err
	}
	resp, err := ask(ctx, c, hedge, ledgerv1.LedgerClient.Write, req)
	if found = resp.GetFound(); found == nil {
		if !final(err) {
			tellObserver(ctx, changes)
		}
		return nil, err
	}
	if len(found.Records) != len(req.Changes) {
		return nil, fmt.Errorf("the store sent %d records for %d changes", len(found.Records), len(req.Changes))
	}
	if term != nil && !bytes.Equal(found.Records[len(changes)].Value, term.office.Value) {
		return nil, ErrDeposed
	}
	found.Records = found.Records[:len(changes)]
	if found.Incarnation == incarnation && made(changes, found.Records) {
		tellObserver(ctx, changes)
		return nil, nil // our own request got there first, through another member
	}
	return found, nil
}

// MaxDocumentBytes is the largest document that can be replaced again: a write holds both
// the old value and the new.
const MaxDocumentBytes = ledgerv1.MaxWriteBytes/2 - 64<<10

var errTooLarge = errors.New("the write is too large for the store")

func checkSize(req *ledgerv1.WriteRequest) error {
	tooLarge := func(change *ledgerv1.Change) bool { return len(change.Value) > MaxDocumentBytes }
	if size := proto.Size(req); size > ledgerv1.MaxWriteBytes || slices.ContainsFunc(req.Changes, tooLarge) {
		return fmt.Errorf("%w, at %d bytes", errTooLarge, size)
	}
	return nil
}

// Hopeless reports whether a write has failed for what it holds. It has had no effect,
// and repeating it will not help.
func Hopeless(err error) bool {
	return errors.Is(err, errTooLarge) || Denied(err) || connect.CodeOf(err) == connect.CodeInvalidArgument && connect.IsWireError(err)
}

func made(changes []*ledgerv1.Change, found []*ledgerv1.Record) bool {
	for i, change := range changes {
		if change.Value != nil && !bytes.Equal(found[i].Value, change.Value) {
			return false
		}
	}
	return true
}

// update replaces the value at each key by what edit makes of it; nil stands
// for absence. If another writer gets in between, it calls edit again.
//
// It compares revisions as well as values. A host that is cordoned and then
// uncordoned has its first value again, and a late duplicate must not match.
// Nor must one that created a record which has since been deleted.
func (c *Client) update(ctx context.Context, keys []string, edit func(i int, old []byte) ([]byte, error)) error {
	return c.updateTogether(ctx, keys, func(values [][]byte) (err error) {
		for i, old := range values {
			if values[i], err = edit(i, old); err != nil {
				break
			}
		}
		return err
	})
}

// updateTogether is update for an edit that needs all the values at once, and replaces them in the slice.
func (c *Client) updateTogether(ctx context.Context, keys []string, edit func(values [][]byte) error) error {
	hedge := hedgeFor(len(keys))
	found, err := c.read(ctx, hedge, keys...)
	for found != nil {
		values := make([][]byte, len(keys))
		for i, old := range found.Records {
			values[i] = old.Value
		}
		if err := edit(values); err != nil {
			return err
		}
		changes := make([]*ledgerv1.Change, len(keys))
		for i, old := range found.Records {
			value := values[i]
			if len(old.Value) == 0 && len(value) > 0 {
				old = &ledgerv1.Record{Key: old.Key, Revision: found.Revision}
			}
			changes[i] = change(old, value)
		}
		if made(changes, found.Records) {
			return nil
		}
		found, err = c.write(ctx, hedge, found.Incarnation, changes...)
	}
	return err
}

func change(old *ledgerv1.Record, value []byte) *ledgerv1.Change {
	if value == nil {
		value = []byte{} // nil would leave the record alone
	}
	return &ledgerv1.Change{Old: old, Value: value}
}

// batch is how many records go in one write. The spare place is for the term.
const batch = ledgerv1.MaxChanges - 1

func hedgeFor(records int) time.Duration {
	if records > 16 {
		return hedgeBulk
	}
	return hedgeOrdinary
}

// decode reads a record's value, and gives the zero T for an absent one.
func decode[T any](key string, value []byte) (t T, err error) {
	if len(value) == 0 {
		return t, nil
	}
	if err := json.Unmarshal(value, &t); err != nil {
		return t, fmt.Errorf("the ledger's record %s is damaged: %w", key, err)
	}
	return t, nil
}

// encode gives equal values equal bytes, which is what a swap compares.
func encode(v any) []byte {
	value, err := json.Marshal(v)
	if err != nil {
		panic(err) // a NaN, which nothing that reads a rate or a share lets through
	}
	return value
}
