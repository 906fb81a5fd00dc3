package topology

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
)

// A host's link for moves leads to its rack's switch, as its main link does, and shares that
// rack's uplink. It is shaped, counted, slowed and cut under a name of its own.

const (
	moveNICName    = "eth1"
	mainLinkSuffix = "-main"
)

var moveNetwork = netip.MustParsePrefix("172.16.0.0/16")

// MoveNetworkOf gives a rack's host an address for moves.
func MoveNetworkOf(rack, host int, link fleet.Rate) fleet.MoveNetwork {
	addr := moveNetwork.Addr().As4()
	addr[2], addr[3] = byte(rack), byte(host+1)
	return fleet.MoveNetwork{Addr: netip.AddrFrom4(addr), Link: link}
}

// MoveLinkOf names a node's link for moves.
func MoveLinkOf(node string) string { return node + record.MoveLinkSuffix }

// MainLinkOf names a node's other link alone, for Cut. The node's own name stands for both.
func MainLinkOf(node string) string { return node + mainLinkSuffix }

// addMoveLink returns the box of the node's link for moves.
func (b *box) addMoveLink() *box {
	nic := &Node{Addr: b.node.Move.Addr}
	link := &box{name: MoveLinkOf(b.name), node: nic, owner: b, above: b.above, planned: b.node.Move.Link, prefixes: nic.prefixes()}
	if !b.away() {
		link.local = link.prefixes
	}
	b.moveLink = link
	b.above.prefixes, b.above.local = append(b.above.prefixes, link.prefixes...), append(b.above.local, link.local...)
	return link
}

// findAddresses returns a box, and those of its addresses that the name stands for.
func (n *Network) findAddresses(name string) (*box, []netip.Prefix, error) {
	name, onlyMain := strings.CutSuffix(name, mainLinkSuffix)
	b, err := n.find(name)
	switch {
	case err != nil:
		return nil, nil, err
	case b.moveLink == nil || onlyMain:
		return b, b.prefixes, nil
	}
	return b, slices.Concat(b.prefixes, b.moveLink.prefixes), nil
}
