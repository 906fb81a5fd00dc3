package ledger

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A restoredMember has a live leader's heartbeat at the first read. From then on it has one from a backup.
type restoredMember struct {
	ledgerv1.LedgerClient
	backupAge time.Duration
	backup    []byte
}

func (m *restoredMember) Read(_ context.Context, req *connect.Request[ledgerv1.ReadRequest]) (*connect.Response[ledgerv1.ReadResponse], error) {
	incarnation, beat := "restored", m.backup
	if m.backup == nil {
		incarnation, beat = "live", newHeartbeat(offset{}, new(uptimes), lease)
		m.backup = encode(heartbeat{ID: "old", Time: time.Now().Add(-m.backupAge)})
	}
	return connect.NewResponse(&ledgerv1.ReadResponse{Incarnation: incarnation, Records: []*ledgerv1.Record{
		{Key: ledgerv1.LeaderKey, Value: encode(Leader{Name: "other"})}, {Key: ledgerv1.HeartbeatKey, Value: beat},
	}}), nil
}

func (*restoredMember) Write(context.Context, *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	return connect.NewResponse(&ledgerv1.WriteResponse{}), nil
}

func TestARestoredHeartbeatPutsOffNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var learnt clock
		me := candidate{Client: Over(nil, &restoredMember{backupAge: time.Hour}), self: Leader{Name: "self"}, members: new(uptimes)}
		_, won := me.campaign(t.Context(), nil, &learnt)
		if !won || learnt.ahead != 0 {
			t.Errorf("won is %v, and the ledger's clock is taken to be %v ahead of one that was right", won, learnt.ahead)
		}
	})
}

// A slowMember takes a drawn time over each call, half before the call's effect and half after.
type slowMember struct {
	ledgerv1.LedgerClient
	mu      sync.Mutex
	slowest time.Duration
	draws   *rand.Rand
	values  map[string][]byte
}

func (m *slowMember) serve(ctx context.Context, effect func()) error {
	m.mu.Lock()
	half := time.Duration(m.draws.Int64N(int64(m.slowest / 2)))
	m.mu.Unlock()
	if wait.For(ctx, half) {
		m.mu.Lock()
		effect()
		m.mu.Unlock()
		wait.For(ctx, half)
	}
	return ctx.Err()
}

func (m *slowMember) find(keys ...string) *ledgerv1.ReadResponse {
	found := &ledgerv1.ReadResponse{Incarnation: "only"}
	for _, key := range keys {
		found.Records = append(found.Records, &ledgerv1.Record{Key: key, Value: m.values[key]})
	}
	return found
}

func (m *slowMember) Read(ctx context.Context, req *connect.Request[ledgerv1.ReadRequest]) (resp *connect.Response[ledgerv1.ReadResponse], err error) {
	err = m.serve(ctx, func() { resp = connect.NewResponse(m.find(req.Msg.Keys...)) })
	return resp, err
}

func (m *slowMember) Write(ctx context.Context, req *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	resp := new(ledgerv1.WriteResponse)
	return connect.NewResponse(resp), m.serve(ctx, func() {
		var keys []string
		holds := true
		for _, c := range req.Msg.Changes {
			keys, holds = append(keys, c.Old.Key), holds && bytes.Equal(m.values[c.Old.Key], c.Old.Value)
		}
		if !holds {
			resp.Found = m.find(keys...)
			return
		}
		for _, c := range req.Msg.Changes {
			if c.Value != nil {
				m.values[c.Old.Key] = c.Value
			}
		}
	})
}

// Bug 173.
func TestASlowStoreKeepsOneLeaderAndAFastOneSoonReplacesIt(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			store := &slowMember{slowest: 4 * time.Second, draws: rand.New(rand.NewPCG(seed, 0)), values: map[string][]byte{}}
			var terms, leaders atomic.Int32
			var killLeader atomic.Value
			for _, name := range []string{"a", "b"} {
				ctx, kill := context.WithCancel(t.Context())
				defer kill()
				go Over(nil, store).Lead(ctx, Leader{Name: name}, func(term context.Context) {
					terms.Add(1)
					killLeader.Store(kill)
					if leaders.Add(1) > 1 {
						t.Errorf("seed %d: two lead at once", seed)
					}
					<-term.Done()
					leaders.Add(-1)
				})
			}
			time.Sleep(time.Minute)
			settled := terms.Load()
			time.Sleep(10 * time.Minute)
			if more := terms.Load() - settled; more > 0 || leaders.Load() != 1 {
				t.Fatalf("seed %d: %d terms were lost after the first minute, and %d lead", seed, more, leaders.Load())
			}

			store.mu.Lock()
			store.slowest = 5 * time.Millisecond
			store.mu.Unlock()
			time.Sleep(time.Minute)
			killLeader.Load().(context.CancelFunc)()
			if time.Sleep(2 * time.Second); leaders.Load() != 1 {
				t.Errorf("seed %d: nobody has replaced a dead leader, though the store is fast again", seed)
			}
		})
	}
}
