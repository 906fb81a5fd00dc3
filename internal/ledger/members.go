package ledger

import (
	"context"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// Members returns the addresses of the store's members.
func (c *Client) Members() []netip.Addr { return slices.Clone(c.addrs) }

// SilentMembers reads from each member in turn, and returns those that do not answer.
func (c *Client) SilentMembers(ctx context.Context) (silent []netip.Addr) {
	for i, addr := range c.addrs {
		asking, cancel := context.WithTimeout(ctx, probeEvery)
		if _, err := c.members[i].Read(asking, connect.NewRequest(new(ledgerv1.ReadRequest))); err != nil {
			silent = append(silent, addr)
		}
		cancel()
	}
	return silent
}
