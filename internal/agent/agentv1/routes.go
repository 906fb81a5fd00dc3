package agentv1

import (
	"fmt"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// LearnRequestOf converts routes and rights to their message.
func LearnRequestOf(routes []location.Route, rights location.RightList) *LearnRequest {
	request := &LearnRequest{Incarnation: rights.Incarnation, Revision: rights.Revision}
	for _, r := range rights.Rights {
		request.Rights = append(request.Rights, &KnownRight{Vni: r.VNI, Mac: r.MAC[:], Addr: r.Addr.AsSlice()})
	}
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

// RightList converts the rights back. It leaves out any that lacks a MAC or an address.
func (req *LearnRequest) RightList() location.RightList {
	list := location.RightList{Incarnation: req.Incarnation, Revision: req.Revision}
	for _, r := range req.Rights {
		if addr, valid := netip.AddrFromSlice(r.Addr); valid && len(r.Mac) == len(fleet.MAC{}) {
			list.Rights = append(list.Rights, location.Right{Key: location.Key{VNI: r.Vni, MAC: fleet.MAC(r.Mac)}, Addr: addr})
		}
	}
	return list
}
