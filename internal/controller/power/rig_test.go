package power_test

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A rig is a real controller on a test's own clock, with the hosts r0h0 and r1h0. Its one VM is
// named db, begins on r0h0, and cannot move live. Its store and its agents are models.
type rig struct {
	*testing.T
	kind   vmKind
	ledger *ledger.Client
	api    ferryv1.FerryServiceClient

	mu    sync.Mutex // guards the rest, and every host
	hosts map[string]*host
	calls []call

	// fault, unless it is nil, sees each call before its agent does, and may fail it.
	fault func(call) error
}

// A vmKind is what db is.
type vmKind struct {
	name                   string
	isDomain, hasLocalDisk bool
}

var (
	guest       = vmKind{"guest", false, false}
	localGuest  = vmKind{"local-guest", false, true}
	domain      = vmKind{"domain", true, false}
	localDomain = vmKind{"local-domain", true, true}
)

// TestMain keeps to one thread, since the race detector crashes if two run a test
// clock's timers at once (go.dev/issue/78156).
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}

func withRig(t *testing.T, kind vmKind, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) { test(newRig(t, kind)) })
}

func newRig(t *testing.T, kind vmKind) *rig {
	authority, addr := must.Get(pki.NewAuthority()), netip.MustParseAddr("127.0.0.1")
	id := must.Get(authority.Identity(pki.Controller, "controller"))
	_, store := ledgerv1.NewLedgerHandler(storetest.NewMemory())
	r := &rig{T: t, kind: kind, hosts: map[string]*host{}}
	r.ledger = ledger.OpenVia(r.serve(must.Get(authority.Identity(pki.Store, "store")), store), id, []netip.Addr{addr})
	t.Cleanup(r.ledger.Close)
	for i, name := range []string{"r0h0", "r1h0"} {
		r.hosts[name] = &host{rig: r, name: name}
		record := fleet.Host{Name: name, Rack: name[:2], Addr: netip.AddrFrom4([4]byte{127, 0, 0, byte(2 + i)}), Memory: fleet.GiB, Link: 10 * fleet.Gbit}
		must.Do(t, r.ledger.RegisterHost(t.Context(), record))
	}

	dial := func(h fleet.Host) agentv1.AgentServiceClient { return r.hosts[h.Name].client() }
	c := controller.New(ledger.Leader{Name: "controller", Addr: addr}, authority, r.ledger, dial, settledRoutes{})
	c.UseDisk(backup.File(filepath.Join(t.TempDir(), "hosts")), backup.File(filepath.Join(t.TempDir(), "vms")))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { c.Run(t.Context()) })
	operator := daemon.ClientVia(r.serve(id, c.Handler()), must.Get(authority.Identity(pki.Operator, "ann")), pki.Controller, "controller")
	t.Cleanup(operator.CloseIdleConnections)
	r.api = ferryv1.NewFerryServiceClient(operator, daemon.URL(addr, fleet.ControllerPort))
	for !must.Get(r.api.GetLeader(t.Context(), &ferryv1.GetLeaderRequest{})).Leading {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Second) // for the first polls
	r.addVM()
	return r
}

func (r *rig) serve(id *pki.Identity, handler http.Handler) daemon.Dial {
	listener := bufconn.Listen(1 << 20)
	go daemon.Serve(r.Context(), listener, id, handler)
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
}

func (r *rig) addVM() {
	r.edit("r0h0", func(h *host) { h.defined, h.runsUnmanaged, h.hasFiles = r.kind.isDomain, r.kind.isDomain, true })
	if r.kind.isDomain {
		must.Get(r.api.AdoptDomains(r.Context(), &ferryv1.AdoptDomainsRequest{At: "r0h0", Names: []string{"db"}}))
		return
	}
	spec := fleet.Spec{Name: "db", Tenant: "t", Memory: 64 * fleet.MiB, Policy: fleet.DefaultPolicy, Hypervisor: fleet.QEMU, Guest: fleet.Guest{Disk: "/d/db.raw", CPUs: 1}}
	must.Get(r.api.CreateVMs(r.Context(), &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: ferryv1.SpecOf(spec), At: "r0h0"}}}))
}

func (r *rig) edit(name string, edit func(*host)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(r.hosts[name])
}

func (r *rig) setFault(fault func(call) error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fault = fault
}

func (r *rig) record() fleet.VM { return must.Get(r.ledger.VM(r.Context(), "db")).VM }

// whereabouts is db's state and host, as the API lists them.
func (r *rig) whereabouts() string {
	vm := must.Get(r.api.ListVMs(r.Context(), &ferryv1.ListVMsRequest{})).Vms[0]
	return vm.State + " on " + vm.Host
}

func (r *rig) await(whereabouts string) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	for r.whereabouts() != whereabouts {
		if !wait.For(ctx, 20*time.Millisecond) {
			r.Fatalf("db is %s, want %s", r.whereabouts(), whereabouts)
		}
	}
}

func (r *rig) stop() error {
	_, err := r.api.StopVMs(r.Context(), &ferryv1.StopVMsRequest{Names: []string{"db"}})
	return err
}

func (r *rig) start(at string) error {
	_, err := r.api.StartVMs(r.Context(), &ferryv1.StartVMsRequest{Names: []string{"db"}, At: at})
	return err
}

func (r *rig) reboot() error {
	_, err := r.api.StopVMs(r.Context(), &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true})
	return err
}

// drain empties r0, and restarts what cannot move.
func (r *rig) drain() *ferryv1.Job {
	order := &ferryv1.Order{Id: "j", Drain: "r0", IfStuck: ferryv1.IfStuckRestart, Reason: "a test", Deadline: durationpb.New(5 * time.Minute)}
	job := must.Get(r.api.SubmitJob(r.Context(), &ferryv1.SubmitJobRequest{Order: order})).Job
	for job.Outcome == "" {
		time.Sleep(time.Second)
		job = must.Get(r.api.GetJob(r.Context(), &ferryv1.GetJobRequest{Id: "j"})).Job
	}
	return job
}

// settledRoutes says that every endpoint has every route.
type settledRoutes struct{}

func (settledRoutes) Unconfirmed(context.Context, []location.Route, []fleet.Host) []string {
	return nil
}

func (settledRoutes) Audit(_ context.Context, hosts []fleet.Host) (reflector.Findings, error) {
	return reflector.Findings{Audited: len(hosts)}, nil
}

func (settledRoutes) Vouch(context.Context, string, []location.Route) {}

func (settledRoutes) Pace(context.Context, float64) float64 { return 0 }
