// Package ledger is the client of the store: who owns each VM, which hosts
// there are, and what the controller must remember.
//
// Every read is linearizable, and every write is a durable compare-and-swap. An
// error from a write means that its outcome is unknown: it may yet take effect.
// One member that is dead, frozen or cut off costs a few milliseconds, unless it
// was the leader. What a record should change to is the caller's to decide.
//
// The store's incarnation is a random string. It changes whenever the store
// cannot prove that it has lost no write, and no write that was decided under
// one incarnation takes effect under another.
package ledger

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// ErrUnavailable is in the error of a call that no member answered.
var ErrUnavailable = errors.New("the store did not answer")

var errNoReply = errors.New("no member replied")

// A Client talks to all the store's members. It is safe for concurrent use.
type Client struct {
	id        *pki.Identity
	dial      daemon.Dial
	serving   func(member string, serves bool) // see Path
	http      *http.Client
	addrs     []netip.Addr
	members   []ledgerv1.LedgerClient
	preferred atomic.Int32 // the member that last said it leads
	stop      context.CancelFunc

	routineReads, routineWrites batcher

	urgentCalls, ordinaryCalls callTimes

	hints struct {
		sync.Mutex
		leaders []int
		changed wait.News // when a member names another incarnation than it did
	}
}

// Open starts connecting to the members, and keeps the connections warm until
// Close. The store need not be up yet.
func Open(id *pki.Identity, members []netip.Addr) *Client { return OpenVia(nil, id, members) }

// OpenVia is Open with its own way to connect, as daemon.ClientVia has.
func OpenVia(dial daemon.Dial, id *pki.Identity, members []netip.Addr) *Client {
	return open(dial, func(string, bool) {}, id, members)
}

// A Path is a way to connect that depends on which members serve.
type Path interface {
	Dial(ctx context.Context, network, member string) (net.Conn, error)

	// NoteServing is told what a member says of itself, and false once it can no longer be heard.
	NoteServing(member string, serves bool)
}

// OpenOn is OpenVia for a Path.
func OpenOn(path Path, id *pki.Identity, members []netip.Addr) *Client {
	return open(path.Dial, path.NoteServing, id, members)
}

func open(dial daemon.Dial, serving func(string, bool), id *pki.Identity, members []netip.Addr) *Client {
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{id: id, dial: dial, serving: serving, addrs: slices.Clone(members), http: daemon.ClientVia(dial, id, pki.Store, ""), stop: stop}
	for _, addr := range members {
		c.members = append(c.members, ledgerv1.NewLedgerClient(c.http, daemon.URL(addr, fleet.StorePort)))
	}
	for i := range c.members {
		go c.followStatus(ctx, i)
	}
	return c
}

// Over returns a client of members that are not reached through a network, as a simulated store's
// are. It does not follow their status, so it cannot wait for the next incarnation.
func Over(id *pki.Identity, members ...ledgerv1.LedgerClient) *Client {
	return &Client{id: id, members: members, http: &http.Client{}, stop: func() {}}
}

// Afresh opens another client like c. Just after a cut its new connections
// answer at once, while c's may still be waiting for TCP to try again.
func (c *Client) Afresh() *Client { return OpenVia(c.dial, c.id, c.addrs) }

// Close lets go of the members.
func (c *Client) Close() {
	c.stop()
	c.http.CloseIdleConnections()
}

// StoreLeader is the member that last said that it leads, or else the first.
func (c *Client) StoreLeader() netip.Addr { return c.addrs[c.preferred.Load()] }

// callTimes is how long the last two calls of one kind took.
type callTimes struct{ last, beforeLast atomic.Int64 }

func (t *callTimes) noteEnd(began time.Time) {
	t.beforeLast.Store(t.last.Swap(int64(time.Since(began))))
}
func (t *callTimes) usual() time.Duration {
	return time.Duration(min(t.last.Load(), t.beforeLast.Load()))
}

// A call is one of the store's methods that has a single answer.
type call[Req, Resp any] = func(ledgerv1.LedgerClient, context.Context, *connect.Request[Req]) (*connect.Response[Resp], error)

// ask puts one question to the preferred member, and to one more each time
// that hedge passes or a member fails, until one of them answers. A Routine
// question is never put to two members at once.
func ask[Req, Resp any](ctx context.Context, c *Client, hedge time.Duration, method call[Req, Resp], req *Req) (*Resp, error) {
	limit := callTimeout
	if hedge == hedgeBulk {
		limit = bulkCallTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if isRoutine(ctx) {
		return askInTurn(ctx, c, method, req)
	}

	// When the whole store is slow, asking every member would only multiply its work.
	switch hedge {
	case hedgeUrgent:
		hedge = min(max(hedge, 2*c.urgentCalls.usual()), hedgeOrdinary)
		defer c.urgentCalls.noteEnd(time.Now())
	case hedgeOrdinary:
		hedge = min(max(hedge, 2*c.ordinaryCalls.usual()), hedgeBulk)
		defer c.ordinaryCalls.noteEnd(time.Now())
	}

	type answer struct {
		resp *connect.Response[Resp]
		err  error
	}
	answers := make(chan answer)
	keepAsking := func(member ledgerv1.LedgerClient) {
		for backoff := (wait.Backoff{First: firstRetry, Last: lastRetry}); ; {
			resp, err := method(member, ctx, connect.NewRequest(req))
			select {
			case answers <- answer{resp, err}:
			case <-ctx.Done():
			}
			if !wait.For(ctx, backoff.Next()) {
				return
			}
		}
	}

	first := int(c.preferred.Load())
	timer := time.NewTimer(hedge)
	defer timer.Stop()
	last := errNoReply
	for asked := 0; ; asked++ {
		if asked < len(c.members) {
			go keepAsking(c.members[(first+asked)%len(c.members)])
			timer.Reset(hedge)
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a.resp.Msg, nil
			}
			if final(a.err) {
				return nil, a.err
			}
			last = a.err
		case <-timer.C:
		case <-ctx.Done():
			return nil, unanswered(ctx, last)
		}
	}
}

// Denied reports whether err is the store's refusal to let this node make a write.
// Such a write has had no effect, and repeating it will not help.
func Denied(err error) bool {
	return connect.CodeOf(err) == connect.CodePermissionDenied && connect.IsWireError(err)
}

// DeniedAsDeleted is Denied, for the record of a VM that the store knows to have been deleted.
func DeniedAsDeleted(err error) bool {
	return Denied(err) && strings.Contains(err.Error(), ledgerv1.WasDeleted)
}

// final reports whether every member would give the same error.
func final(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodePermissionDenied, connect.CodeInvalidArgument, connect.CodeFailedPrecondition, connect.CodeResourceExhausted:
		return connect.IsWireError(err)
	}
	return false
}
