package machine

import (
	"cmp"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// This file is the operator's own network: a bridge on each host, and VXLAN between them that floods and learns.

// makeBridge needs n.mu.
func (n *node) makeBridge() error {
	plan := n.machine.layout
	var hosts []netip.Addr
	isHost := false
	for _, host := range plan.Hosts {
		hosts, isHost = append(hosts, host.Addr), isHost || host.Name == n.Name
	}
	if !isHost || !plan.Scenario.HasBridges() {
		return nil
	}
	return n.ns.Do(func() error {
		bridge := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs()}
		bridge.Name, bridge.Flags = libvirtd.Bridge, net.FlagUp
		if err := netlink.LinkAdd(bridge); err != nil {
			return err
		}
		return libvirtd.Flood(bridge, n.Addr, hosts)
	})
}

// plugIntoBridge leaves the port of any other tenant for the agent to attach. It needs n.mu.
func (n *node) plugIntoBridge(port fleet.Spec) error {
	if port.Tenant != scenario.Bridges {
		return nil
	}
	return n.ns.Do(func() error {
		link, linkErr := netlink.LinkByName(port.Interface)
		bridge, bridgeErr := netlink.LinkByName(libvirtd.Bridge)
		if err := cmp.Or(linkErr, bridgeErr); err != nil {
			return err
		}
		return cmp.Or(netlink.LinkSetMaster(link, bridge), netlink.LinkSetUp(link))
	})
}
