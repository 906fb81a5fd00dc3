package checkpoint

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A herald is an agent whose disk can be frozen.
type herald struct {
	agentv1.AgentServiceClient
	list   atomic.Pointer[agentv1.HostList]
	frozen sync.RWMutex
}

func (h *herald) edition() fleet.Edition { return h.list.Load().GetEdition().Fleet() }

func (h *herald) Status(context.Context, *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	return connect.NewResponse(&agentv1.StatusResponse{HostList: agentv1.EditionOf(h.edition())}), nil
}

func (h *herald) KeepHostList(_ context.Context, req *connect.Request[agentv1.KeepHostListRequest]) (*connect.Response[agentv1.KeepHostListResponse], error) {
	h.frozen.RLock()
	defer h.frozen.RUnlock()
	h.list.Store(req.Msg.List)
	return connect.NewResponse(&agentv1.KeepHostListResponse{}), nil
}

func TestCheckpointsFollowAnOrdersMovesAndDoNotHoldThemUp(t *testing.T) {
	ctx, store, h := t.Context(), storetest.Start(t), new(herald)
	client := store.Client(pki.Controller, "controller")
	must.Do(t, client.RegisterHost(ctx, fleet.Host{Name: "a", Addr: netip.MustParseAddr("10.0.0.1")}))
	hosts := inventory.New(client, func(fleet.Host) agentv1.AgentServiceClient { return h })
	kept := backup.New("controller", client, hosts)
	taker := New(ctx, kept, hosts, store.Authority)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { hosts.Run(ctx) })
	must.Get(kept.Update(ctx, nil))
	running.Go(taker.Run)

	taker.NoteOrder()
	must.Do(t, taker.NotePermit(ctx, "web", fleet.Permit{Serial: 1, To: "b"}))
	ordered := h.edition()
	if ordered.Number == 0 {
		t.Fatal("a permit may be used before the herald has heard of its order")
	}

	h.frozen.Lock()
	thaw := sync.OnceFunc(h.frozen.Unlock)
	defer thaw()
	moving := fleet.VM{Spec: fleet.Spec{Name: "web"}, Host: "a", Sequence: 1, Incarnation: hosts.Incarnation(), Permit: fleet.Permit{Serial: 1, To: "b"}}
	must.Do(t, client.Create(ctx, moving))
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	must.Do(t, taker.NotePermit(patient, "web", fleet.Permit{Serial: 2, To: "c"}))
	if named := must.Get(kept.Update(ctx, nil)).Permitted; !slices.Contains(named, recovery.Permitted{VM: "web", To: "c", Serial: 2}) {
		t.Errorf("the ledger names only the moves %v", named)
	}

	thaw()
	must.Do(t, wait.Until(patient, func() error {
		if h.edition() == ordered {
			return errors.New("no checkpoint has followed the move")
		}
		return nil
	}))
}
