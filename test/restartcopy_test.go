package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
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

// The disk's 32MiB of data need over four minutes at this cap.
func TestARestartsCopyKeepsToItsCap(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.expect(0, "vm policy db --max-silence 1ms --if-stuck restart")
	bug := knownbug.Expect(t, 889, "^the plan ignores the cap")
	defer bug.End()
	if r := l.try("drain", "r0", "--bandwidth", "1Mbit", "--deadline", "3m", "--dry-run"); r.code == 0 {
		bug.Error("the plan ignores the cap")
	}
}
