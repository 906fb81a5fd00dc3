package controller

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A slowMember takes its time over each write.
type slowMember struct {
	ledgerv1.LedgerClient
	delay atomic.Int64
}

func (m *slowMember) Write(ctx context.Context, req *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	time.Sleep(time.Duration(m.delay.Load()))
	return m.LedgerClient.Write(ctx, req)
}

func TestASlowWriteOfAnOrdersEventCountsAgainstItsDeadline(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	store := storetest.Start(t)
	id := store.Identity(pki.Controller, "c0")
	member := &slowMember{LedgerClient: ledgerv1.NewLedgerClient(daemon.Client(id, pki.Store, ""), daemon.URL(store.Addrs[0], fleet.StorePort))}
	eventLog := must.Get(events.Open(t.Context(), ledger.Over(id, member), "c0"))
	go eventLog.Run(nil, nil)
	c := &term{Term: &leader.Term{Ctx: t.Context(), Events: eventLog}}

	member.delay.Store(int64(delay))
	var waited time.Duration
	submit := c.recordEvent(func(_ context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		waited = request.Any().(*ferryv1.SubmitJobRequest).Waited.AsDuration()
		return connect.NewResponse(&ferryv1.SubmitJobResponse{}), nil
	})
	must.Get(submit(t.Context(), connect.NewRequest(&ferryv1.SubmitJobRequest{Order: &ferryv1.Order{Drain: "r0"}})))
	if waited < delay {
		t.Errorf("the order's event took %v to store, and its deadline is counted from %v ago", delay, waited)
	}
}

// Bug 969.
func TestAStandbySendsAWatcherToTheLeader(t *testing.T) {
	standby := &term{controller: &Controller{}}
	if err := standby.WatchJob(t.Context(), &ferryv1.WatchJobRequest{Id: "job"}, nil); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a standby answers %v", err)
	}
}
