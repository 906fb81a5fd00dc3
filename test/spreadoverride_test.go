package test

import "testing"

// Bug 544. Each host has one VM of the group.
func TestAHostIsEmptiedOntoItsSpreadGroupIfTheOperatorAllowsThat(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 256MiB}
vms: [{group: db, count: 2, at: [r0, r1], memory: 16MiB, policy: {max_silence: 2s, spread: true}}]
steps: [{wait: 1s}]`).up()
	l.expect(3, "drain r0 --dry-run", "spread")
	l.expect(0, "drain r0 --ignore-spread --reason dying --deadline 1m", "1 VM moved")
	l.expect(0, "undrain r0 --return", "db-0 moved")

	l.ferry("vm", "policy", "db", "--spread=false")
	l.expect(0, "drain r0 --deadline 1m", "1 VM moved")
}
