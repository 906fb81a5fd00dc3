package cores

import "time"

// These are guesses. journal/busy-vms.md has what they gave.
const (
	// A guest's thread has its core reserved if it uses at least busyShare of the core.
	busyShare = 1.0 / 3

	// A thread is pinned if it may use at most mostPinnedCores, which is a core's two hardware
	// threads. A change to a quiet guest's pinning is seen within pinningLifetime.
	mostPinnedCores = 2
	pinningLifetime = 5 * time.Second

	// leastCores is how many cores the agent keeps, whatever its guests use. On a host with no more
	// cores than that, the agent shares them all with the guests.
	leastCores = 2
)
