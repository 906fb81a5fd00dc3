package test

import "testing"

// Bugs 2151 and 2152. No VM is on a tenant's network, so no host has its tunnel up.
func TestARolloutTriesThePathsThatItsHostsUse(t *testing.T) {
	l := newLab(t, `fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, host_link: 1Gbit, move_link: 1Gbit, store_members: 1}`).up()
	l.expect(0, "rollout r0 --no-reboot --run true --return-within 1m")

	agent := l.kill("r1h0")
	agent.sh("nft 'add table ip patch; add chain ip patch in { type filter hook input priority 0; }; add rule ip patch in iifname eth0 tcp dport 7402 drop'")
	agent.start()
	l.awaitAudit() // until the new agent has answered, a dry run may go by the old one's last report
	l.eventually("r1h0 answers", func() bool { return l.try("rollout", "r1", "--dry-run").code == 0 })
	l.expect(1, "rollout r1 --no-reboot --run true --return-within 20s", "has failed a trial of its paths", "TCP port 7402")
}
