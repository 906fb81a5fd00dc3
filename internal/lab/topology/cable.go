package topology

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cores"
)

const (
	// underlayMTU leaves room for VXLAN around a tenant's MTU of up to 8950.
	underlayMTU = 9000

	// nicName is what a node, or a rack's switch, calls its one way out.
	nicName = "eth0"
)

// A cable has two ends, so nobody needs ARP to find the other. Every end has
// the same hardware address and every route the same next hop. That costs one
// entry an end in the kernel's neighbour table, which all namespaces share and
// which holds only 1,024 by default.
var (
	cableMAC = net.HardwareAddr{0x02, 0, 0, 0, 0, 1}
	farEnd   = net.IPv4(169, 254, 0, 1)
)

var everywhere = netip.MustParsePrefix("0.0.0.0/0")

// A port is one end of a cable.
type port struct {
	ns   *Namespace
	link netlink.Link
}

// A cable joins a node or a rack's switch, below, to the switch above it.
type cable struct {
	below, above port
	oneQueue     bool
}

// connect lays an unshaped cable from below's NIC to a new port of above.
func connect(below, above *Namespace, nic, portName string, mtu int, steer bool) (*cable, error) {
	mask := "core/rps_default_mask=0"
	if steer {
		mask = "core/rps_default_mask=" + cpuMask(cores.Of(0))
	}
	if err := errors.Join(below.set(mask), above.set(mask)); err != nil {
		return nil, fmt.Errorf("turn on receive packet steering: %w", err)
	}
	veth := &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: portName, MTU: mtu, HardwareAddr: cableMAC, TxQLen: queuePackets, NumTxQueues: 1, NumRxQueues: 1},
		PeerName:  nic, PeerHardwareAddr: cableMAC, PeerTxQLen: queuePackets, PeerNamespace: netlink.NsFd(below.file.Fd()),
	}
	if err := above.netlink.LinkAdd(veth); err != nil {
		return nil, fmt.Errorf("make a veth pair: %w", err)
	}
	// A host's TAPs and tunnel are not the lab's to tune.
	if err := below.set("core/rps_default_mask=0"); err != nil {
		return nil, err
	}
	var c cable
	var errBelow, errAbove error
	c.below, errBelow = openPort(below, nic)
	c.above, errAbove = openPort(above, portName)
	return &c, errors.Join(errBelow, errAbove)
}

func openPort(ns *Namespace, name string) (port, error) {
	link, err := ns.netlink.LinkByName(name)
	if err != nil {
		return port{}, fmt.Errorf("find port %s: %w", name, err)
	}
	if err := ns.netlink.LinkSetARPOff(link); err != nil {
		return port{}, fmt.Errorf("turn off ARP on %s: %w", name, err)
	}
	return port{ns, link}, ns.bringUp(link)
}

// bringUp starts link without IPv6, whose chatter would count as traffic.
func (ns *Namespace) bringUp(link netlink.Link) error {
	const noAddresses = 1 // IN6_ADDR_GEN_MODE_NONE
	err := ns.netlink.LinkSetIP6AddrGenMode(link, noAddresses)
	if err == nil || errors.Is(err, unix.EAFNOSUPPORT) {
		err = ns.netlink.LinkSetUp(link)
	}
	if err != nil {
		return fmt.Errorf("bring up %s: %w", link.Attrs().Name, err)
	}
	return nil
}

// route sends packets for the prefixes out of p.
func (p port) route(prefixes ...netip.Prefix) error { return p.routeVia(farEnd, prefixes) }

func (p port) routeVia(nextHop net.IP, prefixes []netip.Prefix) error {
	for _, prefix := range prefixes {
		route := &netlink.Route{Dst: ipNet(prefix), LinkIndex: p.link.Attrs().Index, Gw: nextHop, Flags: unix.RTNH_F_ONLINK}
		if err := p.ns.netlink.RouteAdd(route); err != nil {
			return fmt.Errorf("route %s to %s: %w", prefix, p.link.Attrs().Name, err)
		}
	}
	return nil
}

// unplug removes both ends, and their routes with them.
func (c *cable) unplug() error { return c.above.ns.netlink.LinkDel(c.above.link) }

// Plug makes a namespace for a tenant's program at host. Its interface has
// nic's addresses, and is joined to a new one on the host, called name, which
// the caller has the host's agent attach to the tenant. Both go when the
// namespace does.
func Plug(host *Namespace, name string, nic fleet.NIC) (*Namespace, error) {
	guest, err := NewNamespace()
	if err != nil {
		return nil, err
	}
	if err := plug(guest, host, name, nic); err != nil {
		guest.Close()
		return nil, fmt.Errorf("plug %s into its host: %w", name, err)
	}
	return guest, nil
}

// Replug joins a namespace that Plug made to its host again, after the host has
// lost power. The programs in it keep their sockets.
func Replug(guest, host *Namespace, name string, nic fleet.NIC) error {
	if old, err := guest.netlink.LinkByName(nicName); err == nil {
		_ = guest.netlink.LinkDel(old) // unless the host's old namespace has just taken it along
	}
	if err := plug(guest, host, name, nic); err != nil {
		return fmt.Errorf("plug %s back into its host: %w", name, err)
	}
	// Its ARP goes unanswered until the agent has attached it, and would then wait
	// out the usual second.
	return guest.set("ipv4/neigh/" + nicName + "/retrans_time_ms=20")
}

func plug(guest, host *Namespace, name string, nic fleet.NIC) error {
	outside := &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: name, MTU: nic.Network.OrDefault().MTU, NumTxQueues: 1, NumRxQueues: 1},
		PeerName:  nicName, PeerHardwareAddr: nic.MAC[:], PeerNamespace: netlink.NsFd(guest.file.Fd()),
	}
	if err := host.netlink.LinkAdd(outside); err != nil {
		return err
	}
	inside, err := guest.netlink.LinkByName(nicName)
	if err != nil {
		return err
	}
	if err := errors.Join(steerAsClient(nic.MAC), host.bringUp(outside), guest.bringUp(inside)); err != nil {
		return err
	}
	network := nic.Network.OrDefault()
	err = guest.configure(inside, netip.PrefixFrom(nic.IP, network.Subnet.Bits()), network.Gateway)
	if !nic.IP6.IsValid() {
		return err
	}
	return errors.Join(err,
		guest.configure(inside, netip.PrefixFrom(nic.MAC.LinkLocal(), 64), netip.Addr{}),
		guest.configure(inside, netip.PrefixFrom(nic.IP6, network.Subnet6.Bits()), network.Gateway6))
}

// configure gives link an address that can be used at once, and a default route if there is a gateway.
func (ns *Namespace) configure(link netlink.Link, addr netip.Prefix, gateway netip.Addr) error {
	err := ns.netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(addr), Flags: unix.IFA_F_NODAD})
	if err != nil || !gateway.IsValid() || gateway == addr.Addr() {
		return err
	}
	return ns.netlink.RouteReplace(&netlink.Route{LinkIndex: link.Attrs().Index, Gw: gateway.AsSlice()})
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}
