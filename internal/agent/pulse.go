package agent

import (
	"context"
	"hash/fnv"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func (a *api) Pulse(ctx context.Context, req *connect.Request[agentv1.PulseRequest], out *connect.ServerStream[agentv1.PulseResponse]) error {
	var digest atomic.Uint64
	go func() { // a slow Status must not delay the beats of a healthy host
		for ok := true; ok; ok = wait.For(ctx, digestInterval) {
			if status, err := a.Status(ctx, connect.NewRequest(&agentv1.StatusRequest{})); err == nil {
				digest.Store(digestOf(status.Msg))
			}
		}
	}()
	for wait.For(ctx, max(time.Duration(req.Msg.IntervalNs), shortestBeat)) {
		if err := out.Send(&agentv1.PulseResponse{Digest: digest.Load()}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// digestOf hashes a status, without the parts that change all the time. It modifies status.
func digestOf(status *agentv1.StatusResponse) uint64 {
	coarse := func(rate float64) float64 { return math.Round(math.Log2(max(rate, float64(notableTraffic)))) }
	status.Packets, status.LedgerTimeNs, status.RunningForNs = nil, 0, 0
	status.TenantIn, status.TenantOut = coarse(status.TenantIn), coarse(status.TenantOut)
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(status) // a poll would fail as well, and show it
	sum := fnv.New64a()
	sum.Write(encoded)
	return sum.Sum64()
}
