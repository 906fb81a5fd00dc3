package topology

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cores"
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
//
// A busy VM is the exception, since no real switch takes time from a VM's core. Its packets
// detour through their NIC's receiving side to another CPU, called their lane, which runs the
// shapers. Pages keep off that lane, and off the VM's core unless they are for the VM's own host.

//go:generate go tool bpf2go -target bpfel -output-stem steer steering steer.c -- -mcpu=v3 -Wall -Werror -I/usr/include/x86_64-linux-gnu
//go:generate sh -c "sha256sum steer.c steer_bpfel.go steer_bpfel.o >steer.sha256"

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

// steering is shared by all of this process's nodes, as its CPUs are.
var steering = sync.OnceValues(func() (*steeringObjects, error) {
	spec, err := loadSteering()
	if err != nil {
		return nil, err
	}
	cpus := cores.Of(0)
	var places [1024]uint16 // MAX_CPUS, and all that a unix.CPUSet holds
	for place, cpu := range cpus {
		places[cpu] = uint16(place)
	}
	objects := new(steeringObjects)
	err = errors.Join(
		spec.Variables["cpus"].Set(uint32(max(len(cpus), 1))),
		spec.Variables["place_of_cpu"].Set(places),
		spec.Variables["window_ns"].Set(uint64(busyWindow)),
		spec.Variables["busy_packets"].Set(uint32(busyPackets)),
		spec.Variables["claim_ns"].Set(uint64(coreClaim)),
		spec.LoadAndAssign(objects, nil),
	)
	if err != nil {
		return nil, fmt.Errorf("load the programs that steer packets: %w", err)
	}
	return objects, nil
})

// steer chooses a CPU for each packet that leaves a node by p.
func (p port) steer(shaped bool) error {
	programs, err := steering()
	if err != nil {
		return err
	}
	index := p.link.Attrs().Index
	attach := func(hook uint32, priority uint16, program *ebpf.Program) error {
		return p.ns.netlink.FilterAdd(&netlink.BpfFilter{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: hook, Priority: priority, Protocol: unix.ETH_P_IP},
			Fd:          program.FD(), DirectAction: true,
		})
	}
	const first, last = 1, 0 // given zero, the kernel leaves room for other filters in front
	err = p.ns.netlink.QdiscReplace(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}})
	if err == nil && shaped {
		err = errors.Join(attach(netlink.HANDLE_MIN_INGRESS, last, programs.EndDetour), attach(netlink.HANDLE_MIN_EGRESS, first, programs.LeaveShaped))
	} else if err == nil {
		err = attach(netlink.HANDLE_MIN_EGRESS, first, programs.LeaveUnshaped)
	}
	if err != nil {
		return fmt.Errorf("steer the packets of %s: %w", p.link.Attrs().Name, err)
	}
	return nil
}

// steerAsClient has a client carry its own packets through the switches, however many it sends.
func steerAsClient(mac fleet.MAC) error {
	programs, err := steering()
	if err != nil {
		return err
	}
	return programs.Senders.Put(mac[:], steeringSender{IsClient: 1})
}
