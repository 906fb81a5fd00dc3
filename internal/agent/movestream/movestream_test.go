package movestream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// TestMain keeps to one thread, since the race detector crashes if two run a bubble's timers at once.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}

// A host copies each VM for five seconds, except those whose names say otherwise.
type host struct {
	agentv1.UnimplementedAgentServiceHandler
	isOld     bool
	clock     agentv1.Clock
	requests  atomic.Int32
	deadlines sync.Map // by move
}

func (h *host) Moves(ctx context.Context, stream *serverStream) error {
	if h.isOld {
		return h.UnimplementedAgentServiceHandler.Moves(ctx, stream)
	}
	return Serve(ctx, stream, h.clock, h)
}

func (h *host) SendMove(ctx context.Context, req *agentv1.SendRequest, _ time.Time, report func(*agentv1.Progress) error) error {
	switch req.Vm {
	case "unknown":
		return connect.NewError(connect.CodeNotFound, errors.New("no such VM"))
	case "stuck":
		<-ctx.Done()
		return ctx.Err()
	}
	for began := time.Now(); time.Since(began) < 5*time.Second; {
		if err := report(&agentv1.Progress{Stage: agentv1.Stage_STAGE_COPYING}); err != nil || !wait.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
	return report(&agentv1.Progress{Stage: agentv1.Stage_STAGE_ENDED, Report: must.Get(json.Marshal(trace.Report{Outcome: trace.Moved}))})
}

func (h *host) GrantMove(_ context.Context, req *agentv1.GrantRequest, sentAfter time.Time) error {
	h.deadlines.Store(req.Move, req.Grant.Control(sentAfter, time.Now()).Deadline)
	return nil
}

// CancelMove keeps the host from reading its instructions for a while.
func (h *host) CancelMove(*agentv1.CancelRequest) error {
	time.Sleep(2 * time.Second)
	return nil
}

func withHost(t *testing.T, isOld bool, test func(*testing.T, *host, *Sources)) {
	synctest.Test(t, func(t *testing.T) {
		h := &host{isOld: isOld, clock: agentv1.NewClock()}
		authority, listener := must.Get(pki.NewAuthority()), bufconn.Listen(1<<20)
		_, handler := agentv1.NewAgentServiceHandler(h)
		go daemon.Serve(t.Context(), listener, must.Get(authority.Identity(pki.Host, "h")), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			h.requests.Add(1)
			handler.ServeHTTP(w, r)
		}))
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		client := daemon.ClientVia(dial, must.Get(authority.Identity(pki.Controller, "c")), pki.Host, "h")
		agent := boundary.Agent("h", client, daemon.URL(netip.MustParseAddr("192.0.2.1"), fleet.AgentPort))
		test(t, h, NewSources(t.Context(), func(string) (agentv1.AgentServiceClient, error) { return agent, nil }))
	})
}

func orderFor(vm string) Order { return Order{VM: vm, Move: vm, From: "h", To: "elsewhere"} }

func ignore(*agentv1.Progress) {}

// Bug 179: with ten racks draining, a report waited over 2 s for the runner's lock.
func TestABusyControllerDoesNotHangUpOnAHealthySource(t *testing.T) {
	withHost(t, false, func(t *testing.T, _ *host, s *Sources) {
		awaitLock := sync.OnceFunc(func() { time.Sleep(2300 * time.Millisecond) })
		if _, err := s.Follow(t.Context(), orderFor("a"), func(*agentv1.Progress) { awaitLock() }); err != nil {
			t.Errorf("the controller hung up on a source that reported every 100ms: %v", err)
		}
	})
}

func TestAllOfAHostsMovesShareOneRequest(t *testing.T) {
	withHost(t, false, func(t *testing.T, h *host, s *Sources) {
		var moves sync.WaitGroup
		for i := range 2 * maxReports {
			moves.Go(func() {
				if report, err := s.Follow(t.Context(), orderFor(fmt.Sprint(i)), ignore); err != nil || report.Outcome != trace.Moved {
					t.Errorf("move %d ended with %v and %v", i, report, err)
				}
			})
		}
		if moves.Wait(); h.requests.Load() != 1 {
			t.Errorf("the moves took %d requests", h.requests.Load())
		}
	})
}

func TestOneMovesTroubleLeavesTheOthersAlone(t *testing.T) {
	withHost(t, false, func(t *testing.T, _ *host, s *Sources) {
		var moves sync.WaitGroup
		for order, want := range map[*Order]string{
			new(orderFor("a")):       string(trace.Moved),
			new(orderFor("unknown")): string(trace.Refused),
			new(orderFor("stuck")):   errSilent.Error(),

			{VM: "unknown", Move: "earlier", From: "h"}: "not_found: no such VM",
		} {
			moves.Go(func() {
				report, err := s.Follow(t.Context(), *order, ignore)
				if fmt.Sprint(err) != want && (report == nil || string(report.Outcome) != want) {
					t.Errorf("move %s ended with %v and %v, want %s", order.Move, report, err, want)
				}
			})
		}
		moves.Wait()
	})
}

func TestAGrantThatIsReadLateEndsNoLater(t *testing.T) {
	withHost(t, false, func(t *testing.T, h *host, s *Sources) {
		order, deadline := orderFor("a"), time.Now().Add(time.Minute)
		time.AfterFunc(time.Second, func() { must.Do(t, s.Cancel(order, "", false)) })
		time.AfterFunc(1100*time.Millisecond, func() { must.Do(t, s.Grant(order, control.Grant{Deadline: deadline})) })
		must.Get(s.Follow(t.Context(), order, ignore))
		got, _ := h.deadlines.Load("a")
		if early := deadline.Sub(got.(time.Time)); early < 0 || early > 10*time.Millisecond {
			t.Errorf("the source's deadline is %v before the controller's", early)
		}
	})
}

func TestAnAgentWithoutTheStreamIsNamed(t *testing.T) {
	withHost(t, true, func(t *testing.T, _ *host, s *Sources) {
		if report := must.Get(s.Follow(t.Context(), orderFor("db"), ignore)); report.Outcome != trace.Refused || !strings.Contains(report.Reason, "upgrade") {
			t.Errorf("the move has ended %s: %s", report.Outcome, report.Reason)
		}
		if _, err := s.Follow(t.Context(), Order{VM: "db", Move: "earlier", From: "h"}, ignore); err == nil || connect.IsWireError(err) {
			t.Errorf("the agent may be making an earlier move, and counts as having answered %v", err)
		}
	})
}
