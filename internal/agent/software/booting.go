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
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false // it has ended
	}
	stat, err := process.Stat()
	if err != nil || uptime.Now()-time.Duration(stat.Starttime)*clockTick > fleet.LongestBoot {
		return false
	}
	devices, _ := process.NetDev() // without which no frame is known to have been sent
	return !slices.ContainsFunc(slices.Collect(forwarder.TAPsOf(pid)), func(tap string) bool { return devices[tap].RxPackets > 0 })
}
