package agent

import (
	"context"
	"fmt"
	"net/netip"
	"strings"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/network/forwarder"
)

func (a *api) TryPaths(ctx context.Context, req *connect.Request[agentv1.TryPathsRequest]) (*connect.Response[agentv1.TryPathsResponse], error) {
	kernel, isReal := a.kernel.(realKernel)
	hasTunnel := isReal && kernel.UsesTunnel()
	if req.Msg.To != "" {
		addr, err := netip.ParseAddr(req.Msg.Addr)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if err = a.tryPortForMoves(ctx, fleet.Host{Name: req.Msg.To, Addr: addr}); err == nil && hasTunnel {
			err = kernel.SendTestFrame(addr)
		}
		if err != nil {
			return reply[agentv1.TryPathsResponse](nil, err)
		}
	}
	counters, err := a.kernel.Counters()
	answer := &agentv1.TryPathsResponse{HasTunnel: hasTunnel}
	for name, frames := range counters {
		if strings.HasPrefix(name, forwarder.Dropped) {
			answer.Dropped += frames
		}
	}
	return reply(answer, err)
}

// tryPortForMoves dials on the main network, which a move's link crosses, and on any network for moves.
func (a *api) tryPortForMoves(ctx context.Context, to fleet.Host) error {
	onMainNetwork := a.dialer
	onMainNetwork.Self.MoveNetwork = fleet.MoveNetwork{}
	for _, dialer := range []stream.Dialer{onMainNetwork, a.dialer} {
		conn, err := dialer.Dial(ctx, to, stream.Hello{Purpose: stream.Probe})
		if err != nil {
			return fmt.Errorf("connect to TCP port %d: %w", fleet.CopyPort, err)
		}
		conn.Close()
	}
	return nil
}
