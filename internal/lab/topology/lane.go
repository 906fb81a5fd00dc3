package topology

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
)

// A real switch takes nothing from a VM's cores. A shaper does: the thread that sends a packet runs
// it, and while it is holding pages back, that thread's CPU is given its timer and those pages too.
// At 4 Gb/s that is a fifth more work for each request (journal/bug-68-busy-vm-falls-behind.md).
//
// So a port can have a lane for tenants' packets, beside its shaper. It is the second of two transmit
// queues, and has no rate. Cuts and power cuts stop it as they do the first.

const (
	shapedQueue, laneQueue = 1, 2 // as mq's classes and a packet's queue_mapping count them

	vxlanPort = 4789
)

var bothQueues = netlink.MakeHandle(2, 0)

// openLanes must come before the cable is shaped.
func (c *cable) openLanes() error {
	if err := errors.Join(c.below.openLane(), c.above.openLane()); err != nil {
		return fmt.Errorf("give tenants' packets a lane: %w", err)
	}
	return nil
}

func (p *port) openLane() error {
	p.shaperParent = bothQueues | shapedQueue
	root := &netlink.GenericQdisc{QdiscType: "mq", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: p.link.Attrs().Index, Handle: bothQueues, Parent: netlink.HANDLE_ROOT}}
	return errors.Join(p.ns.netlink.QdiscAdd(root), p.runOnEgress("choose_lane", chooseLane()))
}

func (p port) hasLane() bool { return p.shaperParent != 0 }

// chooseLane is the program. No packet in the lab has IP options.
func chooseLane() asm.Instructions {
	const protocol, udp, destinationPort = 14 + 9, 17, 14 + 20 + 2 // places in a frame
	const queueMapping = 12                                        // and one in struct __sk_buff
	return asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1),
		asm.Mov.Imm(asm.R7, shapedQueue),
		asm.LoadAbs(protocol, asm.Byte),
		asm.JNE.Imm(asm.R0, udp, "chosen"),
		asm.LoadAbs(destinationPort, asm.Half),
		asm.JNE.Imm(asm.R0, vxlanPort, "chosen"),
		asm.Mov.Imm(asm.R7, laneQueue),
		asm.StoreMem(asm.R6, queueMapping, asm.R7, asm.Word).WithSymbol("chosen"),
		asm.Mov.Imm(asm.R0, carryOn),
		asm.Return(),
	}
}
