package inventory

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A witness has the ledger's clock that far ahead of this machine's.
type witness struct {
	agentv1.AgentServiceClient
	ahead time.Duration
}

func (w witness) Status(context.Context, *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	return connect.NewResponse(&agentv1.StatusResponse{LedgerTimeNs: time.Now().Add(w.ahead).UnixNano()}), nil
}

// This machine's clock has been put back by an hour, which only the hosts can tell. One of them lies.
func TestAClockThatIsPutBackWhileNobodyLeadsDelaysNoDeadline(t *testing.T) {
	t.Parallel()
	store := storetest.Start(t).Client(pki.Controller, "c0")
	ahead := map[string]time.Duration{}
	inv := New(store, func(h fleet.Host) agentv1.AgentServiceClient { return witness{ahead: ahead[h.Name]} })
	for i, says := range []time.Duration{-24 * time.Hour, time.Hour, time.Hour, time.Hour} {
		host := fleet.Host{Name: fmt.Sprint("h", i), Rack: "r0", Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)})}
		ahead[host.Name] = says
		must.Do(t, store.RegisterHost(t.Context(), host))
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go inv.Run(ctx)
	must.Do(t, inv.Sync(ctx))
	store.Lead(ctx, ledger.Leader{Name: "c0"}, func(term context.Context) {
		inv.Clock.TakeOverClock(term)
		told := time.Until(time.Unix(0, inv.Clock.ledgerTime()))
		if term.Err() != nil {
			return // on a busy machine a term may end at any time
		}
		if late := time.Hour - ledger.Ahead(term); late.Abs() > time.Minute || (time.Hour-told).Abs() > time.Minute {
			t.Errorf("every deadline is put off by %v, and the hosts are told a time that is %v ahead", late, told)
		}
		stop()
	})
}

// A lateWitness answers only while it is there.
type lateWitness struct {
	witness
	there *atomic.Bool
}

func (w lateWitness) Status(ctx context.Context, req *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	if !w.there.Load() {
		return nil, errors.New("no route to host")
	}
	return w.witness.Status(ctx, req)
}

func TestALeaderTakesTheTimeFromHostsThatAnswerLate(t *testing.T) {
	t.Parallel()
	store := storetest.Start(t).Client(pki.Controller, "c0")
	var there atomic.Bool
	inv := New(store, func(fleet.Host) agentv1.AgentServiceClient { return lateWitness{witness{ahead: time.Hour}, &there} })
	names := []string{"h0", "h1", "h2"}
	for i, name := range names {
		must.Do(t, store.RegisterHost(t.Context(), fleet.Host{Name: name, Rack: "r0", Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)})}))
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	go inv.Run(ctx)
	must.Do(t, inv.Sync(ctx))
	store.Lead(ctx, ledger.Leader{Name: "c0"}, func(term context.Context) {
		there.Store(false)
		inv.Clock.TakeOverClock(term)
		there.Store(true)
		if inv.Clock.ledgerTime() != 0 {
			t.Error("the hosts are told a time that is only a guess")
		}
		inv.Poller.Ask(term, names...)
		said := inv.Clock.AskTimeAgain(term)
		if !said.Agreed {
			return // on a busy machine a term may end at any time, and the next one tries again
		}
		inv.Clock.AdoptClock(term, said)
		if late := time.Hour - ledger.Ahead(term); late.Abs() > time.Minute {
			t.Errorf("every host has answered, and every deadline is put off by %v", late)
		}
		stop()
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("no term has learnt the time")
	}
}

func TestNoOneHostDecidesTheTime(t *testing.T) {
	const h = time.Hour
	for _, test := range []struct {
		heard   []time.Duration
		awaited int
		want    bool
	}{
		{[]time.Duration{h}, 0, false},
		{[]time.Duration{h, -h}, 0, false},
		{[]time.Duration{h, h}, 2, false},
		{[]time.Duration{h, h}, 1, true},
		{[]time.Duration{h, 2 * h, h}, 0, true},
	} {
		if ahead, agreed := agreedTime(test.heard, test.awaited); agreed != test.want || agreed && ahead != h {
			t.Errorf("%v, with %d awaited: got %v, %v", test.heard, test.awaited, ahead, agreed)
		}
	}
}

func TestAnAnswerThatWasHeldUpShiftsNoClock(t *testing.T) {
	now := time.Now()
	asked := now.Add(-10 * time.Minute)
	for ahead, want := range map[time.Duration]time.Duration{0: 0, time.Hour: 50 * time.Minute, -time.Hour: -time.Hour} {
		if got := (Reading{asked.Add(ahead).UnixNano(), asked, now}).ahead(0); (got - want).Abs() > time.Minute {
			t.Errorf("a host that is %v ahead is taken to be %v ahead, want %v", ahead, got, want)
		}
	}
}
