package forwarder

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// checkIsSpare keeps a mistyped name from cutting off the host. A port takes every frame that its
// interface receives, so the host must have no use for them, directly or through a device above.
func (f *Forwarder) checkIsSpare(link netlink.Link, leadsToRouter bool) error {
	addrs, errAddrs := wholeDump(func() ([]netlink.Addr, error) { return f.links.AddrList(nil, netlink.FAMILY_ALL) })
	links, errLinks := wholeDump(f.links.LinkList)
	routes, errRoutes := wholeDump(func() ([]netlink.Route, error) {
		return f.links.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE)
	})
	if err := errors.Join(errAddrs, errLinks, errRoutes); err != nil {
		return fmt.Errorf("find out whether the host uses that interface: %w", err)
	}
	if use := (hostDevices{f.self.AsSlice(), addrs, links, routes}).useOf(link, leadsToRouter); use != "" {
		return fmt.Errorf("the host itself uses that interface: %s; name one that the host has no use for", use)
	}
	return nil
}

// hostDevices is a listing of the host's own network.
type hostDevices struct {
	self   net.IP
	addrs  []netlink.Addr
	links  []netlink.Link
	routes []netlink.Route
}

// useOf says what the host needs an interface for, or "".
func (h hostDevices) useOf(link netlink.Link, leadsToRouter bool) string {
	own := link.Attrs()
	if slices.Contains([]string{tunnelName, checksumEntrance, checksumExit}, own.Name) {
		return "it is one of Ferry's own devices"
	}
	for _, addr := range h.addrs {
		isAutomatic := leadsToRouter && addr.IP.To4() == nil && addr.Flags&unix.IFA_F_PERMANENT == 0 // the router behind the interface may have advertised it
		if addr.LinkIndex == own.Index && !comesWithIPv6(addr.IP) && !isAutomatic {
			return "it has the address " + addr.IP.String()
		}
	}
	for _, route := range h.routes {
		isAutomatic := leadsToRouter && route.Family == unix.AF_INET6 && (route.Protocol == unix.RTPROT_RA || route.Protocol == unix.RTPROT_KERNEL)
		if slices.Contains(linksOf(route), own.Index) && !isAutomatic && (route.Dst == nil || !comesWithIPv6(route.Dst.IP)) {
			return "a route leads through it"
		}
	}
	for _, other := range h.links {
		above := other.Attrs()
		isPin := above.Name == fmt.Sprint("fpin", own.Index) // Ferry's own, which keeps a domain's TAP out of its bridge
		// A veth's "parent" is its peer, and a parent in another namespace has that namespace's index.
		if above.ParentIndex == own.Index && above.Index != own.Index && above.NetNsID < 0 && other.Type() != "veth" && !isPin {
			return above.Name + " is built on it"
		}
		if above.Index == own.MasterIndex && !h.isGuestsPort(link, other) {
			return "it is a port of " + above.Name
		}
	}
	return ""
}

// isGuestsPort tells the bridge port of a VM or a container from one that may be the bridge's uplink.
func (h hostDevices) isGuestsPort(port, master netlink.Link) bool {
	index := master.Attrs().Index
	carriesHost := slices.ContainsFunc(h.addrs, func(a netlink.Addr) bool { return a.LinkIndex == index && a.IP.Equal(h.self) }) ||
		slices.ContainsFunc(h.routes, func(r netlink.Route) bool {
			return slices.Contains(linksOf(r), index) && (r.Gw != nil || r.Via != nil || len(r.MultiPath) > 0)
		})
	return port.Type() == "tuntap" || port.Type() == "veth" && master.Type() == "bridge" && !carriesHost
}

// comesWithIPv6 reports whether the kernel gives such an address, or a route to it, to every interface that is up.
func comesWithIPv6(ip net.IP) bool {
	return ip.To4() == nil && (ip.IsLinkLocalUnicast() || ip.IsMulticast())
}
