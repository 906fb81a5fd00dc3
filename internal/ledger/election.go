package ledger

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The leader writes heartbeats, each of which states a lease. A rival takes over once it has seen no
// other for that long, and by then the leader has given up by itself. Each measures only
// durations, on its own clock, and a write needs no clock to be fenced.
const (
	heartbeatEvery = 250 * time.Millisecond
	pollEvery      = 50 * time.Millisecond
)

// ErrDeposed is in the error of a write whose author no longer leads.
var ErrDeposed = errors.New("another controller leads now")

// A Leader is a controller that leads, or wants to.
type Leader struct {
	Name string     `json:"name"`
	Addr netip.Addr `json:"addr"`
}

type term struct {
	Leader
	ID string `json:"id"`
}

type termKey struct{}

// A fence is what the store must still hold for the writes of a term to take effect. The
// leader's record alone would not do, since a backup may bring that back.
type fence struct {
	office      *ledgerv1.Record
	incarnation string
}

// fenceOf returns the fence of the writes made under ctx, or nil.
func fenceOf(ctx context.Context) *fence {
	f, _ := ctx.Value(termKey{}).(*fence)
	return f
}

// Leader returns whoever was last elected, or the zero Leader. It may be dead.
func (c *Client) Leader(ctx context.Context) (Leader, error) {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.LeaderKey)
	if err != nil {
		return Leader{}, fmt.Errorf("look up the leading controller: %w", err)
	}
	return decode[Leader](ledgerv1.LeaderKey, found.Records[0].Value)
}

// Lead stands for election until ctx ends, and calls lead for each term that it
// wins. The context of lead ends with the term, and with the store's
// incarnation; a write made under it takes no effect once a rival is elected,
// or the store has begun again.
func (c *Client) Lead(ctx context.Context, self Leader, lead func(context.Context)) {
	if c.addrs != nil {
		c = c.Afresh() // on c's own connections, a heartbeat would wait behind the lists that a takeover reads
		defer c.Close()
	}
	me := &candidate{Client: c, self: self, members: c.followUptimes(ctx)}
	for ctx.Err() == nil {
		record := &ledgerv1.Record{Key: ledgerv1.LeaderKey, Value: encode(term{self, rand.Text()})}
		var clock clock
		incarnation, won := me.campaign(ctx, record.Value, &clock)
		if !won {
			return
		}
		during, end := context.WithCancel(clock.attach(context.WithValue(ctx, termKey{}, &fence{record, incarnation})))
		var holding sync.WaitGroup
		holding.Go(func() {
			defer end()
			me.holdOffice(during, incarnation)
		})
		lead(during)
		end()
		holding.Wait()
		wait.For(ctx, pollEvery)
	}
}

// Yield ends a term of Lead in favour of another candidate, which then need not wait
// for the lease to run out. If that one does not take office, any candidate may once it has.
func (c *Client) Yield(during context.Context, successor Leader) error {
	ending := fenceOf(during)
	// The write is fenced by the record that it replaces, and not by the context.
	err := c.update(context.WithValue(during, termKey{}, nil), []string{ledgerv1.LeaderKey}, func(_ int, office []byte) ([]byte, error) {
		if ending == nil || !bytes.Equal(office, ending.office.Value) {
			return office, nil // the term is already over
		}
		return encode(term{successor, rand.Text()}), nil
	})
	if err != nil {
		return fmt.Errorf("hand the lead to %s: %w", successor.Name, err)
	}
	return nil
}

// A candidate is one controller's part in elections, over all its terms.
type candidate struct {
	*Client
	self     Leader
	members  *uptimes
	renewals renewals

	beat   []byte    // its last heartbeat that the store confirmed
	expiry time.Time // of its lease
}

func (c *candidate) campaign(ctx context.Context, term []byte, clock *clock) (incarnation string, won bool) {
	var last []byte
	heard := time.Now()
	for ok := true; ok; ok = wait.For(ctx, pollEvery) {
		asked := time.Now()
		found, err := c.read(ctx, hedgeOrdinary, ledgerv1.LeaderKey, ledgerv1.HeartbeatKey)
		if err != nil {
			continue
		}
		office, beat := found.Records[0], found.Records[1]
		if !bytes.Equal(beat.Value, last) {
			last, heard = beat.Value, time.Now()
		}
		read, _ := decode[heartbeat](beat.Key, beat.Value) // a damaged record tells no time
		if found.Incarnation != incarnation {
			incarnation = found.Incarnation
			clock.forget()
		}
		clock.hear(read, asked, uptimeOf(found, time.Now()))
		holder, _ := decode[Leader](office.Key, office.Value) // a damaged record names nobody
		if holder != (Leader{}) && holder != c.self && time.Since(heard) < boundLease(read.Lease) {
			continue
		}
		sent, lease := time.Now(), c.renewals.lease()
		c.beat, c.expiry = newHeartbeat(clock.offset(), c.members, lease), sent.Add(lease)
		if lost, err := c.write(ctx, hedgeOrdinary, found.Incarnation, change(office, term), change(beat, c.beat)); lost != nil || err != nil {
			continue
		}
		if c.renewals.note(time.Since(sent)); time.Now().Before(c.expiry) {
			return found.Incarnation, true
		}
	}
	return "", false
}

// holdOffice writes heartbeats, and returns when the term is over.
func (c *candidate) holdOffice(ctx context.Context, incarnation string) {
	for due := time.Now(); wait.For(ctx, time.Until(due)); {
		sent, lease := time.Now(), c.renewals.lease()
		next := newHeartbeat(offsetOf(ctx), c.members, lease)

		// A rival may go by either heartbeat until this write is confirmed, so the earlier expiry holds.
		inTime, cancel := context.WithTimeout(ctx, min(time.Until(c.expiry), time.Until(sent.Add(lease))))
		lost, err := c.write(inTime, hedgeOrdinary, incarnation, change(&ledgerv1.Record{Key: ledgerv1.HeartbeatKey, Value: c.beat}, next))
		cancel()
		c.renewals.note(min(time.Since(due), lease))
		if lost != nil || err != nil {
			return
		}
		c.beat, c.expiry = next, sent.Add(lease)
		due = time.Now().Add(max(0, heartbeatEvery-time.Since(sent)))
	}
}
