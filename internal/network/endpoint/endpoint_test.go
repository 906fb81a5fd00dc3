package endpoint

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

var here = netip.MustParseAddr("127.0.0.1")

// at is a route of one of the VMs 1, 2, … to one of the hosts 1, 2, ….
func at(vm, host byte, sequence uint32) location.Route {
	nic := fleet.NIC{VNI: 7, MAC: fleet.MAC{5: vm}, IP: netip.AddrFrom4([4]byte{100, 64, 0, vm})}
	return location.At(nic, netip.AddrFrom4([4]byte{127, 0, 0, host}), sequence)
}

// A kernel lists what it is told to install, after what it had.
type kernel struct {
	full atomic.Bool

	mu     sync.Mutex
	routes []location.Route
}

func (k *kernel) Install(r location.Route) error {
	if k.full.Load() {
		return errors.New("the map is full")
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.routes = append(k.routes, r)
	return nil
}

func (k *kernel) Routes() ([]location.Route, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.routes), nil
}

// A script is the reflector's end of an endpoint's sessions, played by the test.
type script struct {
	*testing.T
	listener *net.TCPListener
	id       *pki.Identity
}

func start(t *testing.T, k *kernel) (*Endpoint, *script) {
	authority := must.Get(pki.NewAuthority())
	reflector := storetest.Loopback()
	s := &script{T: t, id: must.Get(authority.Identity(pki.Reflector, "r"))}
	s.listener = must.Get(session.Listen(t.Context(), netip.AddrPortFrom(reflector, fleet.RoutePort), nil))
	context.AfterFunc(t.Context(), func() { s.listener.Close() })

	config := Config{Addr: here, Reflectors: []netip.Addr{reflector}, Identity: must.Get(authority.Identity(pki.Host, "h")), Log: slog.New(slog.DiscardHandler)}
	e := must.Get(New(config, k))
	go e.Run(t.Context())
	return e, s
}

var errConfirmed = errors.New("confirmed")

// accept passes over the connections that the endpoint gave up as too slow.
func (s *script) accept() *session.Session {
	for {
		tcp := must.Get(s.listener.AcceptTCP())
		conn, err := session.Accept(s.Context(), evpn.Speaker{ID: here, Ferry: true}, tcp, s.id.ServerTLS(), func(*session.Session) error { return nil })
		if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
			must.Do(s, err)
			return conn
		}
	}
}

// tell plays one session, in which it sends the routes one by one. It returns
// what the endpoint advertised, and whether it confirmed the routes.
func (s *script) tell(routes ...location.Route) (advertised []location.Route, confirmed bool) {
	conn := s.accept()
	ended := conn.Receive(func(m evpn.Message) (err error) {
		switch m.Type {
		case evpn.Update:
			advertised, _, err = evpn.DecodeUpdate(advertised, m.Body)
		case evpn.Catchup:
			var stream []byte
			for _, r := range routes {
				stream = evpn.AppendRoutes(stream, []location.Route{r}, here)
			}
			err = conn.Send(evpn.AppendMark(stream, evpn.Confirm, 1))
		case evpn.Confirmed:
			err = errConfirmed
		}
		return err
	})
	return advertised, ended == errConfirmed
}

func TestARestartedEndpointDoesNotGoBack(t *testing.T) {
	k := &kernel{routes: []location.Route{at(1, 2, 6)}}
	_, reflector := start(t, k)
	reflector.tell(at(1, 3, 5), at(2, 3, 1))
	reflector.tell(at(1, 3, 8), at(1, 2, 7), at(1, 3, 8))
	if got, want := must.Get(k.Routes()), []location.Route{at(1, 2, 6), at(2, 3, 1), at(1, 3, 8)}; !slices.Equal(got, want) {
		t.Errorf("installed %v, want %v", got, want)
	}
}

func TestEverySessionHearsOfTheVMsThatAreStillHere(t *testing.T) {
	e, reflector := start(t, new(kernel))
	for _, r := range []location.Route{at(1, 1, 2), at(2, 1, 4), at(2, 1, 3)} {
		if err := e.Advertise(r); err != nil {
			t.Fatal(err)
		}
	}
	e.Withdraw(at(1, 1, 2).Key)
	for range 2 {
		if got, _ := reflector.tell(); !slices.Equal(got, []location.Route{at(2, 1, 4)}) {
			t.Errorf("advertised %v", got)
		}
	}
	if kept, _ := e.Highest(at(1, 1, 2).Key); kept != at(1, 1, 2) {
		t.Errorf("after a withdrawal the table has %s", kept)
	}
}

func TestARouteThatCouldNotBeInstalledIsNotConfirmed(t *testing.T) {
	k := new(kernel)
	k.full.Store(true)
	e, reflector := start(t, k)
	if _, confirmed := reflector.tell(at(1, 2, 1)); confirmed || e.Len() > 0 {
		t.Errorf("confirmed: %v, with %d routes in the table", confirmed, e.Len())
	}
	k.full.Store(false)
	if _, confirmed := reflector.tell(at(1, 2, 1)); !confirmed || len(must.Get(k.Routes())) != 1 {
		t.Errorf("once there is room, confirmed: %v, and installed %v", confirmed, must.Get(k.Routes()))
	}
}
