package test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The lab's networks of store members and of controllers.
const storeNet, controllerNet = "10.0.1.0/24", "10.0.3.0/24"

// revokeInMidCopy starts a slow move, cuts its source off from the networks, and revokes its destination.
func revokeInMidCopy(t *testing.T, memory string, cutOffFrom ...string) *lab {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, host_link: 10Mbit}
vms: [{group: db, count: 1, at: r0h0, memory: `+memory+`, tenant: acme, policy: {max_silence: 20s}}]`).up()
	source := l.netOf(filepath.Join(l.dir, "nodes", "r0h0", "certs"))
	store, _ := l.openLedger()
	l.ferry("move", "db-0", "--to", "r1h0", "--detach")
	l.awaitLog("r0h0", "copying")
	for _, network := range cutOffFrom {
		l.shIn(source, "echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter; ip route add blackhole "+network) // which cuts both ways
	}
	must.Do(t, store.Revoke(t.Context(), pki.Peer{Role: pki.Host, Name: "r1h0"})) // `ferry revoke` does not work on a lab
	return l
}

// The copy would take two minutes, so the revocation comes long before the pause.
func TestRevokingADestinationAbortsItsMove(t *testing.T) {
	t.Parallel()
	for story, cuts := range map[string][]string{"the source hears it from the store": nil, "or through a relay": {storeNet}} {
		t.Run(story, func(t *testing.T) {
			l := revokeInMidCopy(t, "128MiB", cuts...)
			l.until("the source has given the move up", func() bool { return strings.Contains(l.try("explain", "db-0").stdout, "has been revoked") })
			l.until("db-0 runs where it did", func() bool {
				vm := l.vm("db-0")
				return vm.Host == "r0h0" && vm.State == "running" && l.answers(vm.IP, "r0h0")
			})
			if cuts != nil && l.countInLogs("r0h0", "uses a relay") == 0 {
				t.Error("the source was not cut off from the store")
			}
		})
	}
}

// The source finishes its copy while it is cut off. It hears of the revocation once the cut is mended.
func TestASourceThatIsCutOffHandsNoVMToARevokedHost(t *testing.T) {
	l := revokeInMidCopy(t, "16MiB", storeNet, controllerNet)
	resumed := func() bool { return l.countInLogs("r1h0", `"phase":"resumed"`) > 0 }
	l.until("the source has sent all", func() bool { return l.countInLogs("r0h0", `"phase":"converging"`) > 0 })
	time.Sleep(8 * time.Second) // a source with no controller takes its turn after 5 s
	l.shIn(l.netOf(filepath.Join(l.dir, "nodes", "r0h0", "certs")), "ip route del blackhole "+storeNet+"; ip route del blackhole "+controllerNet)
	l.until("the move has come to an end", func() bool { return resumed() || l.countInLogs("r0h0", "move ended") > 0 })
	if resumed() {
		t.Error("db-0 runs on the revoked host")
	}
}
