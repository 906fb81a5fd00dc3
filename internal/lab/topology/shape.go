package topology

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A port has three queues. Each is served only while those before it are empty.
const (
	urgent = iota // all that is not marked: tenants, control, BGP
	hot
	bulk
)

// dscpBits are those of a TOS byte that are a mark.
const dscpBits = 0xfc

// priorities has the TOS byte that selects each queue: AF11 and CS1.
var priorities = [...]uint32{hot: 0x28, bulk: 0x20}

var (
	shaper    = netlink.MakeHandle(1, 0)
	wholeLink = netlink.MakeHandle(1, 1)
)

const firstQueue = 10 // the minor number of the urgent queue's class

func queue(priority int) uint32 { return netlink.MakeHandle(1, uint16(firstQueue+priority)) }

// packetBytes is the most that the kernel passes to a port in one piece.
const packetBytes = 64 * fleet.KiB

// Burst is how far a link may get ahead of its rate. A port is woken by a
// timer, and with less in hand than this it could not make up for a late one.
func Burst(rate fleet.Rate) fleet.Bytes { return credit(rate) + packetBytes }

func credit(rate fleet.Rate) fleet.Bytes { return max(rate.In(burstTime), packetBytes) }

// setRate shapes both directions. The rate was old; zero means unshaped.
func (c *cable) setRate(old, rate fleet.Rate) error {
	if err := errors.Join(c.below.setRate(old, rate, c.oneQueue), c.above.setRate(old, rate, c.oneQueue)); err != nil {
		return fmt.Errorf("shape link to %s: %w (the kernel needs sch_htb and cls_u32)", rate.Bits(), err)
	}
	return nil
}

func (p port) setRate(old, rate fleet.Rate, oneQueue bool) error {
	root := netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: p.link.Attrs().Index, Handle: shaper, Parent: netlink.HANDLE_ROOT})
	root.Defcls = firstQueue
	switch {
	case rate == old:
		return nil
	case rate == 0:
		return p.ns.netlink.QdiscDel(root)
	case old == 0 && oneQueue:
		// Every packet is bulk, which an Arbiter can hold to a share of an uplink.
		root.Defcls = firstQueue + bulk
		return errors.Join(p.ns.netlink.QdiscAdd(root), p.setClasses(rate))
	case old == 0:
		return errors.Join(p.ns.netlink.QdiscAdd(root), p.setClasses(rate), p.classify())
	}
	return p.setClasses(rate)
}

func (p port) setClasses(rate fleet.Rate) error {
	err := p.setClass(wholeLink, shaper, netlink.HtbClassAttrs{Rate: uint64(rate * 8), Buffer: uint32(credit(rate))}, rate)
	for priority := range priorities {
		err = errors.Join(err, p.setQueue(priority, rate))
	}
	return err
}

// setQueue gives a queue next to nothing of its own. It borrows up to its ceiling
// from the whole link, which lends in order of priority.
func (p port) setQueue(priority int, ceiling fleet.Rate) error {
	const nextToNothing = 8000 // bits a second
	return p.setClass(queue(priority), wholeLink, netlink.HtbClassAttrs{Rate: nextToNothing, Buffer: 1, Prio: uint32(priority)}, ceiling)
}

func (p port) setClass(handle, parent uint32, htb netlink.HtbClassAttrs, ceiling fleet.Rate) error {
	htb.Ceil, htb.Cbuffer, htb.Quantum = uint64(ceiling*8), uint32(credit(ceiling)), uint32(packetBytes)
	return p.ns.netlink.ClassReplace(netlink.NewHtbClass(netlink.ClassAttrs{LinkIndex: p.link.Attrs().Index, Handle: handle, Parent: parent}, htb))
}

func (p port) classify() (err error) {
	for _, priority := range []int{hot, bulk} {
		// TOS is the second byte of the IP header's first word.
		key := netlink.TcU32Key{Mask: dscpBits << 16, Val: priorities[priority] << 16}
		err = errors.Join(err, p.ns.netlink.FilterAdd(&netlink.U32{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: p.link.Attrs().Index, Parent: shaper, Priority: 1, Protocol: unix.ETH_P_IP},
			ClassId:     queue(priority),
			Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{key}},
		}))
	}
	return err
}

// sent is what the shaper has let out of p, with the headers of every frame.
// The interface's own counter sees a 64 KiB piece as one frame.
func (p port) sent() (fleet.Bytes, error) {
	qdiscs, err := p.ns.netlink.QdiscList(p.link)
	if err != nil {
		return 0, fmt.Errorf("read the counters of %s: %w", p.link.Attrs().Name, err)
	}
	for _, qdisc := range qdiscs {
		if attrs := qdisc.Attrs(); attrs.Handle == shaper {
			return fleet.Bytes(attrs.Statistics.Basic.Bytes), nil
		}
	}
	return 0, nil
}
