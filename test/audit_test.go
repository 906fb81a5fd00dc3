package test

import (
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The worst that a host can do to a route: as the destination of a move, it
// advertises the VM, and then the move is aborted.
func TestAnAuditOutbidsALyingDestination(t *testing.T) {
	l := newLab(t, smallFabric).up()
	b := l.bystander()
	if out := l.ferry("audit"); !strings.Contains(out, "audited 20 endpoints: all agree") {
		t.Errorf("a healthy fabric: %s", out)
	}

	authority, err := pki.LoadAuthority(filepath.Join(l.dir, "nodes", "authority"))
	must.Do(l.t, err)
	operator, err := authority.Identity(pki.Operator, "test")
	must.Do(l.t, err)
	liar, err := authority.Identity(pki.Host, "liar")
	must.Do(l.t, err)
	addr := netip.MustParseAddr("10.0.0.1")
	l.ferry("host", "add", "liar", "--addr", addr.String())
	store := ledger.OpenVia(b.ns.DialContext, operator, []netip.Addr{netip.MustParseAddr("10.0.1.1")})
	defer store.Close()
	setMove := func(state fleet.MoveState) fleet.VM {
		old, err := store.VM(t.Context(), "db-0")
		must.Do(l.t, err)
		vm := old.VM
		vm.Move = fleet.Move{ID: "lie", From: vm.Host, To: "liar", State: state}
		_, _, err = store.Swap(t.Context(), old, vm)
		must.Do(l.t, err)
		return vm
	}

	var s *session.Session
	l.until("the liar is admitted", func() bool {
		return nil == b.ns.Do(func() (err error) {
			s, err = session.Dial(t.Context(), evpn.Speaker{ID: addr}, netip.MustParseAddrPort("10.0.2.1:7406"), liar.ClientTLS(pki.Reflector, ""))
			return err
		})
	})

	// A controller calls back a move that no job wants, perhaps before the lie is out.
	signalControllers := func(signal syscall.Signal) {
		l.signal("controller0", signal)
		l.signal("controller1", signal)
	}
	signalControllers(syscall.SIGSTOP)
	vm := setMove(fleet.Open)
	lie := location.At(vm.NIC, addr, vm.Sequence+1)
	must.Do(l.t, s.Send(evpn.AppendRoutes(nil, []location.Route{lie}, netip.Addr{})))
	l.awaitReflected(s, lie)
	signalControllers(syscall.SIGCONT)

	reachable := func() bool {
		return l.try("lab", "exec", "--tenant", "acme", "--host", "r1h0", "--", "ping", "-c", "1", "-W", "1", vm.IP.String()).code == 0
	}
	l.until("the lie has spread", func() bool { return !reachable() })
	setMove(fleet.Aborted)

	if out := l.ferry("audit"); !strings.Contains(out, "had liar@2\n    repaired: advertised again as r0h0@") {
		t.Errorf("after the lie: %s", out)
	}
	l.until("db-0 is reachable again", reachable)
	if out := l.ferry("audit"); !strings.Contains(out, "all agree") {
		t.Errorf("after the repair: %s", out)
	}
}

// awaitReflected returns once a session has been sent the route.
func (l *lab) awaitReflected(s *session.Session, route location.Route) {
	var reflected atomic.Bool
	go s.Receive(func(m evpn.Message) error {
		if routes, _, _ := evpn.DecodeUpdate(nil, m.Body); slices.Contains(routes, route) {
			reflected.Store(true)
		}
		return nil
	})
	l.until("the reflector has passed on "+route.String(), reflected.Load)
}
