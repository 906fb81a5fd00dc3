package test

import "testing"

// The VMs write at twice the link's rate for half of the time, in bursts that outlast the
// look that admission takes. At each step, one of the six is almost always in a burst.
func TestVMsWithLongBurstsAreNeverRefused(t *testing.T) {
	const scenario = `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 512MiB, host_link: 500Mbit}
vms:
  - group: batch
    count: 6
    at: [r0]
    memory: 32MiB
    dirty: {rate: 1MB/s, pattern: uniform, working_set: 0.6, burst: {rate: 125MB/s, every: 8s, for: 4s}}
    policy: {max_slowdown: 0}
steps:
  - wait: 26s
  - {move: batch, to: r1h0, deadline: 2m} # just after the agent has restarted
  - {move: batch, to: r0h0, deadline: 2m} # from a host that has only just got them
faults: [{when: {at: 24s}, do: kill, target: r0h0, for: 500ms}]`
	newLab(t, scenario).run()
}
