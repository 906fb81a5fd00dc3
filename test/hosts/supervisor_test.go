package hosts

import "testing"

// Bug 219, under systemd and KVM, and on NFS.
func TestAKeeperIsReplacedWhileTheAgentsUnitIsStopped(t *testing.T) {
	c := newCluster(t, "r0h0")
	db := c.createGuest("db", "r0h0", debianRaw)
	host := addressOf["r0h0"]
	c.on(host, `if grep ferry-agent.service /proc/$(pgrep -f '^ferry-supervisor')/cgroup; then exit 1; fi`)
	c.on(host, "systemctl stop ferry-agent")
	for range 2 {
		c.on(host, `last=$(pgrep -f '^ferry-keeper'); kill -9 $last; until pgrep -f '^ferry-keeper' | grep -vx $last; do sleep 0.2; done`)
		db.run("date >>/root/note; sync")
	}
	c.on(host, "systemctl start ferry-agent")
	c.awaitState("db", "running")
}
