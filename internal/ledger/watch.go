package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// How long a list waits for a member's first page, and for each one after,
// before it tries another member.
const (
	firstPageLimit = time.Second
	pageLimit      = 10 * time.Second
)

// list reads all the records under some prefixes at one instant. It gives up once it has got no further for bulkCallTimeout.
func (c *Client) list(ctx context.Context, prefixes ...string) (*ledgerv1.ReadResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(bulkCallTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	furthest := 0
	progress := func(records int) {
		if records > furthest {
			furthest = records
			stalled.Reset(bulkCallTimeout)
		}
	}
	for member := int(c.preferred.Load()); ; member++ {
		all, err := listAt(ctx, c.members[member%len(c.members)], prefixes, progress)
		if err == nil || final(err) {
			return all, err
		}
		if !wait.For(ctx, wait.Jitter(lastRetry)) {
			return nil, fmt.Errorf("%w: %w (%v)", ErrUnavailable, context.Cause(ctx), err)
		}
	}
}

func listAt(ctx context.Context, member ledgerv1.LedgerClient, prefixes []string, progress func(records int)) (*ledgerv1.ReadResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quiet := time.AfterFunc(firstPageLimit, cancel)
	defer quiet.Stop()

	stream, err := member.List(ctx, connect.NewRequest(&ledgerv1.ListRequest{Prefixes: prefixes}))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	all := new(ledgerv1.ReadResponse)
	for stream.Receive() {
		page := stream.Msg()
		all.Incarnation, all.Revision, all.Records = page.Incarnation, page.Revision, append(all.Records, page.Records...)
		quiet.Reset(pageLimit)
		progress(len(all.Records))
	}
	return all, stream.Err()
}

// A watch follows every member at once, and passes on each change from whichever
// sends it first. So a member that is frozen or cut off delays nothing, and
// nobody has to notice that it is.
type watch struct {
	prefixes    []string
	incarnation string
	deliver     func(*ledgerv1.ReadResponse)

	mu       sync.Mutex // held during deliver
	revision int64
}

// run returns when ctx ends, or the store no longer has the history to go on from.
func (w *watch) run(ctx context.Context, members []ledgerv1.LedgerClient) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var streams sync.WaitGroup
	for _, member := range members {
		streams.Go(func() {
			keepOpen(ctx, func() {
				if connect.CodeOf(w.follow(ctx, member)) == connect.CodeOutOfRange {
					cancel()
				}
			})
		})
	}
	streams.Wait()
}

func (w *watch) follow(ctx context.Context, member ledgerv1.LedgerClient) error {
	w.mu.Lock()
	from := &ledgerv1.WatchRequest{Prefixes: w.prefixes, Incarnation: w.incarnation, Revision: w.revision}
	w.mu.Unlock()
	stream, err := member.Watch(ctx, connect.NewRequest(from))
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		w.pass(stream.Msg())
	}
	return stream.Err()
}

// pass delivers what is new in a page. That leaves no gap: every stream began at
// or before w.revision, and skips nothing.
func (w *watch) pass(page *ledgerv1.ReadResponse) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if page.Revision > w.revision {
		page.Records = slices.DeleteFunc(page.Records, func(r *ledgerv1.Record) bool { return r.Revision <= w.revision })
		w.revision = page.Revision
		w.deliver(page)
	}
}
