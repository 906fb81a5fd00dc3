package ledger

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// After the store has restarted, every VM's host reads and swaps its record. This file makes
// one call of all the Routine reads that a client is asked for at once, and one of all the
// swaps. Each caller gets the answer that a call of its own could have had.

// A request is one caller's read or swap of one record.
type request struct {
	ctx         context.Context
	incarnation string           // of a swap
	change      *ledgerv1.Change // of a read, only the key
	answered    chan finding
}

// A finding has the one record that was found. After a swap that was made, it has none.
type finding struct {
	found *ledgerv1.ReadResponse
	err   error
}

// A batcher has one call under way at a time, and gathers requests for the next.
type batcher struct {
	mu      sync.Mutex
	waiting []request
	busy    bool
}

// join waits for the answer to a request. Send must answer each request that it is given.
func (b *batcher) join(r request, send func([]request)) (*ledgerv1.ReadResponse, error) {
	r.answered = make(chan finding, 1)
	b.mu.Lock()
	b.waiting = append(b.waiting, r)
	if !b.busy {
		b.busy = true
		go b.sendAll(send)
	}
	b.mu.Unlock()
	select {
	case a := <-r.answered:
		return a.found, a.err
	case <-r.ctx.Done():
		return nil, unanswered(r.ctx, errNoReply)
	}
}

func (b *batcher) sendAll(send func([]request)) {
	time.Sleep(gatherTime)
	for requests := b.take(); len(requests) > 0; requests = b.take() {
		send(requests)
	}
}

// take returns the next call's requests. If there are none, the batcher is idle again.
func (b *batcher) take() []request {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = slices.DeleteFunc(b.waiting, func(r request) bool { return r.ctx.Err() != nil })
	n := 0
	for n < min(len(b.waiting), ledgerv1.MaxHostRecords) && b.waiting[n].incarnation == b.waiting[0].incarnation {
		n++
	}
	taken := slices.Clone(b.waiting[:n])
	b.waiting = slices.Delete(b.waiting, 0, n)
	b.busy = n > 0
	return taken
}

// readOne reads one record, together with others if the read is Routine.
func (c *Client) readOne(ctx context.Context, key string) (*ledgerv1.ReadResponse, error) {
	if !isRoutine(ctx) {
		return c.read(ctx, hedgeUrgent, key)
	}
	return c.routineReads.join(request{ctx: ctx, change: &ledgerv1.Change{Old: &ledgerv1.Record{Key: key}}}, c.readTogether)
}

// writeOne makes one change, together with others if the write is Routine.
func (c *Client) writeOne(ctx context.Context, incarnation string, change *ledgerv1.Change) (*ledgerv1.ReadResponse, error) {
	if !isRoutine(ctx) {
		return c.write(ctx, hedgeUrgent, incarnation, change)
	}
	return c.routineWrites.join(request{ctx: ctx, incarnation: incarnation, change: change}, c.writeTogether)
}

func (c *Client) readTogether(requests []request) {
	var keys []string
	for _, r := range requests {
		keys = append(keys, r.change.Old.Key)
	}
	found, err := c.read(requests[0].ctx, hedgeUrgent, keys...)
	if final(err) && len(requests) > 1 {
		inHalves(requests, c.readTogether)
		return
	}
	for i, r := range requests {
		r.answered <- finding{only(found, i), err}
	}
}

func (c *Client) writeTogether(requests []request) {
	var changes []*ledgerv1.Change
	for _, r := range requests {
		changes = append(changes, r.change)
	}
	incarnation := requests[0].incarnation
	found, err := c.write(requests[0].ctx, hedgeUrgent, incarnation, changes...)
	if final(err) && len(requests) > 1 {
		inHalves(requests, c.writeTogether)
		return
	}
	// A change that failed only for the company it kept is tried again. To report that failure
	// would tell its caller that no duplicate of the change can land any more.
	var unhindered []request
	for i, r := range requests {
		switch sameStore := found.GetIncarnation() == incarnation && len(requests) > 1; {
		case sameStore && bytes.Equal(found.Records[i].Value, r.change.Value):
			r.answered <- finding{} // a duplicate has made it
		case sameStore && bytes.Equal(found.Records[i].Value, r.change.Old.Value):
			unhindered = append(unhindered, r)
		default:
			r.answered <- finding{only(found, i), err}
		}
	}
	inHalves(unhindered, c.writeTogether)
}

// inHalves sends requests again in two calls, so that whatever spoils a call ends up alone.
func inHalves(requests []request, send func([]request)) {
	for half := range slices.Chunk(requests, max((len(requests)+1)/2, 1)) {
		send(half)
	}
}

// only narrows what a call has found to one record.
func only(found *ledgerv1.ReadResponse, i int) *ledgerv1.ReadResponse {
	if found == nil {
		return nil
	}
	return &ledgerv1.ReadResponse{Incarnation: found.Incarnation, Revision: found.Revision, Records: found.Records[i : i+1]}
}
