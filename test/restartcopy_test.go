package test

import (
	"crypto/sha256"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 889.
func TestARestartsCopyOutlastsItsDestination(t *testing.T) {
	l := newLab(t, strings.NewReplacer("racks: 2", "racks: 3", "200Mbit", "25Mbit").Replace(fleetWithLocalDisk("qemu"))).up()
	l.expect(0, "vm policy db --max-silence 1ms --if-stuck restart")

	l.ferry("cordon", "r2")
	l.expect(0, "drain r0 --id dimm --detach")
	l.eventually("the restart has begun", func() bool { return strings.Contains(l.ferry("events"), "restart.notice") })
	l.ferry("uncordon", "r2")
	l.awaitLabel("r1h0", "incoming")
	l.ferry("lab", "power", "off", "r1h0")
	l.awaitLabel("r2h0", "incoming")
	l.awaitLabel("r2h0", "live")
	l.expect(0, "attach dimm", "RESTARTED db-0 on r2h0")
}

// Bug 889. The disk's 32MiB of data need over four minutes at 1Mbit.
func TestARestartsCopyKeepsToItsCap(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.expect(0, "vm policy db --max-silence 1ms --if-stuck restart")
	l.expect(3, "drain r0 --bandwidth 1Mbit --deadline 3m --dry-run", "raise --deadline or --bandwidth")

	l.expect(0, "drain r0 --bandwidth 1Mbit --deadline 20m --id dimm --detach")
	l.eventually("the restart has begun", func() bool { return strings.Contains(l.ferry("events"), "restart.notice") })
	l.awaitLabel("r1h0", "incoming")
	time.Sleep(8 * time.Second) // in which the link could carry the disk several times
	l.expect(0, "vm list db-0", "stopped", "r0h0")

	l.expect(0, "cap dimm --bandwidth 0")
	l.awaitLabel("r1h0", "live")
	l.expect(0, "attach dimm", "RESTARTED db-0 on r1h0")
}

// Bug 1210. The stopped VM's copy would take over four minutes.
func TestARestartInterruptsAStoppedVMsCopy(t *testing.T) {
	l := newLab(t, `
name: two-copies
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 1GiB, host_link: 200Mbit}
vms:
  - {group: db, count: 1, at: [r0], memory: 192MiB, hypervisor: qemu, disk: local, disk_size: 64MiB}
  - {group: web, count: 1, at: [r1], memory: 192MiB, hypervisor: qemu, disk: local, disk_size: 64MiB}
`).up()
	l.ferry("vm", "stop", "db-0", "--force")
	flushed := l.writeToDisk("r0h0")
	l.expect(0, "vm policy web --max-silence 1ms --if-stuck restart")
	l.expect(0, "drain r0 --exclude r1 --bandwidth 1Mbit --deadline 20m --id archive --detach")
	l.awaitLabel("r2h0", "incoming")

	l.expect(0, "drain r1 --deadline 2m", "RESTARTED web-0 on r2h0")
	l.expect(0, "vm list db-0", "stopped", "r0h0")

	l.expect(0, "cap archive --bandwidth 0")
	l.expect(0, "attach archive")
	if sha256.Sum256(must.Get(os.ReadFile(l.onDrive("r2h0", "db-0.raw")))) != flushed {
		t.Error("the disk whose copy was interrupted has changed")
	}
}
