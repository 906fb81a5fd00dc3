package cli

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// ShowDefinition is slow until it has once come to its end.
func (a listAgent) ShowDefinition(ctx context.Context, req *connect.Request[agentv1.ShowDefinitionRequest]) (*connect.Response[agentv1.ShowDefinitionResponse], error) {
	if takes, isSlow := a.rig.describing.Load(req.Msg.Vm); isSlow && !wait.For(ctx, takes.(time.Duration)) {
		return nil, ctx.Err()
	}
	a.rig.describing.Delete(req.Msg.Vm)
	if domain, isSet := a.rig.definitions.Load(req.Msg.Vm); isSet {
		return connect.NewResponse(&agentv1.ShowDefinitionResponse{Definition: &agentv1.Definition{Domain: domain.(*agentv1.Domain)}}), nil
	}
	return a.AgentServiceClient.ShowDefinition(ctx, req)
}

// Bug 810.
func TestNoDomainIsStoppedBeforeItsHostHasOnceDescribedIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.describing.Store("db", leader.ReassertTimeout+3*time.Second)
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	r.expect(0, "vm adopt db --at r0h0")
	r.onShutDown.Store("db", func() {
		r.unmanaged.Delete("r0h0")
		if _, isUndescribed := r.describing.Load("db"); isUndescribed {
			t.Error("the domain has ended, and nobody has read its definition")
		}
	})
	r.expect(0, "vm stop db --force")
}

// Bug 811.
func TestNoDomainIsCalledStoppedWhileItsAgentIsSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	db := []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}}
	r.unmanaged.Store("r0h0", db)
	r.expect(0, "vm adopt db --at r0h0")
	r.onShutDown.Store("db", func() { r.unmanaged.Delete("r0h0") })
	r.expect(0, "vm stop db --force")

	r.setDead("r0h0", true)
	r.unmanaged.Store("r0h0", db)
	r.expect(exitRefused, "vm stop db --force", "libvirt may have started db")
}
