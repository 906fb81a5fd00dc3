// Package topology builds a lab's physical network out of namespaces: nodes, a
// switch for each rack, a spine, and the links between them.
//
//	       spine ── reflectors, controllers, store, simulated hosts
//	      ╱     ╲   uplinks
//	    r0       r1
//	   ╱  ╲     ╱  ╲   host links
//	r0h0 r0h1 r1h0 r1h1
//
// A link carries no more than its rate in each direction, in three strict
// priorities or in one queue, and counts what it carries. Links can be cut and
// slowed, and nodes and racks powered off. Switches route, as the underlay of a
// real EVPN fabric does; the kernel forwards for them.
//
// Nothing is made in the machine's own namespace or file system, so labs do not
// collide, and all of a lab vanishes with its processes however they end. What
// runs on the nodes, and ending it, is left to the caller.
package topology

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

// SwitchVerb is the hidden verb that a Plan's Switch can run.
const SwitchVerb = "lab-switch"

// A Plan says what to build. Racks and nodes all have different names.
type Plan struct {
	Racks []Rack
	Nodes []Node
	Parts Parts // zero for a network on one machine

	// OneQueue makes every link serve packets in the order in which they came, as a
	// switch that ignores DSCP does.
	OneQueue bool

	// Switch gives the command for a switch's process, which has only to wait
	// until its standard input ends.
	Switch func(name string) *exec.Cmd
}

// A Rack is a switch with a link to the spine.
type Rack struct {
	Name   string
	Uplink fleet.Rate // each way; zero for unshaped
}

// A Node is a machine with one link, and perhaps a second for moves.
type Node struct {
	Name  string
	Rack  string // empty for a node on the spine
	Addr  netip.Addr
	Block netip.Prefix // if valid, the node has all these addresses too
	Link  fleet.Rate   // each way; zero for unshaped
	Part  int          // which of the Parts has it
	Move  fleet.MoveNetwork

	// Members are hosts with addresses in Block, by name. Each can be cut off or silenced alone.
	Members map[string]netip.Addr

	// Here makes the caller's own namespace the node's. The caller must have
	// left the machine's for an empty one.
	Here bool
}

func (n Node) namespace() (*Namespace, error) {
	if n.Here {
		return OpenNamespace(namespace.Current)
	}
	return NewNamespace()
}

func (n Node) prefixes() []netip.Prefix {
	prefixes := []netip.Prefix{netip.PrefixFrom(n.Addr, 32)}
	if n.Block.IsValid() {
		prefixes = append(prefixes, n.Block)
	}
	return prefixes
}

// A Network is a Plan, built. It is safe for concurrent use.
type Network struct {
	plan Plan
	mtu  int

	mu      sync.Mutex
	spine   *box
	boxes   []*box // racks' switches, then nodes
	cuts    map[int]cut
	lastCut int
}

// Build makes the network, with everything powered on.
func Build(plan Plan) (*Network, error) {
	mtu, err := plan.Parts.mtu()
	if err != nil {
		return nil, err
	}
	n := &Network{plan: plan, mtu: mtu, spine: &box{name: "spine", number: 1}, cuts: map[int]cut{}}
	for _, rack := range plan.Racks {
		n.boxes = append(n.boxes, &box{name: rack.Name, above: n.spine, planned: rack.Uplink})
	}
	for _, node := range plan.Nodes {
		b := &box{name: node.Name, node: &node, above: n.spine, planned: node.Link, prefixes: node.prefixes()}
		if node.Part == plan.Parts.Self {
			b.local = b.prefixes
		}
		if node.Rack != "" {
			rack, err := n.find(node.Rack)
			if err != nil {
				return nil, err
			}
			b.above = rack
			rack.prefixes, rack.local = append(rack.prefixes, b.prefixes...), append(rack.local, b.local...)
		}
		n.boxes = append(n.boxes, b)
		if node.Move.Exists() {
			n.boxes = append(n.boxes, b.addMoveLink())
		}
	}
	for i, b := range n.boxes {
		b.number, b.rate = n.spine.number+1+i, b.planned
	}
	if err := n.powerOn(n.spine); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// Close ends the switches and lets go of every namespace.
func (n *Network) Close() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	err := n.spine.stop()
	for _, b := range n.boxes {
		err = errors.Join(err, b.stop())
	}
	return err
}

// Namespace returns a node's namespace, which is good until it is powered off.
func (n *Network) Namespace(node string) (*Namespace, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	b, err := n.find(node)
	if err != nil {
		return nil, err
	}
	if b.ns == nil {
		return nil, fmt.Errorf("%s is powered off, or on another machine", node)
	}
	return b.ns, nil
}

// A Reading is what a node's link, or a rack's uplink, has carried so far.
type Reading struct {
	Link     string      // the node's or the rack's name
	Rate     fleet.Rate  // as planned
	Out, In  fleet.Bytes // as the node or the rack sees it
	From, To time.Time   // the counters were read between these
}

// Read reads the counters of every link that the plan shapes.
func (n *Network) Read() ([]Reading, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var readings []Reading
	for _, b := range n.boxes {
		if b.planned == 0 || b.away() {
			continue
		}
		from := time.Now()
		out, in, err := b.carried()
		if err != nil {
			return nil, err
		}
		readings = append(readings, Reading{b.name, b.planned, out, in, from, time.Now()})
	}
	return readings, nil
}

func (n *Network) find(name string) (*box, error) {
	i := slices.IndexFunc(n.boxes, func(b *box) bool { return b.name == name })
	if i < 0 {
		return nil, fmt.Errorf("the lab has no node or rack called %q", name)
	}
	return n.boxes[i], nil
}

// below lists what is plugged into b.
func (n *Network) below(b *box) []*box {
	return slices.DeleteFunc(slices.Clone(n.boxes), func(other *box) bool { return other.above != b })
}
