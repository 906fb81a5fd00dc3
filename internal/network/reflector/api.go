package reflector

import (
	"context"
	"encoding/binary"
	"maps"
	"net/http"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// maxRequestBytes holds the routes of four fleets of 120,000 VMs.
const maxRequestBytes = 16 << 20

// apiQuota is a guess, at many times what a controller asks while it drains 20 racks.
var apiQuota = boundary.Quota{AtOnce: 4096, PerSecond: 2000, Burst: 10_000}

// Handler serves the API that Client calls.
func (r *Reflector) Handler() http.Handler {
	_, handler := reflectorv1.NewReflectorServiceHandler(api{r}, boundary.Requests(maxRequestBytes))
	return daemon.Only(apiQuota.Limit(handler), pki.Controller, pki.Operator)
}

type api struct{ *Reflector }

// Confirm turns the question about routes into one about a place in the log:
// once the table has them, so has any peer that has installed the log that far.
func (r api) Confirm(ctx context.Context, req *reflectorv1.ConfirmRequest, stream *connect.ServerStream[reflectorv1.ConfirmResponse]) error {
	place := r.askToConfirm(req.Routes)
	for ; place == 0; place = r.askToConfirm(req.Routes) {
		if !wait.For(ctx, confirmTick) {
			return nil
		}
	}
	named, keyed := make(map[netip.Addr]bool), r.keyed()
	for wait.For(ctx, confirmTick) {
		news := reflectorv1.ConfirmResponse{Keyed: keyed}
		for _, p := range r.allPeers() {
			if !named[p.Addr] && p.confirms(place) {
				named[p.Addr] = true
				news.Endpoints = append(news.Endpoints, numberOf(p.Addr))
			}
		}
		if len(news.Endpoints) > 0 {
			if err := stream.Send(&news); err != nil {
				return err
			}
		}
	}
	return nil
}

// askToConfirm returns the place that it asked about, or 0 if the reflector
// itself still lacks one of the routes.
func (r *Reflector) askToConfirm(routes []*reflectorv1.Route) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, message := range routes {
		want := routeOf(message)
		if has, _ := r.routes.table.Get(want.Key); has != want && has.Sequence <= want.Sequence {
			return 0
		}
	}
	place := r.log.Load().end()
	r.wanted.Store(place)
	r.wakeSendWorkers()
	return place
}

// Vouch spreads those of the routes that agree with the ledger. Their own hosts may be dead, and
// a reflector that has restarted would otherwise never have them.
func (r api) Vouch(_ context.Context, req *reflectorv1.VouchRequest) (*reflectorv1.VouchResponse, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var facts []location.Route
	for _, message := range req.Routes {
		route := routeOf(message)
		if recorded, _ := r.registry.fact(r.registry.vms[route.Key]); route == recorded && !route.Deleted() && req.Incarnation == r.registry.incarnation {
			facts = append(facts, route)
		}
	}
	r.publish(facts)
	return &reflectorv1.VouchResponse{}, nil
}

func (r *Reflector) allPeers() []*peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.peers))
}

func messageOf(r location.Route) *reflectorv1.Route {
	return &reflectorv1.Route{Vni: r.VNI, Mac: r.MAC[:], Ip: numberOf(r.IP), Ip6: r.IP6.AsSlice(), Host: numberOf(r.Host), Sequence: r.Sequence}
}

func routeOf(m *reflectorv1.Route) location.Route {
	r := location.Route{IP: addrOf(m.GetIp()), Host: addrOf(m.GetHost()), Sequence: m.GetSequence()}
	r.IP6, _ = netip.AddrFromSlice(m.GetIp6())
	r.VNI = m.GetVni()
	copy(r.MAC[:], m.GetMac())
	return r
}

func numberOf(addr netip.Addr) uint32 {
	if !addr.Is4() {
		return 0
	}
	return binary.BigEndian.Uint32(addr.AsSlice())
}

func addrOf(number uint32) netip.Addr {
	if number == 0 {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, number)))
}
