package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// PowerOff unplugs a node, or a rack's switch and all its nodes, and lets go of
// their namespaces. Call it before killing what runs there, or the kernel would
// close the dead processes' connections, which a power cut does not.
func (n *Network) PowerOff(name string) error { return n.change(name, n.powerOff) }

// PowerOn brings a node, or a rack and all its nodes, back with the same
// addresses in fresh namespaces. What is on already is left alone. Cuts and
// slowed links outlast a power cut.
func (n *Network) PowerOn(name string) error { return n.change(name, n.powerOn) }

// Slow runs a node's link, or a rack's uplink, at rate. Zero restores it.
func (n *Network) Slow(name string, rate fleet.Rate) error {
	return n.change(name, func(b *box) error {
		old := b.rate
		b.rate = cmp.Or(rate, b.planned)
		if b.cable == nil {
			return nil
		}
		return b.cable.setRate(old, b.rate)
	})
}

func (n *Network) change(name string, f func(*box) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	b, err := n.find(name)
	if err != nil {
		return err
	}
	return f(b)
}

func (n *Network) powerOff(b *box) error {
	err := b.unplug()
	if b.moveLink != nil {
		err = errors.Join(err, n.powerOff(b.moveLink))
	}
	for _, node := range n.below(b) {
		err = errors.Join(err, n.powerOff(node))
	}
	return errors.Join(err, b.stop())
}

func (n *Network) powerOn(b *box) error {
	if err := n.start(b); err != nil {
		return fmt.Errorf("power on %s: %w", b.name, err)
	}
	if b.moveLink != nil {
		return n.powerOn(b.moveLink)
	}
	for _, below := range n.below(b) {
		if err := n.powerOn(below); err != nil {
			return err
		}
	}
	return nil
}

// start powers on b, and the switch above it if that is off too.
func (n *Network) start(b *box) (err error) {
	if b.ns != nil || b.away() {
		return nil
	}
	if b.owner != nil {
		b.ns = b.owner.ns
	} else if b.node != nil {
		b.ns, err = b.node.namespace()
	} else if err = b.startSwitch(n.plan.Switch(b.name)); err == nil {
		err = n.openTrunk(b)
		for id, c := range n.cuts {
			err = errors.Join(err, c.at(b, id, (*netlink.Handle).RuleAdd))
		}
	}
	if err != nil || b.above == nil {
		return err
	}
	if err := n.start(b.above); err != nil {
		return err
	}
	return b.plugIn(n.mtu, n.plan.OneQueue)
}

// A cut is a set of rules at switches. Its id is their priority, which keeps
// them apart from those of a cut that overlaps it.
type cut map[*box][]flow

type flow struct{ from, to netip.Prefix }

// Cut silently drops what the nodes or racks in from send to those in to, until
// heal is called. An empty list stands for everybody. Cutting both ways takes
// two calls.
func (n *Network) Cut(from, to []string) (heal func() error, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c, err := n.planCut(from, to)
	if err != nil {
		return nil, err
	}
	n.lastCut++
	id := n.lastCut
	n.cuts[id] = c
	heal = func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		healed := n.cuts[id] // nil the second time
		delete(n.cuts, id)
		return healed.everywhere(id, (*netlink.Handle).RuleDel)
	}
	return heal, c.everywhere(id, (*netlink.Handle).RuleAdd)
}

// planCut drops packets at the first switch that they meet, or at the last if
// they may come from anybody.
func (n *Network) planCut(from, to []string) (cut, error) {
	senders, errFrom := n.sides(from)
	receivers, errTo := n.sides(to)
	c := cut{}
	for sender, first := range senders {
		for receiver, last := range receivers {
			at := cmp.Or(first, last, n.spine)
			c[at] = append(c[at], flow{sender, receiver})
			n.cutInsideNodes(c, flow{sender, receiver})
		}
	}
	return c, errors.Join(errFrom, errTo)
}

// sides maps the addresses of the named nodes and racks to their switches.
func (n *Network) sides(names []string) (map[netip.Prefix]*box, error) {
	if len(names) == 0 {
		return map[netip.Prefix]*box{everywhere: nil}, nil
	}
	sides := map[netip.Prefix]*box{}
	for _, name := range names {
		if b, prefix := n.findMember(name); b != nil {
			sides[prefix] = b.above
			continue
		}
		b, prefixes, err := n.findAddresses(name)
		if err != nil {
			return nil, err
		}
		for _, prefix := range prefixes {
			sides[prefix] = b
			if b.node != nil {
				sides[prefix] = b.above
			}
		}
	}
	return sides, nil
}

type ruleChange func(*netlink.Handle, *netlink.Rule) error

func (c cut) everywhere(id int, change ruleChange) (err error) {
	for b := range c {
		if b.ns != nil {
			err = errors.Join(err, c.at(b, id, change))
		}
	}
	return err
}

func (c cut) at(b *box, id int, change ruleChange) error {
	for _, f := range c[b] {
		rule := netlink.NewRule()
		rule.Priority, rule.Type = id, unix.FR_ACT_BLACKHOLE
		rule.Src, rule.Dst = ipNet(f.from), ipNet(f.to)
		if err := change(b.ns.netlink, rule); err != nil {
			return fmt.Errorf("change the cut from %s to %s at %s: %w", f.from, f.to, b.name, err)
		}
	}
	return nil
}
