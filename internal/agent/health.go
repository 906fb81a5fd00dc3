package agent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file gives the controller the facts from which it judges a host's health.

// An agentRun lets the controller notice that the agent has restarted, and tell a crash from an upgrade.
type agentRun struct {
	id        uint64
	began     time.Time
	afterStop bool   // the last run was stopped on purpose
	stopNote  string // the path of the file that records a deliberate stop
}

func beginRun(stopNote string) agentRun {
	_, err := os.Stat(stopNote)
	return agentRun{rand.Uint64() | 1, time.Now(), err == nil && durable.Remove(stopNote) == nil, stopNote}
}

// end writes the stop note for the next run, if this run was told to stop.
func (r agentRun) end(ctx context.Context, log *slog.Logger) {
	if ctx.Err() == nil {
		return
	}
	if err := durable.WriteFile(r.stopNote, nil); err != nil {
		log.Warn("cannot note that the agent was stopped on purpose, so its restart will count as a crash", "error", err)
	}
}

func (a *api) MeasurePath(ctx context.Context, req *connect.Request[agentv1.MeasurePathRequest]) (*connect.Response[agentv1.MeasurePathResponse], error) {
	addr, err := netip.ParseAddr(req.Msg.Addr)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	conn, err := a.dialer.Dial(ctx, fleet.Host{Name: req.Msg.To, Addr: addr}, stream.Hello{Purpose: stream.Probe})
	if err != nil {
		return reply[agentv1.MeasurePathResponse](nil, err)
	}
	if a.pathRate != nil {
		conn.Close()
		return reply(&agentv1.MeasurePathResponse{Rate: float64(a.pathRate(req.Msg.To))}, nil)
	}
	rate, err := conn.Probe(ctx, fleet.Rate(req.Msg.WantedRate))
	return reply(&agentv1.MeasurePathResponse{Rate: float64(rate)}, err)
}
