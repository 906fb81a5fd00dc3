package cli

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// ListDisks finds nothing, since the rig's hosts have no drives.
func (listAgent) ListDisks(context.Context, *connect.Request[agentv1.ListDisksRequest]) (*connect.Response[agentv1.ListDisksResponse], error) {
	return connect.NewResponse(new(agentv1.ListDisksResponse)), nil
}
