package topology

import (
	"fmt"
	"math"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Whichever CPU runs a port's queue would also deliver its packets, which
// reorders flows and makes a tenant's one write carry everybody's bulk. So a
// shaped cable uses receive packet steering, which picks a CPU by a packet's hash.
//
// Steering by flow would wake another CPU for every small packet, and that costs
// more than all four hops do. A packet keeps its hash from hop to hop, so a node
// stamps each with the one that picks the CPU which sent it. Only pages are
// steered by flow: they wait in queues, and are sent from whichever CPU hears an
// acknowledgement.

// usableCPUs lists those that the lab may use, or none if there are too many to list.
func usableCPUs() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// cpuMask writes CPUs as the kernel reads them: words of 32 bits in hexadecimal,
// the highest first.
func cpuMask(cpus []int) string {
	words := make([]uint32, 1)
	for _, cpu := range cpus {
		for cpu/32 >= len(words) {
			words = append(words, 0)
		}
		words[cpu/32] |= 1 << (cpu % 32)
	}
	var text []string
	for i := range words {
		text = append(text, fmt.Sprintf("%x", words[len(words)-1-i]))
	}
	return strings.Join(text, ",")
}

// followSenders stamps the packets that leave by p.
func (p port) followSenders(cpus []int) error {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "follow_sender", Type: ebpf.SchedCLS, Instructions: stamp(cpus)})
	if err != nil {
		return fmt.Errorf("load the program that steers packets: %w", err)
	}
	defer program.Close()
	index := p.link.Attrs().Index
	err = p.ns.netlink.QdiscReplace(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}})
	if err == nil {
		err = p.ns.netlink.FilterAdd(&netlink.BpfFilter{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_EGRESS, Priority: 1, Protocol: unix.ETH_P_IP},
			Fd:          program.FD(), DirectAction: true,
		})
	}
	if err != nil {
		return fmt.Errorf("steer the packets of %s: %w", p.link.Attrs().Name, err)
	}
	return nil
}

// stamp is the program. The kernel cuts the range of hashes into equal parts, one
// for each CPU of the mask.
func stamp(cpus []int) asm.Instructions {
	const tos, carryOn = 14 + 1, -1 // its place in a frame; TC_ACT_UNSPEC
	program := asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1),
		asm.LoadAbs(tos, asm.Byte),
		asm.And.Imm(asm.R0, dscpBits),
		asm.JNE.Imm(asm.R0, 0, "done"),
		asm.FnGetSmpProcessorId.Call(),
	}
	part := math.MaxUint32 / uint32(max(len(cpus), 1))
	for i, cpu := range cpus {
		program = append(program, asm.Mov.Imm32(asm.R2, int32(part*uint32(i)+part/2)), asm.JEq.Imm(asm.R0, int32(cpu), "stamp"))
	}
	return append(program,
		asm.Mov.Imm32(asm.R2, 1), // a CPU outside the mask
		asm.Mov.Reg(asm.R1, asm.R6).WithSymbol("stamp"),
		asm.FnSetHash.Call(),
		asm.Mov.Imm(asm.R0, carryOn).WithSymbol("done"),
		asm.Return(),
	)
}
