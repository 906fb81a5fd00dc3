package software

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/system/uptime"
)

// clockTick is the unit of the times in /proc, on every architecture.
const clockTick = 10 * time.Millisecond

// IsBooting reports whether the guest that a QEMU has booted has yet to send a frame. A guest whose frames
// pass through no TAP is taken to need fleet.LongestBoot.
func IsBooting(pid int) bool {
	start := findProcess(pid).start
	if start == 0 || uptime.Now()-time.Duration(start)*clockTick > fleet.LongestBoot {
		return false
	}
	host, _ := procfs.NewDefaultFS() // no agent runs without /proc
	devices, _ := host.NetDev()      // QEMU's own view will not do: it may have an empty network namespace
	return !slices.ContainsFunc(slices.Collect(forwarder.TAPsOf(pid)), func(tap string) bool { return devices[tap].RxPackets > 0 })
}
