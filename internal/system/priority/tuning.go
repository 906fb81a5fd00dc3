package priority

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Only speed depends on these numbers. journal/bottlenecks.md has the
// measurements that led to each kind of priority; the values are round guesses.
const (
	// Real-time priorities. A keeper must be able to preempt an agent.
	briefRealtimePriority = 1
	realtimePriority      = 2

	// Niceness: the lower it is, the larger a thread's weight.
	leastWeightNice = 19
	ordinaryNice    = 0
	lowLatencyNice  = -10
	maxWeightNice   = -20

	// lowLatencySlice is how long a low-latency thread runs at a time.
	lowLatencySlice = 500 * time.Microsecond

	// slowestYielding is the least rate at which a process that yields gets through its memory
	// in time. An idle core hashes or frees several times as much.
	slowestYielding = 500 * fleet.MBps

	// briefRealtime is how long one call of SetRealtimeBriefly lasts. It is longer
	// than nearly every pause.
	briefRealtime = 20 * time.Millisecond

	// A process may be real-time for realtimePerSecond of each second, and for
	// realtimeBurst at once. That leaves a host with few cores to its VMs for most
	// of the time.
	realtimePerSecond = 300 * time.Millisecond
	realtimeBurst     = 100 * time.Millisecond
)
