package ledger

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// rollCallTimeout is how long a member has to say that it serves. It is a guess.
const rollCallTimeout = 2 * time.Second

// ServingMembers asks every member, and names those that serve with a certificate that is not revoked.
func (c *Client) ServingMembers(ctx context.Context) (serving []pki.Peer, err error) {
	answers := make([]tls.ConnectionState, len(c.members))
	var asking sync.WaitGroup
	for i, member := range c.members {
		asking.Go(func() { answers[i] = connectionIfServing(ctx, member) })
	}
	asking.Wait()
	for _, state := range answers {
		member := pki.PeerOf(state)
		if member == (pki.Peer{}) {
			continue
		}
		if err := c.HearRevocation(ctx, member); err != nil { // a member serves for a moment after its revocation
			return nil, err
		}
		if c.id.Trusts(state) == nil {
			serving = append(serving, member)
		}
	}
	return serving, nil
}

// connectionIfServing returns the zero state unless the member says that it serves.
func connectionIfServing(ctx context.Context, member ledgerv1.LedgerClient) tls.ConnectionState {
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	var conn *tls.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn, _ = got.Conn.(*tls.Conn) }})
	stream, err := member.Status(ctx, connect.NewRequest(&ledgerv1.StatusRequest{}))
	if err != nil {
		return tls.ConnectionState{}
	}
	defer stream.Close()
	defer cancel() // first, since the stream has no end for Close to wait for
	if !stream.Receive() || stream.Msg().Incarnation == "" || conn == nil {
		return tls.ConnectionState{}
	}
	return conn.ConnectionState()
}
