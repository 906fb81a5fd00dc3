package forwarder

import (
	"context"
	"testing"

	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestANewAgentKnowsWhetherTheRoutesAreWhole(t *testing.T) {
	a, b, _ := newHosts(t)
	noWait, cancel := context.WithCancel(t.Context())
	cancel()
	restart := func() *endpoint.Endpoint {
		a.Close()
		a.open()
		return must.Get(endpoint.New(endpoint.Config{Addr: a.addr}, a.Forwarder))
	}
	announce(location.At(vm, b.addr, 1), a)
	if restart().AwaitWhole(noWait) == nil {
		t.Error("a table passes for whole after a restart in mid-download")
	}
	if restart().FilledUnder() == "" {
		t.Error("routes of an unknown age, such as release 0.1 leaves, will pass for those of the present store")
	}
	must.Do(t, a.MarkFilled("first"))
	if e := restart(); e.AwaitWhole(noWait) != nil || e.FilledUnder() != "first" {
		t.Errorf("a whole table must stay so without a reflector, but: %v, filled under %q", e.AwaitWhole(noWait), e.FilledUnder())
	}
}

func TestAnAddressThatHasLostItsRouteIsFound(t *testing.T) {
	a, b, _ := newHosts(t)
	owner, forgotten := routedNIC(1), routedNIC(2)
	forgotten.IP = owner.IP
	route := location.At(owner, b.addr, 1)
	unanswered := func() int { return len(must.Get(a.Unanswered(map[location.Key]location.Route{route.Key: route}))) }
	announce(route, a)
	if unanswered() != 0 {
		t.Error("a sound route is said to lack its address")
	}
	announce(location.At(forgotten, b.addr, 1), a)
	clear(a.displaced) // as an agent of release 0.1 knows of none
	announce(location.Tombstone(forgotten, 2), a)
	if unanswered() != 1 {
		t.Error("the address went with another route, and that is not seen")
	}
}

func TestAForgottenTombstoneIsNotInherited(t *testing.T) {
	a, _, _ := newHosts(t)
	kept, dropped := location.Tombstone(routedNIC(1), 3), location.Tombstone(routedNIC(2), 2)
	announce(kept, a)
	announce(dropped, a)
	must.Do(t, a.Forget(dropped.Key))
	if left := must.Get(a.Tombstones()); len(left) != 1 || left[0].Key != kept.Key {
		t.Errorf("the kernel has the tombstones %v, want only %s", left, kept)
	}
}
