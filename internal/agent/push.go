package agent

import (
	"context"
	"fmt"
	"net/netip"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/network/push"
)

func (a *api) Push(_ context.Context, req *connect.Request[agentv1.PushRequest]) (*connect.Response[agentv1.PushResponse], error) {
	to, _ := netip.ParseAddr(req.Msg.Addr)
	if !to.Is4() {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%q is no IPv4 address", req.Msg.Addr))
	}
	return reply(&agentv1.PushResponse{}, a.kernel.Push(to, req.Msg.Payloads))
}

// takePushKey reports whether the kernel now has the key.
func (a *api) takePushKey(key []byte) bool {
	if len(key) != len(push.Key{}) {
		return false
	}
	err := a.kernel.SetPushKey(push.Key(key))
	if err != nil {
		a.log.Warn("cannot give the kernel its key for pushed routes", "error", err)
	}
	return err == nil
}
