package reflector

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAnEndpointCannotDownloadTheTableWithoutEnd(t *testing.T) {
	r := newRig(t)
	s := r.reflector(Config{})
	last := flood(s, addrNamed("A"), 10*location.Buckets, 1)
	greedy := r.register("greedy")
	download := func(limit time.Duration) (whole bool) {
		conn, err := r.dial(s, evpn.Speaker{ID: greedy, Ferry: true}, r.store.Identity(pki.Host, "greedy"))
		must.Do(r, err)
		defer conn.End(io.EOF)
		defer time.AfterFunc(limit, func() { conn.End(io.EOF) }).Stop()
		must.Do(r, conn.Send(evpn.AppendDigest(nil, evpn.Catchup, new(location.Digest))))
		conn.Receive(func(m evpn.Message) (err error) {
			if m.Type == evpn.Update {
				_, whole, err = evpn.DecodeUpdate(nil, m.Body)
			}
			if whole {
				return io.EOF
			}
			return err
		})
		return whole
	}

	began := time.Now()
	if !download(time.Minute) {
		t.Fatal("the first download did not end")
	}
	s.quota.charge(greedy, downloadBurst, began)
	if s.quota.delay(greedy, began) == 0 {
		t.Error("the first download was not counted")
	}
	s.quota.charge(greedy, fleet.TiB, began)
	if download(300 * time.Millisecond) {
		t.Error("an endpoint that is over its quota was sent the table")
	}
	r.host("other", s).awaits(last)
}

func TestAnEndpointCannotCrowdAnothersWrongRouteOutOfAnAudit(t *testing.T) {
	a := &audit{found: map[difference][]netip.Addr{}}
	answer := func(endpoint string, vni uint32, routes int) {
		pa := &peerAudit{audit: a, done: make(chan struct{}), found: map[location.Key]location.Route{}}
		for i := range routes {
			pa.note(location.Key{VNI: vni, MAC: fleet.MAC{2, byte(i >> 8), byte(i)}}, location.Route{})
		}
		pa.finish(addrNamed(endpoint))
	}
	answer("A", 1, 2*maxDifferences)
	answer("B", 2, 1)
	if found := a.found[difference{key: location.Key{VNI: 2, MAC: fleet.MAC{2}}}]; len(found) != 1 || len(a.found) > maxDifferences+1 {
		t.Errorf("of %d differences, the true one is held by %v", len(a.found), found)
	}
}
