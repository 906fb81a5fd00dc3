package reflector

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAMoveSpreadsWhileTheStoreIsDown(t *testing.T) {
	r := newRig(t)
	moved := r.open(r.write(r.newVM("a")), "b")
	s := r.reflector(Config{})
	a, b := r.host("a", s), r.host("b", s)
	r.store.Stop()
	must.Do(r, b.Advertise(moved))
	a.awaits(moved)
}

func TestARouteDoesNotWaitForAMirrorThatHasStalled(t *testing.T) {
	r := newRig(t)
	vm := r.write(r.newVM("a"))
	moved := r.open(vm, "b")
	s := r.reflector(Config{})
	a, b := r.host("a", s), r.host("b", s)
	s.follow(ledger.Update{Incarnation: vm.Incarnation, VMs: []fleet.VM{vm}}) // as if it had missed the move
	must.Do(r, b.Advertise(moved))
	a.awaits(moved)
}

func TestAMoveMadeWhileBothReflectorsAreDownSpreadsWhenOneReturnsEmpty(t *testing.T) {
	r := newRig(t)
	still := r.write(r.newVM("dead"))
	moved := r.open(r.write(r.newVM("a")), "b")
	one, two := r.reflector(Config{}), r.reflector(Config{})
	a, b := r.host("a", one, two), r.host("b", one, two)
	one.stop()
	two.stop()
	must.Do(r, b.Advertise(moved))
	r.eventually("the sessions are gone", func() bool { return a.Sessions() == 0 })
	if got := a.has(location.KeyOf(still.NIC)); got != r.route(still) {
		t.Errorf("without sessions the host has %s", got)
	}
	two = r.reflector(Config{Addr: two.addr})
	a.awaits(moved)
	r.host("new", two).awaits(r.route(still)) // though nobody has advertised it
}

func TestAnEndpointThatWasAwayCatchesUp(t *testing.T) {
	r := newRig(t)
	deleted, reused := r.write(r.newVM("a")), r.write(r.newVM("a"))
	s := r.reflector(Config{})
	away := r.host("away", s)
	away.stop()

	r.delete(deleted)
	r.delete(reused)
	reused.Name, reused.Host, reused.IP, reused.Sequence = "again", "away", reused.IP.Next(), 3
	r.write(reused)
	must.Do(r, s.mirror.Sync(t.Context()))

	away.start()
	away.awaits(location.Tombstone(deleted.NIC, 2))
	away.awaits(r.route(reused))
}

func TestEachPairServesItsShare(t *testing.T) {
	r := newRig(t)
	moved := r.open(r.write(r.newVM("a")), "b")
	mesh := []netip.Addr{storetest.Loopback(), storetest.Loopback(), storetest.Loopback(), storetest.Loopback()}
	var all []server
	for _, addr := range mesh {
		all = append(all, r.reflector(Config{Addr: addr, Mesh: mesh}))
	}
	a, b := r.host("a", all[:2]...), r.host("b", all[2:]...)
	all[0].stop()
	all[3].stop()
	must.Do(r, b.Advertise(moved))
	if left := r.client(all...).Unconfirmed(t.Context(), []location.Route{moved}, r.allHosts()); len(left) > 0 || a.has(moved.Key) != moved {
		t.Errorf("%v have not confirmed, and a has %s", left, a.has(moved.Key))
	}
}

func TestOnlyRegisteredHostsMayPeer(t *testing.T) {
	r := newRig(t)
	a, b, stranger := r.register("a"), r.register("b"), storetest.Loopback()
	s := r.reflector(Config{Keys: map[netip.Addr]string{b: "secret"}})
	foreign, err := pki.NewAuthority()
	must.Do(r, err)
	forged, err := foreign.Identity(pki.Host, "a")
	must.Do(r, err)
	tests := []struct {
		name string
		from netip.Addr
		id   *pki.Identity
		want string
	}{
		{"an unregistered host", stranger, r.store.Identity(pki.Host, "stranger"), "not a host that is registered"},
		{"a host at another's address", b, r.store.Identity(pki.Host, "a"), "not a host that is registered"},
		{"a viewer with a host's name", a, r.store.Identity(pki.Viewer, "a"), "not a host that is registered"},
		{"another cluster's host", a, forged, "certificate"},
	}
	for _, tt := range tests {
		if _, err := r.dial(s, evpn.Speaker{ID: tt.from}, tt.id); !strings.Contains(fmt.Sprint(err), tt.want) {
			t.Errorf("%s was told: %v", tt.name, err)
		}
	}
	if _, err := session.Initiate(t.Context(), evpn.Speaker{ID: a}, r.connect(a, s, evpn.Port), nil); !strings.Contains(fmt.Sprint(err), "has no key") {
		t.Errorf("a host with neither TLS nor a key was told: %v", err)
	}

	conn, err := r.dial(s, evpn.Speaker{ID: a}, r.store.Identity(pki.Host, "a"))
	must.Do(r, err)
	must.Do(r, r.ledger.RemoveHost(t.Context(), "a"))
	if err := conn.Receive(func(evpn.Message) error { return nil }); !strings.Contains(err.Error(), "no longer registered") {
		t.Errorf("a removed host was told: %v", err)
	}

	conn, err = r.dial(s, evpn.Speaker{ID: b}, r.store.Identity(pki.Host, "b"))
	must.Do(r, err)
	s.config.Identity.Distrust(pki.Revocations{"host b": 1})
	if err := conn.Receive(func(evpn.Message) error { return nil }); !strings.Contains(err.Error(), "has been revoked") {
		t.Errorf("a revoked host was told: %v", err)
	}
}

func TestRemovingARetiredNameLeavesTheNewHostAtItsAddressAlone(t *testing.T) {
	r := newRig(t)
	addr := r.register("new")
	must.Do(r, r.ledger.RegisterHost(t.Context(), fleet.Host{Name: "retired", Addr: addr}))
	s := r.reflector(Config{})
	watcher := r.host("watcher", s)
	conn, err := r.dial(s, evpn.Speaker{ID: addr}, r.store.Identity(pki.Host, "new"))
	must.Do(r, err)
	ended := make(chan error, 1)
	go func() { ended <- conn.Receive(func(evpn.Message) error { return nil }) }()
	r.barrier("new", conn, watcher)

	must.Do(r, r.ledger.RemoveHost(t.Context(), "retired"))
	must.Do(r, s.mirror.Sync(t.Context()))
	r.barrier("new", conn, watcher)

	// The reverse: a name that is removed loses its session, though its address stays in use.
	must.Do(r, r.ledger.RegisterHost(t.Context(), fleet.Host{Name: "newer", Addr: addr}))
	must.Do(r, r.ledger.RemoveHost(t.Context(), "new"))
	if err := <-ended; !strings.Contains(err.Error(), "no longer registered") {
		t.Errorf("a removed host was told: %v", err)
	}
}

func TestConfirmationNamesWhoeverLacksTheRoutes(t *testing.T) {
	r := newRig(t)
	moved := r.open(r.write(r.newVM("a")), "b")
	s := r.reflector(Config{})
	r.host("a", s)
	b, stuck := r.host("b", s), r.host("stuck", s)
	r.register("dead")
	hosts := append(r.allHosts(), fleet.Host{Name: "down", Addr: storetest.Loopback(), Down: true})
	unconfirmed := func() []string {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		return r.client(s).Unconfirmed(ctx, []location.Route{moved}, hosts)
	}
	if got := unconfirmed(); len(got) != 4 {
		t.Errorf("before the route exists, only %v lack it", got)
	}
	stuck.mu.Lock()
	must.Do(r, b.Advertise(moved))
	r.eventually("only the dead and the stuck are named", func() bool {
		got := unconfirmed()
		if !slices.Contains(got, "stuck") {
			t.Error("a host has confirmed a route that it has not installed")
		}
		return slices.Equal(got, []string{"dead", "stuck"})
	})
	stuck.mu.Unlock()
	r.eventually("only the dead is named", func() bool { return slices.Equal(unconfirmed(), []string{"dead"}) })
}

func TestAThirdPartyIsGivenTimeToInstallItsRoutes(t *testing.T) {
	r := newRig(t)
	s := r.reflector(Config{})
	r.host("a", s)
	hosts := r.allHosts()
	hosts[0].ThirdParty = true
	asked := time.Now()
	if left := r.client(s).Unconfirmed(t.Context(), nil, hosts); len(left) > 0 || time.Since(asked) < thirdPartyLag {
		t.Errorf("after only %v, the hosts that have not confirmed are %v", time.Since(asked), left)
	}
}

// flood has the reflector take n routes to host as facts.
func flood(s server, host netip.Addr, n int, sequence uint32) (last location.Route) {
	var facts []location.Route
	for i := range n {
		last = location.At(fleet.NIC{VNI: uint32(100 + i), IP: nic.IP}, host, sequence)
		facts, host = append(facts, last), host.Next()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publish(facts)
	return last
}

func TestAStuckPeerDelaysNobodyAndThenGetsOnlyTheLatest(t *testing.T) {
	r := newRig(t)
	s := r.reflector(Config{})
	healthy, stuck := r.host("healthy", s), r.host("stuck", s)
	stuck.mu.Lock()
	var last location.Route
	for sequence := uint32(1); s.log.Load().end() < 3*logSize; sequence++ {
		last = flood(s, addrNamed("A"), 2000, sequence)
		healthy.awaits(last)
	}
	stuck.mu.Unlock()
	stuck.awaits(last)
	r.eventually("the tables are the same", func() bool {
		found, err := r.client(s).Audit(t.Context(), r.allHosts())
		must.Do(r, err)
		return found.Audited == 2 && !slices.ContainsFunc(found.Differences, func(d Difference) bool { return d.Has.Sequence != last.Sequence })
	})
}

func TestAFreshMoveOvertakesADownload(t *testing.T) {
	const tableSize = 100_000 // 13 MB: far more than the sockets hold
	r := newRig(t)
	moved := r.open(r.write(r.newVM("a")), "b")
	s := r.reflector(Config{})
	flood(s, addrNamed("A"), tableSize, 1)
	conn, err := r.dial(s, evpn.Speaker{ID: r.register("a")}, r.store.Identity(pki.Host, "a"))
	must.Do(r, err)

	var heard []location.Route
	err = conn.Receive(func(m evpn.Message) (err error) {
		if len(heard) == 0 {
			s.hear(moved.Host, []location.Route{moved})
		}
		if heard, _, err = evpn.DecodeUpdate(heard, m.Body); len(heard) > 0 && heard[len(heard)-1] == moved {
			return io.EOF
		}
		return err
	})
	if err != io.EOF || len(heard) > tableSize/10 {
		t.Errorf("the move came after %d routes: %v", len(heard), err)
	}
}

func TestAReturningEndpointIsSentOnlyWhatDiffers(t *testing.T) {
	r := newRig(t)
	s := r.reflector(Config{})
	last := flood(s, addrNamed("A"), 10*location.Buckets, 1)
	s.mu.Lock()
	digest := s.routes.table.Digest()
	s.mu.Unlock()
	digest.Toggle(last)

	conn, err := r.dial(s, evpn.Speaker{ID: r.register("a"), Ferry: true}, r.store.Identity(pki.Host, "a"))
	must.Do(r, err)
	must.Do(r, conn.Send(evpn.AppendDigest(nil, evpn.Catchup, &digest)))
	var heard []location.Route
	ended := conn.Receive(func(m evpn.Message) (err error) {
		if m.Type != evpn.Update {
			return nil // the list of hosts may come first
		}
		var whole bool
		if heard, whole, err = evpn.DecodeUpdate(heard, m.Body); whole {
			return io.EOF
		}
		return err
	})
	if len(heard) != 10 || !slices.Contains(heard, last) {
		t.Errorf("it was sent %d routes, want the 10 of one bucket; the session ended with %v", len(heard), ended)
	}
}

func TestAnAuditFindsAndMendsWhatDiffers(t *testing.T) {
	r := newRig(t)
	erased, poisoned, moving := r.write(r.newVM("a")), r.write(r.newVM("a")), r.write(r.newVM("a"))
	r.delete(r.write(r.newVM("a")))
	r.register("dead")
	one, two := r.reflector(Config{}), r.reflector(Config{})
	a, b := r.host("a", one, two), r.host("b", one, two)
	audit := func() (lines []string) {
		found, err := r.client(one, two).Audit(t.Context(), r.allHosts())
		must.Do(r, err)
		for _, d := range found.Differences {
			lines = append(lines, fmt.Sprint(d.VM, " ", d.Hosts, " ahead:", d.Ahead()))
		}
		return append(lines, fmt.Sprint(found.Unanswered))
	}
	if got := audit(); !slices.Equal(got, []string{"[dead]"}) {
		t.Errorf("the audit of a healthy fabric found %q", got)
	}

	a.mu.Lock()
	delete(a.installed, location.KeyOf(erased.NIC))
	a.mu.Unlock()
	lie := r.open(poisoned, "b")
	must.Do(r, b.Advertise(lie))
	a.awaits(lie)
	r.write(poisoned) // the move is given up
	must.Do(r, b.Learn(r.open(moving, "b")))

	if got, want := audit(), []string{"vm1 [a] ahead:false", "vm2 [a b] ahead:true", "[dead]"}; !slices.Equal(got, want) {
		t.Errorf("the audit found %q, want %q", got, want)
	}
	poisoned.Sequence = 3 // as its host does when told to reassert it
	a.awaits(r.route(r.write(poisoned)))
	r.eventually("an audit finds nothing", func() bool { return slices.Equal(audit(), []string{"[dead]"}) })
}

func TestLagHoldsUpdatesUntilItEnds(t *testing.T) {
	r := newRig(t)
	socket := filepath.Join(t.TempDir(), "lag")
	s := r.reflector(Config{LagSocket: socket})
	h := r.host("a", s)
	var lag io.Closer
	r.eventually("the socket is there", func() bool {
		lag, _ = Lag(socket, time.Hour, time.Hour)
		return lag != nil
	})
	late := flood(s, addrNamed("A"), 1, 1)
	time.Sleep(100 * time.Millisecond)
	if h.has(late.Key) == late {
		t.Error("the update was not held")
	}
	must.Do(r, lag.Close())
	h.awaits(late)

	lag, err := Lag(socket, 50*time.Millisecond, 50*time.Millisecond)
	must.Do(r, err)
	defer lag.Close()
	h.awaits(flood(s, addrNamed("A"), 1, 2))
}

// Bug 1213.
func TestAControllerVouchesForTheRouteOfADeadHost(t *testing.T) {
	r := newRig(t)
	route := r.route(r.write(r.newVM("dead")))
	before := must.Get(r.ledger.Incarnation(t.Context()))
	r.store.Restart()
	s := r.reflector(Config{})
	a := r.host("a", s)
	now := must.Get(r.ledger.Incarnation(t.Context()))

	forged := route
	forged.Sequence++
	r.client(s).Vouch(t.Context(), before, []location.Route{route})
	r.client(s).Vouch(t.Context(), now, []location.Route{forged})
	if s.askToConfirm([]*reflectorv1.Route{messageOf(route)}) != 0 {
		t.Error("the reflector has taken a route that is not the ledger's, or a word about another incarnation")
	}
	r.client(s).Vouch(t.Context(), now, []location.Route{route})
	a.awaits(route)
}
