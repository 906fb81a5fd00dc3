package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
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
	"github.com/tallowmere/ferry/internal/ledger"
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

func (h *herald) ShowHostList(context.Context, *connect.Request[agentv1.ShowHostListRequest]) (*connect.Response[agentv1.ShowHostListResponse], error) {
	return connect.NewResponse(&agentv1.ShowHostListResponse{List: h.list.Load()}), nil
}

func TestAStandbyCanWaitUntilAHeraldKeepsARevocation(t *testing.T) {
	h := new(herald)
	taker, client := start(t, h)
	must.Do(t, taker.Cover(t.Context()))
	must.Do(t, client.Revoke(t.Context(), pki.Peer{Role: pki.Operator, Name: "thief"}))
	must.Do(t, AwaitRevocation(t.Context(), taker.fleet, taker.authority, pki.Peer{Role: pki.Operator, Name: "thief"}, client.KnownRevocations()))
	if list := must.Get(backup.OpenList(h.list.Load(), taker.authority)); len(list.Revoked) == 0 {
		t.Error("the herald's list has no revocation")
	}
}

func TestAnOrderDoesNotWaitForAFrozenHerald(t *testing.T) {
	frozen := new(herald)
	taker, _ := start(t, frozen, new(herald), new(herald))
	must.Do(t, taker.Cover(t.Context()))
	frozen.frozen.Lock()
	defer frozen.frozen.Unlock()
	patient, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Do(t, taker.NotePermit(patient, "web", fleet.Permit{Serial: 1, To: "h1"}))
}

// start runs a Taker with a real store and disk, for one host with each agent.
func start(t testing.TB, agents ...*herald) (*Taker, *ledger.Client) {
	ctx, store := t.Context(), storetest.Start(t)
	client := store.Client(pki.Controller, "controller")
	var records []fleet.Host
	byName := map[string]*herald{}
	for i, agent := range agents {
		records = append(records, fleet.Host{Name: fmt.Sprint("h", i), Addr: netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1})})
		byName[records[i].Name] = agent
	}
	must.Do(t, client.RegisterHost(ctx, records...))
	hosts := inventory.New(client, func(h fleet.Host) agentv1.AgentServiceClient { return byName[h.Name] })
	kept, dir := backup.New("controller", client, hosts), t.TempDir()
	kept.UseDisk(backup.File(filepath.Join(dir, "hosts.json")), backup.File(filepath.Join(dir, "vms.jsonl")))
	taker := New(ctx, client, kept, hosts, store.Authority)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { hosts.Run(ctx) })
	must.Get(kept.Update(ctx, nil))
	must.Do(t, taker.InheritPlans(1))
	running.Go(taker.Run)
	return taker, client
}

// BenchmarkWait compares what a move waits for with a whole checkpoint. The hosts have no network and no disk.
func BenchmarkWait(b *testing.B) {
	for _, hosts := range []int{8, 4000} {
		agents := make([]*herald, hosts)
		for i := range agents {
			agents[i] = new(herald)
		}
		taker, _ := start(b, agents...)
		take := func() { must.Do(b, taker.Take(b.Context(), func(*recovery.State) {})) }
		take()
		b.Run(fmt.Sprint("checkpoint/", hosts), func(b *testing.B) {
			for b.Loop() {
				take()
			}
		})
		b.Run(fmt.Sprint("permit/", hosts), func(b *testing.B) {
			for b.Loop() {
				must.Do(b, taker.NotePermit(b.Context(), "web", fleet.Permit{Serial: time.Now().UnixMicro(), To: "h1"}))
			}
		})
	}
}

func TestCheckpointsFollowAnOrdersMovesAndDoNotHoldThemUp(t *testing.T) {
	ctx, h := t.Context(), new(herald)
	taker, client := start(t, h)
	must.Do(t, client.Create(ctx, fleet.VM{Spec: fleet.Spec{Name: "db"}, Host: "h0", Sequence: 1, Incarnation: taker.fleet.Incarnation()}))
	must.Do(t, taker.fleet.Sync(ctx))
	taker.NotePlan(map[string]string{"db": "c"})
	must.Do(t, taker.NotePermit(ctx, "web", fleet.Permit{Serial: 1, Host: "h0", To: "b"}))
	ordered := h.edition()
	if ordered.Number == 0 {
		t.Fatal("a permit may be used before the herald has heard of its order")
	}

	h.frozen.Lock()
	thaw := sync.OnceFunc(h.frozen.Unlock)
	defer thaw()
	moving := fleet.VM{Spec: fleet.Spec{Name: "web"}, Host: "h0", Sequence: 1, Incarnation: taker.fleet.Incarnation(), Permit: fleet.Permit{Serial: 1, To: "b"}}
	must.Do(t, client.Create(ctx, moving))
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	must.Do(t, taker.NotePermit(patient, "db", fleet.Permit{Serial: 2, Host: "h0", To: "c"}))
	if named := must.Get(taker.backup.Update(ctx, nil)).Permitted; !slices.Contains(named, recovery.Permitted{VM: "db", To: "c", Serial: 2}) {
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
