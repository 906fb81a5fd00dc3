package test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A mishap is one row of the fault matrix: what is done, and to whom.
type mishap struct {
	do     scenario.FaultKind
	target scenario.Target
	from   scenario.Target
	oneWay bool
}

func mishaps() (all []mishap) {
	for _, target := range []scenario.Target{
		scenario.Source, scenario.Destination, scenario.StoreLeader, scenario.Store,
		scenario.Controller, scenario.Controllers, scenario.Reflectors,
	} {
		for _, do := range []scenario.FaultKind{scenario.Kill, scenario.Crash, scenario.Wipe, scenario.Rewind, scenario.Freeze, scenario.Cut} {
			all = append(all, mishap{do: do, target: target})
		}
		all = append(all, mishap{do: scenario.Cut, target: target, oneWay: true})
	}
	return append(all,
		// Only hosts have anything to freeze besides their service.
		mishap{do: scenario.FreezeAll, target: scenario.Source},
		mishap{do: scenario.FreezeAll, target: scenario.Destination},

		mishap{scenario.Cut, scenario.Source, scenario.Destination, false},
		mishap{scenario.Cut, scenario.Source, scenario.Destination, true},
		mishap{scenario.Cut, scenario.Destination, scenario.Source, true},
		mishap{scenario.Cut, scenario.Source, scenario.Store, false},
		mishap{scenario.Cut, scenario.Destination, scenario.Store, false},
		mishap{scenario.Cut, scenario.Store, scenario.Destination, true},
		mishap{scenario.Cut, scenario.Destination, scenario.Reflectors, false},
		mishap{scenario.Cut, scenario.Controller, scenario.Source, false},
	)
}

func (m mishap) fault() scenario.Fault {
	return scenario.Fault{Do: m.do, Target: m.target, From: m.from, OneWay: m.oneWay}
}

// mayLose reports whether the VM's owner loses power, so that the VM may die.
// Once it has resumed the move may have settled, and the source's copy be gone.
func (m mishap) mayLose(phase trace.Phase) bool {
	after := func(p trace.Phase) bool {
		return slices.Index(scenario.Phases, phase) >= slices.Index(scenario.Phases, p)
	}
	return m.do.CutsPower() &&
		(m.target == scenario.Source && !after(trace.Committed) || m.target == scenario.Destination && after(trace.Resumed))
}

// story has the mishap strike one move at each phase. After each, the VM must
// move on to a refuge if it has a right to live, which it can only if nothing of
// the first move is left in its way.
func (m mishap) story(vm, host string) string {
	const destination, refuge, clients = "r0h0", "r1h0", "r2h0"
	racks := 4
	var vms, traffic, steps, faults strings.Builder
	for i, phase := range scenario.Phases {
		if i > 0 && m.do.CutsPower() && m.target == scenario.Source {
			racks++ // the last source took its VMs with it
		}
		fmt.Fprintf(&vms, "  - {group: %s, at: r%d, %s}\n", phase, racks-1, vm)
		fmt.Fprintf(&traffic, "  - {to: %s, from: %s, rate: 100}\n", phase, clients)

		fmt.Fprintf(&steps, "  - {move: %s, to: %s, deadline: 30s, expect: any}\n  - wait: 3s\n", phase, destination)
		// Any later, and the VM may have confirmed writes that recovering would undo.
		if m.do.CutsPower() && m.target == scenario.Destination && phase == trace.Committed {
			fmt.Fprintf(&steps, "  - {recover: %s, expect: any}\n", phase)
		}
		expect := scenario.Committed
		if m.mayLose(phase) {
			expect = scenario.Any
		}
		fmt.Fprintf(&steps, "  - {move: %s, to: %s, deadline: 30s, expect: %s}\n", phase, refuge, expect)

		fmt.Fprintf(&faults, "  - {when: {vm: %s, phase: %[1]s}, do: %s, target: %s, for: 1500ms", phase, m.do, m.target)
		if m.do == scenario.Cut {
			fmt.Fprintf(&faults, ", one_way: %v, from: %s", m.oneWay, cmp.Or(m.from, "null"))
		}
		faults.WriteString("}\n")
	}
	return fmt.Sprintf("fleet: {racks: %d, hosts_per_rack: 1, %s}\nvms:\n%straffic:\n%ssteps:\n%sfaults:\n%s",
		racks, host, &vms, &traffic, &steps, &faults)
}

// TestFaultMatrix lands every fault on every target at every phase.
func TestFaultMatrix(t *testing.T) {
	t.Parallel()
	const vm, host = "memory: 16MiB, dirty: {rate: 5MB/s}", "host_memory: 256MiB, host_link: 2Gbit"
	for _, m := range mishaps() {
		t.Run(m.fault().String(), func(t *testing.T) { newLab(t, m.story(vm, host)).run() })
	}
}
