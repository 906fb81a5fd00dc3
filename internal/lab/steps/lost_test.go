package steps

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/lab/progress"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A forgetful controller accepts one order, moves a VM for it, and then loses the job with its
// store. It refuses every later order.
type forgetful struct {
	ferryv1.UnimplementedFerryServiceHandler
	orders atomic.Int32
}

func (*forgetful) GetLeader(context.Context, *ferryv1.GetLeaderRequest) (*ferryv1.GetLeaderResponse, error) {
	return &ferryv1.GetLeaderResponse{Leading: true}, nil
}

func (f *forgetful) SubmitJob(_ context.Context, r *ferryv1.SubmitJobRequest) (*ferryv1.SubmitJobResponse, error) {
	job := &ferryv1.Job{Order: r.Order, Plan: &ferryv1.Plan{}}
	if f.orders.Add(1) > 1 {
		job.Outcome = ferryv1.Refused
	}
	return &ferryv1.SubmitJobResponse{Job: job}, nil
}

func (*forgetful) WatchJob(_ context.Context, _ *ferryv1.WatchJobRequest, stream *connect.ServerStream[ferryv1.WatchJobResponse]) error {
	stream.Send(&ferryv1.WatchJobResponse{Job: &ferryv1.Job{Moves: []*ferryv1.Task{{Vm: "db-0", State: ferryv1.Committed}}}})
	return connect.NewError(connect.CodeUnavailable, errors.New("the store does not answer"))
}

func (*forgetful) GetJob(context.Context, *ferryv1.GetJobRequest) (*ferryv1.GetJobResponse, error) {
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no such job"))
}

func clientOf(t *testing.T, controller ferryv1.FerryServiceHandler) *client.Client {
	const addr = "192.0.2.1"
	authority, listener, mux := must.Get(pki.NewAuthority()), must.Get(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	mux.Handle(ferryv1.NewFerryServiceHandler(controller))
	go daemon.Serve(t.Context(), listener, must.Get(authority.Identity(pki.Controller, addr)), mux)

	config := client.Config{Certs: t.TempDir(), Controllers: []netip.Addr{netip.MustParseAddr(addr)}}
	config.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, listener.Addr().String())
	}
	must.Do(t, authority.Issue(config.Certs, pki.Operator, "ann"))
	return must.Get(client.New(config))
}

// The judge takes "refused" to mean that nothing moved during the step.
func TestAnOrderThatIsGivenAgainIsItsOwnStep(t *testing.T) {
	controller := new(forgetful)
	player := Player{Bed: &testbed.Testbed{API: clientOf(t, controller), Progress: progress.New(true)}}

	var played record.Step
	schedule := scenario.Step{Verb: scenario.Drain, Subject: "r0", In: time.Hour, Deadline: time.Minute}
	must.Do(t, player.runJob(t.Context(), &played, schedule, &ferryv1.Order{Drain: "r0"}))
	if orders := int(controller.orders.Load()); orders != 2 || len(played.Earlier) != 1 {
		t.Fatalf("%d orders are on record as %+v", orders, played)
	}
	if first := played.Earlier[0]; first.Outcome != scenario.Failed || played.Outcome != scenario.Refused || !played.Start.Equal(first.End) || !first.Opens.Equal(played.Opens) {
		t.Errorf("the orders are on record as %+v", played)
	}
}
