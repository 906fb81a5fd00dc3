package forwarder

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
)

// An underlay is the narrowest part of this host's way to other hosts.
type underlay struct {
	name string
	mtu  int // zero if the host cannot tell
}

// checkMTU refuses a network whose packets the underlay could not carry.
func (f *Forwarder) checkMTU(way underlay, nic fleet.NIC) error {
	mtu := nic.Network.OrDefault().MTU
	if needed := mtu + fleet.TunnelOverhead; way.mtu != 0 && way.mtu < needed {
		return fmt.Errorf("the tenant's network has an MTU of %d, which needs %d between hosts, but %s of the host %s has %d; raise it there and on the switches, or use another host",
			mtu, needed, way.name, f.self, way.mtu)
	}
	return nil
}

// LinkMTU is the MTU of the host's way to other hosts when it last looked, or zero. It never waits for the kernel.
// No packet fits through a tunnel that is out of order, so the MTU is then one.
func (f *Forwarder) LinkMTU() uint32 {
	if f.lastFault() != nil {
		return 1
	}
	if last := f.fitness.Load(); last != nil {
		return uint32(last.way.mtu)
	}
	return 0
}

// findUnderlay goes by the routes to some other hosts, since the host's address may be on a
// loopback. It takes the widest, so that one odd peer does not close the host. Without such a route
// it goes by the interface that has the address.
func (f *Forwarder) findUnderlay() (widest underlay, err error) {
	var number uint32
	var admitted uint8
	hosts := f.kernel.Hosts.Iterate()
	for asked := 0; asked < routesForMTU && hosts.Next(&number, &admitted); asked++ {
		if way := f.wayTo(hostAddr(number)); way.mtu > widest.mtu {
			widest = way
		}
	}
	if widest.mtu > 0 {
		return widest, nil
	}
	link, err := f.linkWith(f.self)
	if err != nil {
		return underlay{}, fmt.Errorf("find the interface that has the host's address %s: %w", f.self, err)
	}
	if link.Type() == "dummy" { // which carries nothing, whatever its MTU
		return underlay{}, nil
	}
	return underlay{link.Attrs().Name, link.Attrs().MTU}, nil
}

// wayTo returns the narrowest of the paths to a host, or nothing if there is no route to it now.
func (f *Forwarder) wayTo(host netip.Addr) (narrowest underlay) {
	routes, err := f.links.RouteGetWithOptions(host.AsSlice(), &netlink.RouteGetOptions{SrcAddr: f.self.AsSlice(), FIBMatch: true})
	if err != nil || host == f.self {
		return underlay{}
	}
	narrow := func(way underlay) {
		if way.mtu > 0 && (narrowest.mtu == 0 || way.mtu < narrowest.mtu) {
			narrowest = way
		}
	}
	for _, route := range routes {
		narrow(underlay{"the route to " + host.String(), route.MTU})
		for _, index := range linksOf(route) {
			if link, err := f.links.LinkByIndex(index); err == nil {
				narrow(underlay{link.Attrs().Name, link.Attrs().MTU})
			}
		}
	}
	return narrowest
}

// linksOf lists the interfaces through which a route leads.
func linksOf(route netlink.Route) (indexes []int) {
	for _, hop := range route.MultiPath {
		indexes = append(indexes, hop.LinkIndex)
	}
	if route.LinkIndex != 0 {
		indexes = append(indexes, route.LinkIndex)
	}
	return indexes
}

func (f *Forwarder) linkWith(wanted netip.Addr) (netlink.Link, error) {
	addrs, err := wholeDump(func() ([]netlink.Addr, error) { return f.links.AddrList(nil, netlink.FAMILY_V4) })
	for _, addr := range addrs {
		if addr.IP.Equal(wanted.AsSlice()) {
			return f.links.LinkByIndex(addr.LinkIndex)
		}
	}
	if err == nil {
		err = errors.New("no interface has that address")
	}
	return nil, err
}

// wholeDump repeats a listing that another interface's coming or going has interrupted.
func wholeDump[T any](list func() ([]T, error)) (all []T, err error) {
	for range maxDumps {
		if all, err = list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return all, err
}
