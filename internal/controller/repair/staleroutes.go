package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The endpoints remember what a store that has begun again may have lost: higher sequences, and
// the routes and tombstones of VMs that it no longer knows. Any of those can leave a VM deaf. So
// can a host's new address, which gives one sequence to two places.
//
// While there is a sign of either, the leader audits and repairs the routes until nothing is left
// to do. The signs come from the hosts, so a new leader takes up the work.

// A passLog is the state of that work in one term. It is safe for concurrent use.
type passLog struct {
	wake chan struct{}

	mu       sync.Mutex
	requests int // how often a pass has been asked for
	last     mendingPass
	passed   wait.News

	buriedOnOneWord int // see mayBury
}

// A mendingPass is one audit, with its repairs.
type mendingPass struct {
	requests int             // it began after so many
	heard    map[string]bool // the hosts whose tables it compared
	err      error

	problems  map[string]string // by VM, whether or not they were repaired
	unowned   audit.Addresses   // of routes that no VM in the ledger has
	found     bool              // anything at all
	repaired  bool
	unclaimed bool // the routes of records that no host has claimed could not be judged
}

// request asks for a pass, and returns the request's number.
func (l *passLog) request() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests++
	wait.Wake(l.wake)
	return l.requests
}

// await returns a pass that began after that request.
func (l *passLog) await(ctx context.Context, request int) (mendingPass, error) {
	for {
		l.mu.Lock()
		last, passed := l.last, l.passed.Next()
		l.mu.Unlock()
		if last.requests >= request {
			return last, nil
		}
		select {
		case <-passed:
		case <-ctx.Done():
			return last, ctx.Err()
		}
	}
}

func (l *passLog) state() (requests int, last mendingPass) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.requests, l.last
}

func (l *passLog) finish(pass mendingPass) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last = pass
	l.passed.Tell()
}

// needsMending reports whether another pass is due. With forBoot it also counts
// what can harm only a VM that is booted.
func (m *Mender) needsMending(forBoot bool) bool {
	requests, last := m.passes.state()
	incarnation := m.Fleet.Incarnation()
	var remembers, missed bool
	for h := range m.Fleet.AllHosts() {
		if !h.Report.Answered() || h.Down {
			continue
		}
		if h.Report.RoutesToOldAddress {
			return true
		}
		remembers = remembers || h.Report.RoutesSince != "" && h.Report.RoutesSince != incarnation
		missed = missed || !last.heard[h.Name]
	}
	unfinished := requests > last.requests || missed || last.err != nil || last.found || forBoot && last.unclaimed
	return unfinished && (remembers || requests > 0)
}

// keepMendingRoutes returns when the term ends.
func (m *Mender) keepMendingRoutes() {
	rests := wait.Backoff{First: firstMendingRest, Last: lastMendingRest}
	addrs := map[string]netip.Addr{}
	for {
		for h := range m.Fleet.AllHosts() {
			if old, known := addrs[h.Name]; known && old != h.Addr {
				m.passes.request() // no agent reports the routes of its stopped VMs
			}
			addrs[h.Name] = h.Addr
		}
		rest := mendingCheckInterval
		due := m.needsMending(false)
		if state := m.Fleet.History.Recovery(); state.EverForgot() && (due || m.Fleet.History.Quarantine().CheckedUnder != state.Incarnation) {
			m.reconciler.passes.Add(nil)
		}
		if due {
			m.passes.finish(m.mendRoutes())
			rest = rests.Next()
		} else {
			rests.Reset()
		}
		select {
		case <-m.Ctx.Done():
			return
		case <-m.passes.wake:
			rests.Reset()
		case <-time.After(rest):
		}
	}
}

func (m *Mender) mendRoutes() mendingPass {
	pass := mendingPass{heard: map[string]bool{}, problems: map[string]string{}}
	pass.requests, _ = m.passes.state()
	incarnation := m.Fleet.Incarnation()
	pass.unclaimed = len(m.Fleet.VMs(func(vm fleet.VM) bool { return vm.Incarnation != incarnation && vm.Hypervisor != fleet.External })) > 0
	hosts := m.Fleet.Hosts("")

	records, err := m.auditRecords(m.Ctx)
	found, noAudit := m.routes.Audit(m.Ctx, recordsOf(hosts))
	if pass.err = errors.Join(err, noAudit); pass.err != nil {
		slog.Warn("cannot compare the endpoints' routes with the ledger yet", "error", pass.err)
		return pass
	}
	for _, h := range hosts {
		_, unanswered := slices.BinarySearch(found.Unanswered, h.Name)
		pass.heard[h.Name] = !unanswered && !h.Down
	}
	note := func(subject, problem, remedy string, repaired bool) {
		slog.Warn("the routes and the ledger disagree", "subject", subject, "problem", problem, "remedy", remedy, "repaired", repaired)
		pass.problems[subject] = problem + "; " + remedy
		pass.found = true
		pass.repaired = pass.repaired || repaired
	}
	for _, wrong := range records {
		note(wrong.Vm, wrong.Problem, wrong.Remedy, wrong.Repaired)
	}
	for i, wrong := range m.repairRoutes(m.Ctx, found.Differences, unattended) {
		note(wrong.Subject, fmt.Sprintf("the ledger has %s, but %s had %s", wrong.Ledger, wrong.Endpoints[0], wrong.Found), wrong.Remedy, wrong.Repaired)
		if d := found.Differences[i]; d.Forgotten() && !d.Has.Deleted() {
			pass.unowned.Add(fleet.VM{Spec: fleet.Spec{Name: wrong.Subject, NIC: nicOf(*d.Has)}})
		}
	}
	return pass
}

// OutbidOldRoutes follows the fresh boot of VMs whose records came from a backup. Only
// a running copy knows how far its sequence has risen since, and these VMs had none.
func (m *Mender) OutbidOldRoutes() { m.passes.request() }

// ConfirmRoutes keeps every call that boots VMs from saying that they run, while an old route may
// keep their packets from them.
func (m *Mender) ConfirmRoutes(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if !boots(request.Any()) {
			return response, err
		}
		switch {
		case m.Ctx.Err() != nil && err == nil:
			return nil, ledger.ErrDeposed
		case m.Ctx.Err() != nil || !m.needsMending(true):
			return response, err
		case err != nil:
			m.passes.request() // some may have booted
			return nil, err
		}
		vms := vmsIn(response.Any())
		if order, is := request.Any().(interface{ GetFenced() bool }); is && order.GetFenced() {
			for _, vm := range vms {
				m.fenced.Store(vm.Spec.GetName(), true)
				defer m.fenced.Delete(vm.Spec.GetName())
			}
		}
		if err := m.awaitRoutes(ctx, vms); err != nil {
			return nil, err
		}
		return response, nil
	}
}

func boots(request any) bool {
	switch request := request.(type) {
	case *ferryv1.CreateVMsRequest, *ferryv1.StartVMsRequest, *ferryv1.RecoverVMRequest, *ferryv1.AdoptDomainsRequest:
		return true
	case *ferryv1.StopVMsRequest:
		return request.ToStartAgain
	}
	return false
}

func vmsIn(response any) []*ferryv1.VM {
	switch r := response.(type) {
	case interface{ GetVms() []*ferryv1.VM }:
		return r.GetVms()
	case interface{ GetVm() *ferryv1.VM }:
		return []*ferryv1.VM{r.GetVm()}
	}
	return nil
}

// awaitRoutes returns once a pass has found nothing wrong with the VMs' routes. A pass sees only so
// many differences, so one that has repaired some may have missed others.
func (m *Mender) awaitRoutes(call context.Context, vms []*ferryv1.VM) error {
	ctx, cancel := context.WithTimeout(m.Ctx, confirmRoutesTimeout)
	defer cancel()
	defer context.AfterFunc(call, cancel)()
	doubt := errors.New("the VMs have booted, but no reflector has finished comparing the routes")
	for again := true; again; again = wait.For(ctx, firstMendingRest) {
		pass, err := m.passes.await(ctx, m.passes.request())
		if err != nil {
			break
		}
		if doubt = m.doubtAbout(pass, vms); doubt == nil && !pass.repaired {
			break
		}
	}
	if doubt != nil {
		return outcome.Failf("%v\n  Ferry goes on trying to repair the routes.\n  try: check that a reflector is up, and run ferry audit; then repeat this command", doubt)
	}
	return nil
}

func (m *Mender) doubtAbout(pass mendingPass, vms []*ferryv1.VM) error {
	for _, described := range vms {
		vm, known := m.Fleet.VM(described.GetSpec().GetName())
		if !known || !vm.Attached() {
			continue
		}
		host, _ := m.Fleet.Host(vm.Host)
		other, shared := pass.unowned.Find(vm.NICs()...)
		var why string
		switch {
		case pass.err != nil:
			why = pass.err.Error()
		case host.HasAgent() && !host.Down && !pass.heard[host.Name]:
			why = "no reflector has heard from " + host.Name
		case pass.problems[vm.Name] != "":
			why = pass.problems[vm.Name]
		case shared != "":
			why = fmt.Sprintf("the route %s also has its address %s: %s", other.Name, shared, pass.problems[other.Name])
		default:
			continue
		}
		return fmt.Errorf("%s has booted, but an old route may keep its packets from it: %s", vm.Name, why)
	}
	return nil
}
