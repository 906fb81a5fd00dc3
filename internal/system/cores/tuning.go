package cores

import "time"

// These are guesses. journal/busy-vms.md has what they gave.
const (
	// busyShare is how much of a core a guest's thread must use to be left that core.
	busyShare = 1.0 / 3

	// A thread is pinned if it may use at most mostPinnedCores, which is a core's two hardware
	// threads. A change to a quiet guest's pinning is seen within pinningLifetime.
	mostPinnedCores = 2
	pinningLifetime = 5 * time.Second

	// leastCores is how many the agent keeps, whatever its guests use. On a host with no more, it shares them all.
	leastCores = 2
)
