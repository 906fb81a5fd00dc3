package test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/fabricbench"
)

// The benchmark fails by itself if a table misses a move or goes back. Its times
// are not judged here.
func TestEveryTableGetsEveryMove(t *testing.T) {
	t.Parallel()
	for suite, trials := range map[string]string{"faults": "kill,reboot,outage", "pairs": "freeze,stick,burst", "frr": "burst"} {
		t.Run(suite, func(t *testing.T) {
			l := newLab(t, smallFabric) // only for its room and its directory
			out := l.ferry("bench", "fabric", suite, "--trials", trials, "--endpoints", "100", "--routes", "200", "--rate", "50", "--runs", "1", "--json")
			var result fabricbench.Result
			if err := json.Unmarshal([]byte(out), &result); err != nil || len(result.Trials) != strings.Count(trials, ",")+1 {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
}

// Each route costs the reflectors almost half a second here, and its VM could leave in 20ms.
// Reflectors that flood such a link never get the routes out, and the rack cannot be powered off.
func TestRoutesGetThroughAVeryThinLink(t *testing.T) {
	newLab(t, `
name: thin
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, endpoints: 500}
vms: [{group: web, count: 24, at: [r0], memory: 16MiB}]
steps: [{wait: 2s}, {drain: r0, deadline: 3m}, {power_off: r0}]
faults: [{when: {at: 0s}, do: slow, target: reflectors, rate: 2Mbit}]
`).run()
}

// The judge fails the run if two replicas come to share a rack, or are paused at once.
func TestReplicasKeepToTheirOwnRacksAndTurns(t *testing.T) {
	newLab(t, `
name: replicas
fleet: {racks: 5, hosts_per_rack: 2, host_memory: 1GiB}
vms:
  - {group: db, count: 3, at: [r0h0, r0h1, r1h0], memory: 16MiB, policy: {spread: rack}}
  - {group: queue, count: 6, at: [r0], memory: 16MiB, policy: {spread: true}}
steps:
  - {move: db-0, to: r1h1, expect: refused}
  - {prepare: r0}
  - {drain: r0}
`).run()
}
