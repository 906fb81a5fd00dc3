package inventory

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// A rig is a real inventory that is fed ledger updates by hand, and whose agents
// answer from a table. It runs on a test clock, so a slow machine changes nothing.
type rig struct {
	*Inventory
	t *testing.T

	tableMu     sync.Mutex
	answers     map[string]answer // by host; a host with none does not answer
	calls       map[string]int    // of Status, by host
	reconnected []string
}

// An answer is what one agent says of its host.
type answer struct {
	incarnation string
	copies      []*agentv1.Copy
	nextHops    []string
	routes      []*agentv1.Route

	withholdsRoutes bool

	boot    string
	started time.Time // its agent
}

// firstIncarnation is the store's incarnation until a test restores it.
const firstIncarnation = "first"

// TestMain keeps to one thread, since the race detector crashes if two run a test
// clock's timers at once (go.dev/issue/78156).
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}

// withRig runs a test on the hosts and VMs. Each agent reports just what the ledger says.
func withRig(t *testing.T, hosts []fleet.Host, vms []fleet.VM, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, answers: map[string]answer{}, calls: map[string]int{}}
		r.Inventory = New(nil, func(h fleet.Host) agentv1.AgentServiceClient { return tableAgent{rig: r, host: h.Name} })
		r.apply(ledger.Update{Reset: true, Incarnation: firstIncarnation, Hosts: hosts, VMs: vms})
		for _, h := range hosts {
			says := answer{incarnation: firstIncarnation}
			for _, vm := range vms {
				if vm.Host == h.Name {
					says.copies = append(says.copies, copyOf(vm))
				}
			}
			r.says(h.Name, says)
		}
		go r.Poller.Poll(t.Context(), func(_ context.Context, vm fleet.VM) {
			r.tableMu.Lock()
			defer r.tableMu.Unlock()
			r.reconnected = append(r.reconnected, vm.Name)
		})
		r.awaitPoll()
		test(t, r)
	})
}

// awaitPoll returns once every agent has been asked again.
func (r *rig) awaitPoll() {
	time.Sleep(pollEvery + 2*pollTick)
	synctest.Wait()
}

func (r *rig) says(host string, a answer) {
	r.tableMu.Lock()
	defer r.tableMu.Unlock()
	r.answers[host] = a
}

func (r *rig) silence(host string) {
	r.tableMu.Lock()
	defer r.tableMu.Unlock()
	delete(r.answers, host)
}

// asked names the hosts whose agents have been asked for their status.
func (r *rig) asked() []string {
	r.tableMu.Lock()
	defer r.tableMu.Unlock()
	return slices.Sorted(maps.Keys(r.calls))
}

func (r *rig) triedToReconnect(vm string) bool {
	r.tableMu.Lock()
	defer r.tableMu.Unlock()
	return slices.Contains(r.reconnected, vm)
}

func (r *rig) wantState(vm, want string) {
	r.t.Helper()
	record, _ := r.VM(vm)
	if got := r.State(record); got != want {
		r.t.Errorf("%s is %s, want %s", vm, got, want)
	}
}

// wantBlockers checks the subjects of the blockers that a survey of the place finds.
func (r *rig) wantBlockers(place string, want ...string) {
	r.t.Helper()
	var got []string
	for _, b := range r.Vouching.Survey(r.t.Context(), place) {
		got = append(got, b.Subject)
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("the survey of %s is blocked by %v, want %v", place, got, want)
	}
}

func wantKeys[V any](t *testing.T, what string, got map[string]V, want ...string) {
	t.Helper()
	if keys := slices.Sorted(maps.Keys(got)); !slices.Equal(keys, want) {
		t.Errorf("%s are %v, want %v", what, keys, want)
	}
}

type tableAgent struct {
	agentv1.AgentServiceClient
	rig  *rig
	host string
}

var errNoAnswer = errors.New("connection refused")

func (a tableAgent) Status(context.Context, *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	a.rig.tableMu.Lock()
	defer a.rig.tableMu.Unlock()
	a.rig.calls[a.host]++
	says, answers := a.rig.answers[a.host]
	if !answers {
		return nil, errNoAnswer
	}
	status := &agentv1.StatusResponse{Incarnation: says.incarnation, Copies: says.copies}
	if says.boot != "" {
		status.Software, status.RunningForNs = &agentv1.Software{Boot: says.boot}, int64(time.Since(says.started))
	}
	return connect.NewResponse(status), nil
}

func (a tableAgent) NextHops(_ context.Context, req *connect.Request[agentv1.NextHopsRequest]) (*connect.Response[agentv1.NextHopsResponse], error) {
	a.rig.tableMu.Lock()
	defer a.rig.tableMu.Unlock()
	says, answers := a.rig.answers[a.host]
	if !answers || says.withholdsRoutes {
		return nil, errNoAnswer
	}
	unasked := func(route *agentv1.Route) bool { return !slices.Contains(req.Msg.RoutesTo, route.Addr) }
	return connect.NewResponse(&agentv1.NextHopsResponse{Addrs: says.nextHops, Routes: slices.DeleteFunc(slices.Clone(says.routes), unasked)}), nil
}

// hostAt makes the host with the address 10.0.0.n.
func hostAt(n byte, name, rack string, memory fleet.Bytes) fleet.Host {
	return fleet.Host{Name: name, Rack: rack, Addr: netip.AddrFrom4([4]byte{10, 0, 0, n}), Memory: memory, Link: 10 * fleet.Gbit}
}

var (
	r0h0    = hostAt(1, "r0h0", "r0", fleet.GiB)
	r0h1    = hostAt(2, "r0h1", "r0", fleet.GiB)
	r1h0    = hostAt(3, "r1h0", "r1", fleet.GiB)
	gateway = hostAt(4, "gateway", "", 0)

	allHosts = []fleet.Host{r0h0, r0h1, r1h0, gateway}
)

func vmOn(host, name string) fleet.VM {
	spec := fleet.Spec{Name: name, Group: "group", Memory: fleet.MiB, Hypervisor: fleet.Standin}
	return fleet.VM{Spec: spec, Host: host, Sequence: 1, Incarnation: firstIncarnation}
}

func portOn(host, name string) fleet.VM {
	vm := vmOn(host, name)
	vm.Hypervisor, vm.Memory = fleet.External, 0
	return vm
}

func copyOf(vm fleet.VM) *agentv1.Copy {
	return &agentv1.Copy{Vm: vm.Name, Gate: string(fleet.Running), Sequence: vm.Sequence, Memory: int64(vm.Memory)}
}
