package test

import "testing"

// A client's requests are excused only while its host is down. It was once never
// connected again, and only a run that went on for long afterwards showed that.
func TestAClientWorksAgainAfterItsHostReboots(t *testing.T) {
	newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: db, at: r0h0, memory: 16MiB}]
traffic: [{to: db, from: r1h0, rate: 200}]
steps: [{wait: 10s}]
faults: [{when: {at: 100ms}, do: wipe, target: r1h0, for: 200ms}]
`).run()
}

// After a power cut of the whole store only a VM's host can vouch for its route,
// so restarted reflectors never have that of a VM that died.
func TestADeadVMDoesNotBlockThePowerOff(t *testing.T) {
	newLab(t, `
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: db, count: 2, at: r0h0, memory: 16MiB}]
steps:
  - {move: db-0, to: r2h0}
  - {move: db-1, to: r1h0}
  - wait: 5s
  - drain: r0 # which moves nothing, but only a rack that is closed can be safe
  - power_off: r0
faults:
  - {when: {vm: db-1, phase: copying}, do: crash, target: r2h0, for: 200ms}
  - {when: {vm: db-1, phase: advertised}, do: crash, target: store, for: 200ms}
  - {when: {vm: db-1, phase: advertised}, do: crash, target: reflectors, for: 200ms}
`).run()
}
