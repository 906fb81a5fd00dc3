package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// How long a watch waits for a member's next word before it tries another.
const (
	quietLimit    = 500 * time.Millisecond // five of its heartbeats
	snapshotLimit = 3 * time.Second
)

// A watch is one reader's place in the ledger's history. It outlives streams.
type watch struct {
	from    *ledgerv1.WatchRequest
	deliver func(*ledgerv1.WatchResponse) // a snapshot comes whole
}

// watch delivers a snapshot and then every change, going from member to member
// as they fail. It returns the last failure when ctx ends.
func (c *Client) watch(ctx context.Context, prefixes []string, deliver func(*ledgerv1.WatchResponse)) error {
	w := watch{&ledgerv1.WatchRequest{Prefixes: prefixes}, deliver}
	for member := int(c.preferred.Load()); ; member++ {
		err := w.stream(ctx, c.members[member%len(c.members)])
		if final(err) {
			return err
		}
		if !sleep(ctx, retryAfter) {
			return fmt.Errorf("%w: %w (%v)", ErrUnavailable, ctx.Err(), err)
		}
	}
}

func (w *watch) stream(ctx context.Context, member ledgerv1.LedgerClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quiet := time.AfterFunc(2*quietLimit, cancel) // time to connect, too
	defer quiet.Stop()

	stream, err := member.Watch(ctx, connect.NewRequest(w.from))
	if err != nil {
		return err
	}
	defer stream.Close()
	var pages []*ledgerv1.Record
	for stream.Receive() {
		resp := stream.Msg()
		if resp.More {
			pages = append(pages, resp.Records...)
			quiet.Reset(snapshotLimit)
			continue
		}
		quiet.Stop()
		resp.Records, pages = append(pages, resp.Records...), nil
		w.from = &ledgerv1.WatchRequest{Prefixes: w.from.Prefixes, Incarnation: resp.Incarnation, Revision: resp.Revision}
		w.deliver(resp)
		quiet.Reset(quietLimit)
	}
	return errors.Join(stream.Err(), ctx.Err())
}

// list reads all the records under a prefix at one instant.
func (c *Client) list(ctx context.Context, prefix string) ([]*ledgerv1.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, patienceBulk)
	defer cancel()
	var snapshot *ledgerv1.WatchResponse
	err := c.watch(ctx, []string{prefix}, func(resp *ledgerv1.WatchResponse) {
		if resp.Snapshot {
			snapshot = resp
			cancel()
		}
	})
	if snapshot == nil {
		return nil, err
	}
	return snapshot.Records, nil
}
