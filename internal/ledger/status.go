package ledger

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The rest between tries to reach a member grows with the time that it has been
// away, since thousands of hosts are trying.
const (
	reconnectAfter  = 100 * time.Millisecond
	reconnectAtMost = 2 * time.Second
)

// keepOpen calls stream again whenever it returns, until ctx ends.
func keepOpen(ctx context.Context, stream func()) {
	for lost := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		stream()
		if time.Since(began) > reconnectAtMost {
			lost = time.Now()
		}
		wait.For(ctx, wait.Jitter(min(reconnectAfter+time.Since(lost)/5, reconnectAtMost)))
	}
}

// followStatus keeps a stream open to one member, and so its connection too.
func (c *Client) followStatus(ctx context.Context, member int) {
	var incarnation string
	addr := netip.AddrPortFrom(c.addrs[member], fleet.StorePort).String()
	keepOpen(ctx, func() {
		stream, err := c.members[member].Status(ctx, connect.NewRequest(&ledgerv1.StatusRequest{}))
		if err != nil {
			return
		}
		defer stream.Close()
		defer c.noteLead(member, false)
		defer c.serving(addr, false)
		for stream.Receive() {
			status := stream.Msg()
			if err := Distrust(c.id, status.Revoked); err != nil {
				slog.Error("cannot learn which certificates are revoked", "error", err)
			}
			c.noteLead(member, status.Leader)
			c.serving(addr, status.Incarnation != "")
			if status.Incarnation != incarnation && status.Incarnation != "" {
				incarnation = status.Incarnation
				c.hint()
			}
		}
	})
}

// noteLead prefers the member that last claimed to lead, among those that still
// do. A leader that was frozen claims it for a moment after it has been replaced.
func (c *Client) noteLead(member int, leads bool) {
	c.hints.Lock()
	defer c.hints.Unlock()
	c.hints.leaders = slices.DeleteFunc(c.hints.leaders, func(m int) bool { return m == member })
	if leads {
		c.hints.leaders = append(c.hints.leaders, member)
	}
	if n := len(c.hints.leaders); n > 0 {
		c.preferred.Store(int32(c.hints.leaders[n-1]))
	}
}

// noteAnswer prefers a member that has answered, unless some member claims to lead.
func (c *Client) noteAnswer(member int) {
	c.hints.Lock()
	defer c.hints.Unlock()
	if len(c.hints.leaders) == 0 {
		c.preferred.Store(int32(member))
	}
}

func (c *Client) hint() {
	c.hints.Lock()
	defer c.hints.Unlock()
	c.hints.changed.Tell()
}

func (c *Client) nextHint() <-chan struct{} {
	c.hints.Lock()
	defer c.hints.Unlock()
	return c.hints.changed.Next()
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
			wait.For(ctx, reconnectAfter)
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
