package libvirt

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bugs 547 and 868. Only a drain can end the requests of the other disk, whose limit is a byte a second.
func TestARoundOfQEMULeavesTheRequestsOfOtherDisksWaiting(t *testing.T) {
	q := startBareQEMU(t)
	q.avoidsDrains = withDevices("<disk><iotune><total_bytes_sec>1</total_bytes_sec></iotune></disk>").suffersFromDrains()
	q.shell("truncate -s 1M image")
	q.open("raw")
	q.beginCopy("image")
	const requests = 10
	for _, line := range append([]string{"drive_add 0 if=none,id=slow,driver=null-co,throttling.bps-total=1"}, slices.Repeat([]string{`qemu-io slow "aio_write -q 0 64k"`}, requests)...) {
		must.Do(t, q.ask(fmt.Sprintf(`{"execute": "human-monitor-command", "arguments": {"command-line": %q}}`, line), new(string)))
	}
	q.request("write -q 0 4k")
	if blocks := q.take(); len(blocks[0]) != 1 {
		t.Errorf("the round lists %v", blocks)
	}
	var disks []struct {
		Stats struct {
			Writes int `json:"wr_operations"`
		}
	}
	must.Do(t, q.ask(`{"execute": "query-blockstats"}`, &disks))
	var version struct{ QEMU struct{ Major int } }
	must.Do(t, q.ask(`{"execute": "query-version"}`, &version))
	var verdict testing.TB = t
	if version.QEMU.Major > 7 {
		bug := knownbug.Expect(t, 547, "requests have ended")
		defer bug.End()
		verdict = bug
	}
	if ended := disks[0].Stats.Writes; ended > 1 {
		verdict.Errorf("%d of %d requests have ended, and the limit allows one", ended, requests)
	}
}
