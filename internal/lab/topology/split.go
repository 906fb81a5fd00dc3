package topology

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Direction is one way of a rack's uplink.
type Direction struct {
	Rack string
	Out  bool
}

// A Split is one direction of an uplink that is in pieces on several machines.
type Split struct {
	Direction
	Rate  fleet.Rate // of the whole, just now
	Parts []int
}

// Splits lists the uplinks that need an Arbiter, wherever their pieces are.
func (n *Network) Splits() (splits []Split) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, rack := range n.below(n.spine) {
		var parts []int
		for _, host := range n.below(rack) {
			parts = append(parts, host.node.Part)
		}
		slices.Sort(parts)
		if parts = slices.Compact(parts); len(parts) > 1 && rack.planned > 0 {
			splits = append(splits, Split{Direction{rack.name, true}, rack.rate, parts}, Split{Direction{rack.name, false}, rack.rate, parts})
		}
	}
	return splits
}

// Used reads this machine's piece of a split uplink, for its Arbiter.
func (n *Network) Used(d Direction) (Usage, error) {
	usage := Usage{Part: n.plan.Parts.Self}
	err := n.atPiece(d, func(p port) (err error) {
		usage.Sent, err = p.sentByPriority()
		return err
	})
	usage.At = time.Now()
	return usage, err
}

// Hold keeps that piece to the Arbiter's ceilings.
func (n *Network) Hold(d Direction, c Ceilings) error {
	return n.atPiece(d, func(p port) error { return errors.Join(p.setQueue(hot, c.Hot), p.setQueue(bulk, c.Bulk)) })
}

func (n *Network) atPiece(d Direction, f func(port) error) error {
	return n.change(d.Rack, func(rack *box) error {
		if rack.cable == nil {
			return nil
		}
		p := rack.cable.above
		if d.Out {
			p = rack.cable.below
		}
		if err := f(p); err != nil {
			return fmt.Errorf("share the uplink of %s: %w", d.Rack, err)
		}
		return nil
	})
}

func (p port) sentByPriority() (sent [len(priorities)]fleet.Bytes, err error) {
	classes, err := p.ns.netlink.ClassList(p.link, shaper)
	for _, class := range classes {
		for priority := range priorities {
			if attrs := class.Attrs(); attrs.Handle == queue(priority) {
				sent[priority] = fleet.Bytes(attrs.Statistics.Basic.Bytes)
			}
		}
	}
	return sent, err
}
