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
