package agent

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

func (a *api) MarkDamaged(ctx context.Context, req *connect.Request[agentv1.MarkDamagedRequest]) (*connect.Response[agentv1.MarkDamagedResponse], error) {
	vm, err := a.find(req.Msg.Vm)
	if err == nil && vm.State().Label.IsOf(req.Msg.Lineage) {
		err = a.sender.MarkDamaged(ctx, vm)
	}
	return reply(&agentv1.MarkDamagedResponse{}, err)
}
