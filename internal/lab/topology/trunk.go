package topology

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Parts spreads one network over several machines, each of which builds the
// same Plan. A machine makes its own nodes and a piece of each switch that they
// need, and trunks join the pieces of one switch, directly, machine to machine.
//
// So a host's link is shaped as ever, but a rack on several machines has a piece
// of its uplink on each. An Arbiter caps those together.
//
// Faults and readings touch only what is on the machine that is asked.
type Parts struct {
	Addrs []netip.Addr // of the machines, which Node.Part indexes
	Self  int

	// Outside is this machine's own namespace. It is given a UDP socket on
	// TrunkPort, and nothing else.
	Outside *Namespace
}

// TrunkPort is where a machine receives its trunks, which are VXLAN.
const TrunkPort = 7410

// MaxParts is how many machines the trunks' numbering has room for.
const MaxParts = 1 << 12

// mtu is the largest packet that a trunk can carry in one piece, but no less than hosts need.
func (p Parts) mtu() (int, error) {
	const vxlanHeaders = 50
	mtu := underlayMTU
	for part, addr := range p.Addrs {
		if part == p.Self {
			continue
		}
		routes, err := p.Outside.netlink.RouteGet(addr.AsSlice())
		if err != nil {
			return 0, fmt.Errorf("find the way to part %d at %s: %w", part, addr, err)
		}
		link, err := p.Outside.netlink.LinkByIndex(routes[0].LinkIndex)
		if err != nil {
			return 0, fmt.Errorf("find the interface that leads to %s: %w", addr, err)
		}
		mtu = min(mtu, link.Attrs().MTU-vxlanHeaders)
	}
	return max(mtu, fleet.DefaultMTU+fleet.TunnelOverhead), nil
}

// A piece is a switch on one machine. Its trunk's addresses follow from that.
type piece struct{ part, number int }

func (p piece) vni() int { return p.number*MaxParts + p.part }
func (p piece) mac() net.HardwareAddr {
	return net.HardwareAddr{2, 0, 0, 1, byte(p.part >> 8), byte(p.part)}
}
func (p piece) nextHop() net.IP { return net.IPv4(169, 254, 1+byte(p.part>>8), byte(p.part)) }

// openTrunk lets the switch b reach the nodes below it that are on other machines.
func (n *Network) openTrunk(b *box) error {
	away := map[int][]netip.Prefix{}
	for _, other := range n.boxes {
		if other.node != nil && other.away() && (other.above == b || b == n.spine) {
			away[other.node.Part] = append(away[other.node.Part], other.prefixes...)
		}
	}
	if len(away) == 0 {
		return nil
	}
	// Asked for from outside, a tunnel is made inside and has its socket outside.
	const inheritTOS = 1
	parts, here := n.plan.Parts, piece{n.plan.Parts.Self, b.number}
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.MTU, attrs.HardwareAddr, attrs.Namespace = "trunk", n.mtu, here.mac(), netlink.NsFd(b.ns.file.Fd())
	err := parts.Outside.netlink.LinkAdd(&netlink.Vxlan{
		LinkAttrs: attrs, VxlanId: here.vni(), SrcAddr: parts.Addrs[parts.Self].AsSlice(), Port: TrunkPort, TOS: inheritTOS,
	})
	if err != nil {
		return fmt.Errorf("make a trunk: %w (is part %d of another lab running on this machine?)", err, parts.Self)
	}
	if b.trunk, err = b.ns.netlink.LinkByName(attrs.Name); err != nil {
		return err
	}
	err = errors.Join(b.ns.Do(func() error { return alwaysWrap(b.trunk) }), b.ns.bringUp(b.trunk))
	for part, prefixes := range away {
		err = errors.Join(err, b.routeOverTrunk(piece{part, b.number}, parts.Addrs[part], prefixes))
	}
	return err
}

// alwaysWrap lets two parts share a machine, each with an address of its own. The
// kernel's short cut between local tunnels does not work across namespaces, and
// the netlink package has no word for turning it off.
func alwaysWrap(trunk netlink.Link) error {
	request := nl.NewNetlinkRequest(unix.RTM_NEWLINK, unix.NLM_F_ACK)
	link := nl.NewIfInfomsg(unix.AF_UNSPEC)
	link.Index = int32(trunk.Attrs().Index)
	info := nl.NewRtAttr(unix.IFLA_LINKINFO, nil)
	info.AddRtAttr(nl.IFLA_INFO_KIND, nl.NonZeroTerminated(trunk.Type()))
	info.AddRtAttr(nl.IFLA_INFO_DATA, nil).AddRtAttr(unix.IFLA_VXLAN_LOCALBYPASS, nl.Uint8Attr(0))
	request.AddData(link)
	request.AddData(info)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("turn off the trunk's local bypass: %w", err)
	}
	return nil
}

func (b *box) routeOverTrunk(to piece, machine netip.Addr, prefixes []netip.Prefix) error {
	index := b.trunk.Attrs().Index
	err := errors.Join(
		b.ns.netlink.NeighAdd(&netlink.Neigh{LinkIndex: index, State: unix.NUD_PERMANENT, IP: to.nextHop(), HardwareAddr: to.mac()}),
		b.ns.netlink.NeighAdd(&netlink.Neigh{
			LinkIndex: index, State: unix.NUD_PERMANENT, Family: unix.AF_BRIDGE, Flags: unix.NTF_SELF,
			HardwareAddr: to.mac(), IP: machine.AsSlice(), VNI: to.vni(),
		}),
		port{b.ns, b.trunk}.routeVia(to.nextHop(), prefixes),
	)
	if err != nil {
		return fmt.Errorf("route to part %d at %s: %w", to.part, machine, err)
	}
	return nil
}
