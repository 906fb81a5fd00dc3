package layout

import "github.com/tallowmere/ferry/internal/fleet"

// What one machine is given when there are others to share the work.
const (
	// vmsPerProbeHost comes to 13,000 probes a second, and 1,000 more for each move.
	vmsPerProbeHost = 128

	// simHostsPerMachine comes to 2 GiB of tables, at 120,000 routes.
	simHostsPerMachine = 512
)

// mostComparedMemory bounds the VMs of a run whose memories the lab compares. That takes
// about half a second of a core for each GiB that is moved.
const mostComparedMemory = 512 * fleet.MiB

// mostWatchedRoutes bounds the modelled hosts whose tables are recorded, times the VMs. The judge
// needs about 250 bytes for each.
const mostWatchedRoutes = 2_000_000
