package reflector

import (
	"io"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAnEndpointThatMissedSomeMovesIsNotSentTheirWholeBuckets(t *testing.T) {
	const tableSize, missed = 30_000, 50
	r := newRig(t)
	s := r.reflector(Config{})
	route := func(vm, host int, sequence uint32) location.Route {
		return location.At(fleet.NIC{VNI: 7, MAC: fleet.MAC{2, 0, 0, 0, byte(vm >> 8), byte(vm)}}, netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), sequence)
	}
	var has location.Table
	var before, moves []location.Route
	for vm := range tableSize {
		before = append(before, route(vm, vm%location.Buckets, 1))
		has.Apply(before[vm])
	}
	for vm := range missed {
		moves = append(moves, route(vm, 500+vm, 2))
	}
	s.mu.Lock()
	s.publish(before)
	s.publish(moves)
	want := s.routes.table.Digest()
	s.mu.Unlock()

	conn, err := r.dial(s, evpn.Speaker{ID: r.register("a"), Ferry: true}, r.store.Identity(pki.Host, "a"))
	must.Do(r, err)
	compare := func() error { return conn.Send(evpn.AppendDigest(nil, evpn.Catchup, new(has.Digest()))) }
	must.Do(r, compare())
	sent := 0
	conn.Receive(func(m evpn.Message) error {
		if m.Type == evpn.Recompare {
			return compare()
		}
		routes, whole, _ := evpn.DecodeUpdate(nil, m.Body)
		for _, route := range routes {
			has.Apply(route)
		}
		if sent += len(routes); whole {
			return io.EOF
		}
		return nil
	})
	if wholeBuckets := 2 * missed * tableSize / location.Buckets; has.Digest() != want || sent > wholeBuckets/5 {
		t.Errorf("the endpoint was sent %d routes, where their buckets hold %d; its table is right: %v", sent, wholeBuckets, has.Digest() == want)
	}
}

func TestAnEmptyTableIsFilledByTheStandbyWhenItsFirstChoiceIsDown(t *testing.T) {
	r := newRig(t)
	up, down := r.reflector(Config{}), r.reflector(Config{})
	down.stop()
	vm := r.write(r.newVM("a"))
	for _, name := range []string{"a", "b"} {
		order := []server{up, up}
		order[r.register(name).As4()[3]%2] = down
		h := &host{rig: r, installed: map[location.Key]location.Route{}}
		h.Endpoint = must.Get(endpoint.New(endpoint.Config{Addr: r.register(name), Reflectors: addrsOf(order), Identity: r.store.Identity(pki.Host, name), Log: quiet}, h))
		h.start()
		r.eventually(name+" has caught up", func() bool { return h.Sessions() == 1 })
		h.awaits(r.route(vm))
	}
}

// Bug 395. After a reflector has restarted during a drain, every endpoint asks it for a repair.
func TestAnEmptyTableDoesNotWaitBehindRepairs(t *testing.T) {
	r := newRig(t)
	s := r.reflector(Config{})
	last := flood(s, addrNamed("A"), 10*location.Buckets, 1)
	var outdated location.Digest
	for bucket := range outdated {
		outdated[bucket] = 1
	}
	repairs := s.queueFor(&outdated, outdated.Differs(new(location.Digest)))
	for range maxDownloads {
		repairs.active <- struct{}{}
	}
	r.host("rebooted", s).awaits(last)
}
