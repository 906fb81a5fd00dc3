package jobs_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/movestream"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A stage is a real runner, with agents that only act their part: they write to
// the ledger what a move would, and copy nothing. The real agents and the real
// store meet the runner in the lab's tests.
//
// It has a clock of its own, which stands still while anything is at work. So no
// host falls silent, and no deadline comes, because the machine is slow.
type stage struct {
	*jobs.Runner
	t         *testing.T
	authority *pki.Authority
	store     *storetest.Memory
	ledger    *ledger.Client
	fleet     *inventory.Inventory
	agents    map[string]*http.Client
	events    *events.Log
	depose    func()
	sent      int64 // what each move says that it has sent

	mu       sync.Mutex
	dead     map[string]bool
	learned  map[string][]fleet.MAC // by host: the routes that the controller has given it
	deaf     string                 // a host that only the controller cannot reach
	ahead    *time.Duration         // of the ledger's time as the hosts have it; nil if they have none
	timeless map[string]bool        // the hosts that have lost that time

	profileTime time.Duration     // that a host takes for each VM
	rebooted    string            // a host that has lost its routes
	copies      map[string]string // each VM's host
	moves       map[string]*act
	gate        chan struct{}                             // moves finish only while it is closed
	fate        func(vm, to string) (abort *trace.Report) // nil lets a move commit
	late        map[string]*agentv1.SendRequest           // unless nil: by VM, the orders that their sources have yet to read
	watch       func() []precopy.Point                    // how a VM writes; nil for not at all
	state       func(*agentv1.Copy)                       // unless nil, it adds to what a host says of a copy
}

// An act is one move, which goes on whether or not anybody listens.
type act struct {
	granted, cancelled, ended chan struct{}
	grant, cancel             func()
	report                    trace.Report
}

var hostNames = []string{"r0h0", "r0h1", "r1h0", "r1h1", "r2h0"}

func addrOf(host string) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + slices.Index(hostNames, host))})
}

// TestMain keeps to one thread. The race detector crashes if two run a stage's
// timers at once (go.dev/issue/78156), and finds races as well on one.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}

// onStage plays a test on hosts with room for four VMs each, and the VMs on the
// hosts given.
func onStage(t *testing.T, vms map[string]string, test func(*testing.T, *stage)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newStage(t, vms)) })
}

func newStage(t *testing.T, vms map[string]string) *stage {
	s := &stage{t: t, store: storetest.NewMemory(), dead: map[string]bool{}, learned: map[string][]fleet.MAC{}, copies: vms, moves: map[string]*act{}, gate: make(chan struct{})}
	close(s.gate)
	var err error
	s.authority, err = pki.NewAuthority()
	s.must(err)
	id := s.identity(pki.Controller, "controller0")

	_, store := ledgerv1.NewLedgerHandler(s.store)
	s.ledger = ledger.OpenVia(s.serve(pki.Store, "store", store), id, []netip.Addr{netip.MustParseAddr("10.0.1.1")})
	t.Cleanup(s.ledger.Close)
	s.register(hostNames...)

	s.agents = map[string]*http.Client{}
	for _, name := range hostNames {
		_, agent := agentv1.NewAgentServiceHandler(actor{stage: s, host: name})
		dial := s.serve(pki.Host, name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var deaf bool
			if s.with(func() { deaf = s.deaf == name }); deaf || s.isDead(name) {
				panic(http.ErrAbortHandler)
			}
			if r.URL.Path == agentv1.AgentServiceMovesProcedure {
				go s.breakOnceDead(name, r)
			}
			agent.ServeHTTP(w, r)
		}))
		s.agents[name] = daemon.ClientVia(dial, id, pki.Host, name)
	}
	s.startController()
	return s
}

func (s *stage) breakOnceDead(host string, stream *http.Request) {
	for wait.For(stream.Context(), 100*time.Millisecond) {
		if s.isDead(host) {
			stream.Body.Close()
		}
	}
}

// startController starts one that remembers nothing of any before it.
func (s *stage) startController() {
	s.fleet = inventory.New(s.ledger, func(h fleet.Host) agentv1.AgentServiceClient {
		return agentv1.NewAgentServiceClient(s.agents[h.Name], daemon.URL(h.Addr, fleet.AgentPort), connect.WithReadMaxBytes(1<<20)) // as package boundary has it
	})
	go s.fleet.Run(s.t.Context())
	go s.fleet.Poller.Poll(s.t.Context(), func(context.Context, fleet.VM) {})
	s.elect()
}

func (s *stage) identity(role pki.Role, name string) *pki.Identity {
	id, err := s.authority.Identity(role, name)
	s.must(err)
	return id
}

// serve runs a node that is reached through memory alone.
func (s *stage) serve(role pki.Role, name string, handler http.Handler) daemon.Dial {
	listener := bufconn.Listen(1 << 20)
	go daemon.Serve(s.t.Context(), listener, s.identity(role, name), handler)
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
}

// register writes hosts and their VMs, as agents do under a new incarnation.
func (s *stage) register(hosts ...string) {
	ctx := s.t.Context()
	incarnation, err := s.ledger.Incarnation(ctx)
	s.must(err)
	for _, name := range hosts {
		s.must(s.ledger.RegisterHost(ctx, fleet.Host{Name: name, Rack: name[:2], Addr: addrOf(name), Memory: 4 * fleet.MiB, Link: 10 * fleet.Gbit}))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, host := range s.copies {
		if !slices.Contains(hosts, host) {
			continue
		}
		nic := fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, 0, name[0]}, IP: netip.AddrFrom4([4]byte{100, 64, 0, name[0]})}
		spec := fleet.Spec{Name: name, Group: "all", Tenant: "t", NIC: nic, Memory: fleet.MiB, Policy: fleet.DefaultPolicy, Hypervisor: fleet.Standin}
		s.must(s.ledger.Create(ctx, fleet.VM{Spec: spec, Host: host, Sequence: 1, Incarnation: incarnation}))
	}
}

// elect ends the runner's term, if it has one, and starts another.
func (s *stage) elect() {
	if s.depose != nil {
		s.depose()
	}
	s.serveTerm(context.WithCancel(s.t.Context()))
}

func (s *stage) serveTerm(term context.Context, end func()) {
	eventLog, err := events.Open(term, s.ledger, "controller0")
	s.must(err)
	runner, err := jobs.Resume(term, s.ledger, s.fleet, s.authority, noCheckpoints{}, eventLog, fastFabric{}, s.reassign)
	s.must(err)
	s.events = eventLog
	var running sync.WaitGroup
	running.Go(func() { eventLog.Run(s.fleet.VM, nil) })
	running.Go(runner.Run)
	s.Runner, s.depose = runner, func() { end(); running.Wait() }
	s.t.Cleanup(s.depose)
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *stage) with(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *stage) isDead(host string) (dead bool) {
	s.with(func() { dead = s.dead[host] })
	return dead
}

// hold keeps moves from finishing, until release is called.
func (s *stage) hold() (release func()) {
	gate := make(chan struct{})
	s.with(func() { s.gate = gate })
	return func() { close(gate) }
}

func (s *stage) submit(order *ferryv1.Order) *ferryv1.Job {
	s.t.Helper()
	if order.Deadline == nil {
		order.Deadline = durationpb.New(time.Minute)
	}
	job, err := s.Submit(s.t.Context(), &ferryv1.SubmitJobRequest{Order: order}, "tester")
	s.must(err)
	return job
}

// expect waits for a job to end, which must be with that outcome.
func (s *stage) expect(id, outcome string) *ferryv1.Job {
	s.t.Helper()
	s.must(s.Watch(s.t.Context(), id, func(*ferryv1.Job) error { return nil }))
	job, err := s.Get(id)
	s.must(err)
	if job.Outcome != outcome {
		s.t.Fatalf("job %s ended %s, want %s: %v", id, job.Outcome, outcome, job)
	}
	return job
}

func (s *stage) await(what string, holds func() bool) {
	s.t.Helper()
	for since := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(since) > time.Minute {
			s.t.Fatal("never saw that " + what)
		}
	}
}

func (s *stage) record(vm string) fleet.VM {
	entry, err := s.ledger.VM(s.t.Context(), vm)
	s.must(err)
	return entry.VM
}

func (s *stage) awaitOpen(vm string) {
	s.t.Helper()
	s.await(vm+" is moving", func() bool { return s.record(vm).Move.State == fleet.Open })
}

// edit changes a record, as only its source does here.
func (s *stage) edit(vm string, change func(*fleet.VM)) {
	if entry, err := s.ledger.VM(s.t.Context(), vm); err == nil {
		next := entry.VM
		change(&next)
		s.ledger.Swap(s.t.Context(), entry, next)
	}
}

// begin starts a move, unless it is known.
func (s *stage) begin(vm string, move fleet.Move) *act {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.moves[move.ID] == nil && move.To != "" {
		a := &act{granted: make(chan struct{}), cancelled: make(chan struct{}), ended: make(chan struct{})}
		a.grant, a.cancel = sync.OnceFunc(func() { close(a.granted) }), sync.OnceFunc(func() { close(a.cancelled) })
		s.moves[move.ID] = a
		go s.play(a, vm, move, s.gate)
	}
	return s.moves[move.ID]
}

func (s *stage) play(a *act, vm string, move fleet.Move, gate chan struct{}) {
	defer close(a.ended)
	began := time.Now()
	move.State = fleet.Open
	s.edit(vm, func(v *fleet.VM) { v.Move = move })

	var abort *trace.Report
	for _, step := range []chan struct{}{a.granted, gate} {
		select {
		case <-step:
		case <-a.cancelled:
			abort = &trace.Report{Outcome: trace.Aborted, Reason: "cancelled"}
		case <-s.t.Context().Done():
			return
		}
	}
	s.with(func() {
		switch {
		case abort != nil:
		case s.dead[move.To]:
			abort = &trace.Report{Outcome: trace.Aborted, Reason: "lost " + move.To, DestinationFailed: true}
		case s.fate != nil:
			abort = s.fate(vm, move.To)
		}
	})
	switch {
	case abort == nil:
		a.report = trace.Report{Outcome: trace.Moved, Started: began, Took: time.Since(began), Sent: fleet.MiB, Digest: 7, Frozen: 7}
		s.with(func() { s.copies[vm] = move.To })
		s.edit(vm, func(v *fleet.VM) { v.Host, v.Sequence, v.Move.State = move.To, v.Sequence+1, fleet.Settled })
	case abort.Outcome == trace.InDoubt:
		a.report = *abort
	default:
		a.report = *abort
		s.edit(vm, func(v *fleet.VM) { v.Move.State = fleet.Aborted })
	}
}

// An actor is one host's agent.
type actor struct {
	agentv1.UnimplementedAgentServiceHandler
	*stage
	host string
}

func (a actor) Status(ctx context.Context, _ *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	incarnation, err := a.ledger.Incarnation(ctx)
	status := &agentv1.StatusResponse{Incarnation: incarnation}
	a.with(func() {
		if a.ahead != nil && !a.timeless[a.host] {
			status.LedgerTimeNs = time.Now().Add(*a.ahead).UnixNano()
		}
		for vm, host := range a.copies {
			if host == a.host {
				status.Copies = append(status.Copies, a.describe(vm))
			}
		}
	})
	return connect.NewResponse(status), err
}

func (a actor) describe(vm string) *agentv1.Copy {
	held := &agentv1.Copy{Vm: vm}
	if a.state != nil {
		a.state(held)
	}
	return held
}

func (a actor) NextHops(context.Context, *connect.Request[agentv1.NextHopsRequest]) (*connect.Response[agentv1.NextHopsResponse], error) {
	hops := &agentv1.NextHopsResponse{}
	a.with(func() {
		for _, host := range a.copies {
			if a.host != a.rebooted {
				hops.Addrs = append(hops.Addrs, addrOf(host).String())
			}
		}
	})
	return connect.NewResponse(hops), nil
}

func (a actor) Learn(_ context.Context, req *connect.Request[agentv1.LearnRequest]) (*connect.Response[agentv1.LearnResponse], error) {
	for _, route := range req.Msg.Routes {
		a.with(func() { a.learned[a.host] = append(a.learned[a.host], fleet.MAC(route.Mac)) })
	}
	return connect.NewResponse(&agentv1.LearnResponse{}), nil
}

func (a actor) Profile(ctx context.Context, req *connect.Request[agentv1.ProfileRequest]) (*connect.Response[agentv1.ProfileResponse], error) {
	var each time.Duration
	if a.with(func() { each = a.profileTime }); each > 0 && !wait.For(ctx, each*time.Duration(len(req.Msg.Vms))) {
		return nil, ctx.Err()
	}
	profiles := map[string]*agentv1.Profile{}
	for _, vm := range req.Msg.Vms {
		profile := precopy.Profile{Memory: fleet.MiB, NonZero: fleet.MiB}
		if a.watch != nil {
			profile.Curve = a.watch()
		}
		profiles[vm] = agentv1.ProfileOf(profile)
	}
	return connect.NewResponse(&agentv1.ProfileResponse{Profiles: profiles}), nil
}

func (a actor) Moves(ctx context.Context, stream *connect.BidiStream[agentv1.MovesRequest, agentv1.MovesResponse]) error {
	return movestream.Serve(ctx, stream, agentv1.NewClock(), a)
}

func (a actor) SendMove(ctx context.Context, req *agentv1.SendRequest, _ time.Time, send func(*agentv1.Progress) error) error {
	var frozen bool
	a.with(func() {
		if frozen = a.late != nil; frozen && req.To != "" {
			a.late[req.Vm] = req
		}
	})
	if frozen {
		<-ctx.Done()
		return ctx.Err()
	}
	move := a.begin(req.Vm, fleet.Move{ID: req.Move, From: a.host, To: req.To})
	if move == nil {
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("no move %s", req.Move))
	}
	if req.Grant.GetMode() == agentv1.Mode_MODE_FINISH {
		move.grant()
	}
	for !a.isDead(a.host) && send(&agentv1.Progress{Stage: agentv1.Stage_STAGE_STAGED, Sent: a.sent}) == nil {
		select {
		case <-move.ended:
			report, _ := json.Marshal(move.report)
			return send(&agentv1.Progress{Stage: agentv1.Stage_STAGE_ENDED, Report: report})
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil // the stream breaks
}

var errNoMove = connect.NewError(connect.CodeNotFound, errors.New("no such move"))

func (a actor) GrantMove(_ context.Context, req *agentv1.GrantRequest, _ time.Time) error {
	move := a.begin("", fleet.Move{ID: req.Move})
	if move == nil {
		return errNoMove
	}
	if req.Grant.GetMode() == agentv1.Mode_MODE_FINISH {
		move.grant()
	}
	return nil
}

func (a actor) CancelMove(req *agentv1.CancelRequest) error {
	move := a.begin("", fleet.Move{ID: req.Move})
	if move == nil {
		return errNoMove
	}
	move.cancel()
	return nil
}

type fastFabric struct{}

func (fastFabric) Pace(context.Context, float64) float64 { return 1000 }

type noCheckpoints struct{}

func (noCheckpoints) NotePlan(map[string]string) {}

func (noCheckpoints) NotePermit(context.Context, string, fleet.Permit) error { return nil }
