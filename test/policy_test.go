package test

import "testing"

// The runbook's cure for a VM that cannot keep its policy is to loosen the policy.
func TestALoosenedPolicyReachesTheAgentThatMovesTheVM(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, host_link: 1Gbit}
vms: [{group: db, at: r0, memory: 16MiB, dirty: {rate: 5MB/s}, policy: {max_silence: 1ms}}]
`).up()
	l.expect(3, "move db-0 --to r1h0", "max_silence")
	l.expect(0, "vm policy db-0 --max-silence 5s")
	l.expect(0, "move db-0 --to r1h0 --deadline 1m")

	// The copy that has just arrived was launched with 5s.
	l.expect(0, "vm policy db-0 --max-silence 1ms")
	l.expect(3, "move db-0 --to r0h0", "max_silence")
}
