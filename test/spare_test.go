package test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Each fault strikes when nearly all of the VM has been sent. There are other hosts to go to,
// so the controller must choose the one that has kept the memory.
func TestAMoveThatIsTriedAgainIsNotCopiedAgain(t *testing.T) {
	t.Parallel()
	const memory = 192 * fleet.MiB
	for name, story := range map[string]struct{ guest, fault string }{
		"the link is cut":                  {fault: "do: cut, target: source, from: destination, for: 2s"},
		"the source's agent restarts":      {fault: "do: kill, target: source, for: 200ms"},
		"the destination's agent restarts": {fault: "do: kill, target: destination, for: 200ms"},
		"the link of a real guest is cut":  {"hypervisor: qemu, disk: true, fill: {zero: 0.5},", "do: cut, target: source, from: destination, for: 2s"},
	} {
		t.Run(name, func(t *testing.T) {
			maxSilence := "5s"
			if story.guest != "" { // on a slow machine its history shows only its boot, whose pause would take 2.6s on this link
				maxSilence = "30s"
			}
			report := newLab(t, fmt.Sprintf(`
fleet: {racks: 2, hosts_per_rack: 3, host_memory: 1GiB, host_link: 150Mbit}
vms: [{group: db, count: 1, at: r0, memory: %v, %s dirty: {rate: 1MB/s, working_set: 0.02}, policy: {max_silence: %s}}]
traffic: [{to: db, from: r1, rate: 200}]
steps: [{drain: r0, deadline: 120s}]
faults: [{when: {vm: any, phase: paused}, %s}]`, memory, story.guest, maxSilence, story.fault)).run()

			// On a slow machine the destination may be back too late, and the VM then goes elsewhere.
			if moves := report.Moves; len(moves) > 1 && moves[1].To == moves[0].To && fleet.Bytes(moves[1].Sent) > memory/4 {
				t.Errorf("the second attempt sent %v: %+v", fleet.Bytes(moves[1].Sent), moves)
			}
			t.Logf("%+v", report.Moves)
		})
	}
}
