package topology

import (
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// This file is for nodes with Members: hosts that share one namespace, and fail one by one.

// Silence drops every packet to or from a member, or lets them pass again.
func (n *Network) Silence(member string, silent bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	b, prefix := n.findMember(member)
	if b == nil {
		return fmt.Errorf("no node of the lab has a member called %q", member)
	}
	// This hides the Block's route, so that the address is no longer the node's.
	route := &netlink.Route{Dst: ipNet(prefix), Type: unix.RTN_BLACKHOLE, Table: unix.RT_TABLE_LOCAL}
	if silent {
		return b.ns.netlink.RouteAdd(route)
	}
	return b.ns.netlink.RouteDel(route)
}

// findMember returns a member's node and address. The node is nil if there is no such member.
func (n *Network) findMember(name string) (*box, netip.Prefix) {
	for _, b := range n.boxes {
		if b.hasMembers() && b.node.Members[name].IsValid() {
			return b, netip.PrefixFrom(b.node.Members[name], 32)
		}
	}
	return nil, netip.Prefix{}
}

func (b *box) hasMembers() bool { return b.node != nil && len(b.node.Members) > 0 }

// cutInsideNodes adds to a cut the packets between members of one node, which meet no switch.
func (n *Network) cutInsideNodes(c cut, f flow) {
	for _, b := range n.boxes {
		if b.hasMembers() && f.from.Overlaps(b.node.Block) && f.to.Overlaps(b.node.Block) {
			c[b] = append(c[b], flow{narrower(f.from, b.node.Block), narrower(f.to, b.node.Block)})
		}
	}
}

func narrower(a, b netip.Prefix) netip.Prefix {
	if a.Bits() > b.Bits() {
		return a
	}
	return b
}

// applyCutsLocally puts the rule that finds local addresses behind those of cuts. It is usually first.
func (ns *Namespace) applyCutsLocally() error {
	const beforeMainTable = 32765
	rule := netlink.NewRule()
	rule.Table, rule.Priority = unix.RT_TABLE_LOCAL, beforeMainTable
	if err := ns.netlink.RuleAdd(rule); err != nil {
		return err
	}
	rule.Priority = 0
	return ns.netlink.RuleDel(rule)
}
