package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// lateFaults each outlast the pause of a VM whose max_silence is 500 ms, and end before
// the hosts take each other for dead. A cut must end before TCP's second retransmission,
// at 600 ms, since the third may come too late for that.
var lateFaults = []string{
	"phase: paused}, do: freeze, target: destination",
	"phase: transferred}, do: freeze, target: destination",
	"phase: paused}, do: freeze, target: source",
	"phase: transferred}, do: freeze, target: source",
	"phase: transferred}, do: cut, target: destination, from: source",
	"phase: transferred}, do: cut, target: source, from: destination, one_way: true",
}

// TestALateHandoverIsNotCopiedAgain strikes each VM's first pause with one of lateFaults.
func TestALateHandoverIsNotCopiedAgain(t *testing.T) {
	t.Parallel()
	for kind, guest := range map[string]struct {
		memory fleet.Bytes
		spec   string
	}{
		"stand-ins": {64 * fleet.MiB, "dirty: {rate: 1MB/s, working_set: 0.05}"},
		"QEMU":      {192 * fleet.MiB, "hypervisor: qemu, disk: true, fill: {zero: 0.5}, dirty: {rate: 1MB/s, working_set: 0.05}"},
	} {
		t.Run(kind, func(t *testing.T) {
			var steps, faults strings.Builder
			for i, fault := range lateFaults {
				fmt.Fprintf(&steps, "  - {move: db-%d, to: r1h0, deadline: 60s}\n", i)
				fmt.Fprintf(&faults, "  - {when: {vm: db-%d, %s, for: 350ms}\n", i, fault)
			}
			report := newLab(t, fmt.Sprintf(`
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 2GiB, host_link: 2Gbit}
vms: [{group: db, count: %d, at: r0, memory: %v, %s, policy: {max_silence: 500ms}}]
traffic: [{to: db, from: r2h0, rate: 600}]
steps:
%sfaults:
%s`, len(lateFaults), guest.memory, guest.spec, &steps, &faults)).run()

			if len(report.Moves) != len(lateFaults) {
				t.Errorf("%d VMs took %d attempts: %+v", len(lateFaults), len(report.Moves), report.Moves)
			}
			for _, move := range report.Moves {
				if move.Pauses < 2 || float64(move.Sent) > 1.25*float64(guest.memory) {
					t.Errorf("%s was paused %d times, and %v of its %v were sent", move.VM, move.Pauses, fleet.Bytes(move.Sent), guest.memory)
				}
			}
		})
	}
}
