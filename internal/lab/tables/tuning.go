package tables

import "time"

const (
	// tick is how often a table is read for a route that it is about to get.
	tick = time.Millisecond

	// sweepTicks is how many ticks pass between readings of every other route. With
	// 120 VMs on 16 hosts, that takes about 3% of a core.
	sweepTicks = 100

	// maxSweptPerTick holds that to about a third of a core, by making the sweep
	// longer: 240 ms for 1,200 VMs on 40 hosts.
	maxSweptPerTick = 200

	// closeWatchTime is how long after a handover began its route is still read at
	// every tick. It is a guess.
	closeWatchTime = 5 * time.Second
)
