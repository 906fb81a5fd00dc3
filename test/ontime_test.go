package test

import "testing"

// The policy is the default one. One pause has to be ended by its keeper's watchdog, one loses its
// destination, and the routes lose a reflector.
func TestSilencesRoutesAndDeadlinesAreOnTime(t *testing.T) {
	newLab(t, `
name: on-time
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 1GiB, endpoints: 100}
vms:
  - {group: web, count: 6, at: [r0], memory: 16MiB}
traffic: [{to: web, from: r1, rate: 200}]
steps:
  - {drain: r0, deadline: 60s}
  - power_off: r0
faults:
  - {when: {vm: web-0, phase: paused}, do: freeze, target: source, for: 1s}
  - {when: {vm: web-1, phase: paused}, do: kill, target: destination, for: 200ms}
  - {when: {at: 0s}, do: kill, target: reflector, for: 2s}
`).runOnTime()
}
