package ledger

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// reconnectAfter is the rest between tries to reach a member that is away.
const reconnectAfter = 100 * time.Millisecond

// followStatus keeps a stream open to one member, and so its connection too.
func (c *Client) followStatus(ctx context.Context, member int) {
	var incarnation string
	for ok := true; ok; ok = sleep(ctx, reconnectAfter) {
		stream, err := c.members[member].Status(ctx, connect.NewRequest(&ledgerv1.StatusRequest{}))
		if err != nil {
			continue
		}
		for stream.Receive() {
			status := stream.Msg()
			Distrust(c.id, status.Revoked) // a damaged record revokes nobody
			if status.Leader {
				c.preferred.Store(int32(member))
			}
			if status.Incarnation != incarnation && status.Incarnation != "" {
				incarnation = status.Incarnation
				c.hint()
			}
		}
		stream.Close()
	}
}

func (c *Client) hint() {
	c.hints.Lock()
	defer c.hints.Unlock()
	close(c.hints.changed)
	c.hints.changed = make(chan struct{})
}

func (c *Client) nextHint() <-chan struct{} {
	c.hints.Lock()
	defer c.hints.Unlock()
	return c.hints.changed
}

// Incarnation returns the store's incarnation.
func (c *Client) Incarnation(ctx context.Context) (string, error) {
	found, err := c.read(ctx, hedgeOrdinary)
	return found.GetIncarnation(), err
}

// NextIncarnation waits until the store's incarnation is other than known, and
// returns it. It fails only when ctx ends.
func (c *Client) NextIncarnation(ctx context.Context, known string) (string, error) {
	for ctx.Err() == nil {
		hinted := c.nextHint()
		now, err := c.Incarnation(ctx)
		switch {
		case err != nil:
			sleep(ctx, reconnectAfter)
		case now != known:
			return now, nil
		default:
			select {
			case <-hinted:
			case <-ctx.Done():
			}
		}
	}
	return "", ctx.Err()
}
