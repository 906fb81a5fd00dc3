package topology

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A box is a node or a switch, with its link to the switch above it.
type box struct {
	name     string
	number   int            // from 1, and the same on every machine
	node     *Node          // nil for a switch
	above    *box           // nil for the spine
	prefixes []netip.Prefix // its addresses, or those of the nodes in its rack
	local    []netip.Prefix // those of them that are on this machine

	// A node's link for moves is a box of its own, in its owner's namespace. See movelink.go.
	moveLink, owner *box

	planned, rate fleet.Rate  // of its link; they differ while it is slowed
	out, in       fleet.Bytes // carried before it was last powered off

	// These are nil while it is off.
	ns      *Namespace
	cable   *cable
	trunk   netlink.Link // to a switch's pieces on other machines
	process *exec.Cmd    // a switch's
	power   io.Closer    // that process's standard input
}

// away reports whether b is only on other machines.
func (b *box) away() bool { return b.above != nil && len(b.local) == 0 }

// startSwitch makes b a router, owned by a process of its own.
func (b *box) startSwitch(process *exec.Cmd) (err error) {
	if b.ns, err = NewNamespace(); err != nil {
		return err
	}
	// A one-way cut must not fail the check of the way back.
	err = b.ns.set("ipv4/conf/all/rp_filter=0", "ipv4/conf/default/rp_filter=0", "ipv4/ip_forward=1")
	if err != nil {
		return err
	}
	// Packets for what is powered off vanish, and no ICMP error gives it away.
	const lastResort = 100
	for _, prefix := range append([]netip.Prefix{everywhere}, b.prefixes...) {
		if err := b.ns.netlink.RouteAdd(&netlink.Route{Dst: ipNet(prefix), Type: unix.RTN_BLACKHOLE, Priority: lastResort}); err != nil {
			return fmt.Errorf("add a route to nowhere for %s: %w", prefix, err)
		}
	}
	power, err := process.StdinPipe()
	if err != nil {
		return err
	}
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the lab, which then stops it
	if err := b.ns.Start(process); err != nil {
		return err
	}
	b.process, b.power = process, power
	return nil
}

// plugIn joins b to the switch above it.
func (b *box) plugIn(mtu int, oneQueue bool) error {
	// A cable without a rate has no queue. To steer its packets would only cost an
	// interrupt for each, which was a third of a reflector's time.
	steer := b.planned > 0
	nic, reaches := nicName, everywhere
	if b.owner != nil {
		nic, reaches = moveNICName, moveNetwork
	}
	c, err := connect(b.ns, b.above.ns, nic, fmt.Sprint("port", b.number), mtu, steer)
	if err != nil {
		return err
	}
	b.cable, c.oneQueue = c, oneQueue
	if b.node != nil {
		if err := errors.Join(c.below.assign(*b.node), c.below.steer(steer)); err != nil {
			return err
		}
	}
	return errors.Join(c.setRate(0, b.rate), c.below.route(reaches), c.above.route(b.local...))
}

// assign gives p the node's addresses. A block of thousands is a single route.
func (p port) assign(node Node) error {
	err := p.ns.netlink.AddrAdd(p.link, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(node.Addr, 32))})
	if err == nil && node.Block.IsValid() {
		err = p.ns.netlink.RouteAdd(&netlink.Route{
			Dst: ipNet(node.Block), LinkIndex: loopback.Index, Type: unix.RTN_LOCAL, Table: unix.RT_TABLE_LOCAL, Scope: unix.RT_SCOPE_HOST,
		})
	}
	if err == nil && len(node.Members) > 0 {
		err = p.ns.applyCutsLocally()
	}
	if err != nil {
		return fmt.Errorf("assign %v: %w", node.prefixes(), err)
	}
	return nil
}

// unplug takes b's link away and remembers what it carried.
func (b *box) unplug() error {
	if b.cable == nil {
		return nil
	}
	out, in, err := b.carried()
	if err == nil {
		b.out, b.in = out, in
	}
	err = errors.Join(err, b.cable.unplug())
	b.cable = nil
	return err
}

// stop ends a switch's process and lets go of b's namespace.
func (b *box) stop() (err error) {
	if b.process != nil {
		b.power.Close()
		_ = b.process.Wait() // how it ended no longer matters
	}
	if b.trunk != nil {
		err = b.ns.netlink.LinkDel(b.trunk) // now, for its number may be wanted again at once
	}
	if b.ns != nil && b.owner == nil {
		err = errors.Join(err, b.ns.Close())
	}
	b.ns, b.cable, b.trunk, b.process, b.power = nil, nil, nil, nil, nil
	return err
}

func (b *box) carried() (out, in fleet.Bytes, err error) {
	if b.cable == nil {
		return b.out, b.in, nil
	}
	out, errOut := b.cable.below.sent()
	in, errIn := b.cable.above.sent()
	return b.out + out, b.in + in, errors.Join(errOut, errIn)
}
