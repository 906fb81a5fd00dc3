package test

import (
	"strings"
	"testing"
	"time"
)

// Bug 889.
func TestARestartsCopyKeepsToItsCapAndOutlastsItsDestination(t *testing.T) {
	l := newLab(t, strings.Replace(fleetWithLocalDisk("qemu"), "racks: 2", "racks: 3", 1)).up()
	l.expect(0, "vm policy db --max-silence 1ms --if-stuck restart")
	l.expect(3, "drain r0 --bandwidth 1Mbit --deadline 1m --dry-run", "its restart needs")

	l.ferry("cordon", "r2")
	l.expect(0, "drain r0 --bandwidth 20Mbit --id dimm --detach")
	l.eventually("the restart has begun", func() bool { return strings.Contains(l.ferry("events"), "restart.notice") })
	l.ferry("uncordon", "r2")
	l.awaitLabel("r1h0", "incoming")
	began := time.Now()
	l.ferry("lab", "power", "off", "r1h0")
	l.awaitLabel("r2h0", "incoming")
	l.awaitLabel("r2h0", "live")
	if took := time.Since(began); took < 13*time.Second {
		t.Errorf("the disk's 32MiB of data crossed in %v, under a cap of 20Mbit", took)
	}
	l.expect(0, "attach dimm", "RESTARTED db-0 on r2h0")
}
