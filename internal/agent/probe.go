package agent

import (
	"cmp"
	"context"
	"errors"
	"net/netip"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/liveness"
)

func (a *api) Probe(ctx context.Context, req *connect.Request[agentv1.ProbeRequest]) (*connect.Response[agentv1.ProbeResponse], error) {
	addrs := make([]netip.Addr, len(req.Msg.Addrs))
	for i, text := range req.Msg.Addrs {
		if err := addrs[i].UnmarshalText([]byte(text)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	if req.Msg.BeneathTcp {
		return a.probeBeneathTCP(ctx, addrs)
	}
	before, errBefore := a.kernel.Counters()
	answered, err := liveness.Probe(ctx, a.addr, addrs, int(min(cmp.Or(req.Msg.Tries, liveness.MostTries), liveness.MostTries)))
	after, errAfter := a.kernel.Counters()
	redirected := after[forwarder.Redirected] - before[forwarder.Redirected]
	return reply(&agentv1.ProbeResponse{Answered: answered, Redirected: redirected}, errors.Join(errBefore, err, errAfter))
}

func (a *api) probeBeneathTCP(ctx context.Context, addrs []netip.Addr) (_ *connect.Response[agentv1.ProbeResponse], err error) {
	answered := make([]bool, len(addrs))
	for i := 0; i < len(addrs) && err == nil; i++ {
		answered[i], err = liveness.ProbeBeneathTCP(ctx, a.addr, addrs[i])
	}
	return reply(&agentv1.ProbeResponse{Answered: answered, BeneathTcp: true}, err)
}
