package agentv1

import (
	"fmt"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// LearnRequestOf converts routes to their message.
func LearnRequestOf(routes []location.Route) *LearnRequest {
	request := &LearnRequest{}
	for _, r := range routes {
		request.Routes = append(request.Routes, &KnownRoute{Vni: r.VNI, Mac: r.MAC[:], Ip: r.IP.AsSlice(), Ip6: r.IP6.AsSlice(), Host: r.Host.AsSlice(), Sequence: r.Sequence})
	}
	return request
}

// Location converts one of those routes back.
func (r *KnownRoute) Location() (location.Route, error) {
	host, _ := netip.AddrFromSlice(r.Host)
	if len(r.Mac) != len(fleet.MAC{}) || !host.Is4() {
		return location.Route{}, fmt.Errorf("the route %v lacks a MAC or a host", r)
	}
	route := location.Route{Key: location.Key{VNI: r.Vni, MAC: fleet.MAC(r.Mac)}, Host: host, Sequence: r.Sequence}
	route.IP, _ = netip.AddrFromSlice(r.Ip) // either may be absent
	route.IP6, _ = netip.AddrFromSlice(r.Ip6)
	return route, nil
}
