package reflector

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

var quiet = slog.New(slog.DiscardHandler)

// A rig is a real store, with whatever reflectors and hosts a test adds, all on
// loopback addresses.
type rig struct {
	*testing.T
	store  *storetest.Store
	ledger *ledger.Client
	hosts  map[string]fleet.Host
	vms    int
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	store := storetest.Start(t)
	return &rig{T: t, store: store, ledger: store.Client(pki.Controller, "test"), hosts: map[string]fleet.Host{}}
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("gave up waiting until", what)
		}
	}
}

// background runs f until the test ends, or until stop is called.
func (r *rig) background(f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	r.Cleanup(stop)
	return stop
}

type server struct {
	*Reflector
	addr netip.Addr
	stop func()
}

func (r *rig) reflector(config Config) server {
	if !config.Addr.IsValid() {
		config.Addr = storetest.Loopback()
	}
	config.Identity, config.Ledger, config.Log = r.store.Identity(pki.Reflector, "reflector"), r.store.Client(pki.Reflector, "reflector"), quiet
	s := server{Reflector: New(config), addr: config.Addr}
	storetest.AwaitClosed(r, s.addr, fleet.ReflectorPort, fleet.RoutePort)
	listener, err := net.Listen("tcp", netip.AddrPortFrom(s.addr, fleet.ReflectorPort).String())
	must.Do(r, err)
	s.stop = r.background(func(ctx context.Context) {
		var api sync.WaitGroup
		defer api.Wait()
		api.Go(func() { daemon.Serve(ctx, listener, config.Identity, s.Handler()) })
		if err := s.Run(ctx); err != nil {
			r.Error(err)
		}
	})
	r.eventually("the reflector serves", func() bool {
		conn, err := net.Dial("tcp", netip.AddrPortFrom(s.addr, fleet.RoutePort).String())
		return err == nil && conn.Close() == nil && s.Ready() == nil
	})
	return s
}

func (r *rig) client(servers ...server) *Client {
	return NewClient(r.store.Identity(pki.Controller, "test"), addrsOf(servers))
}

func addrsOf(servers []server) (addrs []netip.Addr) {
	for _, s := range servers {
		addrs = append(addrs, s.addr)
	}
	return addrs
}

// register returns the address of the host, which it registers if it is new.
func (r *rig) register(name string) netip.Addr {
	if _, ok := r.hosts[name]; !ok {
		r.hosts[name] = fleet.Host{Name: name, Rack: "r0", Addr: storetest.Loopback()}
		must.Do(r, r.ledger.RegisterHost(r.Context(), r.hosts[name]))
	}
	return r.hosts[name].Addr
}

func (r *rig) allHosts() []fleet.Host { return slices.Collect(maps.Values(r.hosts)) }

// newVM is a record that is not in the ledger yet.
func (r *rig) newVM(host string) fleet.VM {
	r.register(host)
	r.vms++
	n := r.vms
	nic := fleet.NIC{VNI: 7, MAC: fleet.MAC{2, 0, 0, byte(n >> 16), byte(n >> 8), byte(n)}, IP: netip.AddrFrom4([4]byte{100, 64, byte(n >> 8), byte(n)})}
	return fleet.VM{Spec: fleet.Spec{Name: fmt.Sprint("vm", n), NIC: nic}, Host: host, Sequence: 1}
}

// write puts vm in the ledger, whatever was there.
func (r *rig) write(vm fleet.VM) fleet.VM {
	r.Helper()
	old, err := r.ledger.VM(r.Context(), vm.Name)
	must.Do(r, err)
	vm.Incarnation = old.Incarnation
	_, _, err = r.ledger.Swap(r.Context(), old, vm)
	must.Do(r, err)
	return vm
}

// open opens a move, and returns the route that its destination will advertise.
func (r *rig) open(vm fleet.VM, to string) location.Route {
	vm.Move = fleet.Move{ID: "move", From: vm.Host, To: to, State: fleet.Open}
	route := location.At(vm.NIC, r.register(to), vm.Sequence+1)
	r.write(vm)
	return route
}

func (r *rig) delete(vm fleet.VM) {
	old, err := r.ledger.VM(r.Context(), vm.Name)
	must.Do(r, err)
	_, _, err = r.ledger.Delete(r.Context(), old)
	must.Do(r, err)
}

func (r *rig) route(vm fleet.VM) location.Route {
	return location.At(vm.NIC, r.register(vm.Host), vm.Sequence)
}

// A host is a real endpoint. Its installer fails the test if it is ever told to go back.
type host struct {
	*endpoint.Endpoint
	rig  *rig
	stop func()

	mu        sync.Mutex // a test holds it to make the host stop reading
	installed map[location.Key]location.Route
}

func (r *rig) host(name string, servers ...server) *host {
	h := &host{rig: r, installed: map[location.Key]location.Route{}}
	var err error
	h.Endpoint, err = endpoint.New(endpoint.Config{Addr: r.register(name), Reflectors: addrsOf(servers), Identity: r.store.Identity(pki.Host, name), Log: quiet}, h)
	must.Do(r, err)
	h.start()
	r.eventually(name+" has its sessions", func() bool { return h.Sessions() == len(servers) })
	return h
}

func (h *host) start() { h.stop = h.rig.background(h.Run) }

func (h *host) Install(r location.Route) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if old := h.installed[r.Key]; r.Sequence < old.Sequence {
		h.rig.Errorf("%s was installed over %s", r, old)
	}
	h.installed[r.Key] = r
	return nil
}

func (h *host) Routes() ([]location.Route, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(h.installed)), location.Route.Deleted), nil
}

func (h *host) has(key location.Key) location.Route {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.installed[key]
}

func (h *host) awaits(r location.Route) {
	h.rig.Helper()
	h.rig.eventually(r.String()+" is installed", func() bool { return h.has(r.Key) == r })
}

// dial opens a session on which a test can say what it likes.
func (r *rig) dial(s server, local evpn.Speaker, id *pki.Identity) (*session.Session, error) {
	must.Do(r, s.mirror.Sync(r.Context()))
	return session.Initiate(r.Context(), local, r.connect(local.ID, s, fleet.RoutePort), id.ClientTLS(pki.Reflector, ""))
}

// connect waits as long as it takes. An endpoint would soon give up, and dial again.
func (r *rig) connect(from netip.Addr, s server, port uint16) *net.TCPConn {
	tcp, err := new(net.Dialer).DialTCP(r.Context(), "tcp4", netip.AddrPortFrom(from, 0), netip.AddrPortFrom(s.addr, port))
	must.Do(r, err)
	return tcp
}

// barrier returns once all that a host has said on s has had its effect at h.
// It advertises a VM of which the ledger, by itself, would not tell.
func (r *rig) barrier(name string, s *session.Session, h *host) {
	vm := r.newVM(name)
	r.write(vm)
	marker := r.open(vm, name)
	must.Do(r, s.Send(evpn.AppendRoutes(nil, []location.Route{marker}, netip.Addr{})))
	h.awaits(marker)
}
