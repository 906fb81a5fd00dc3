package delays

import "time"

// lookInterval is a guess. A look reads two small files for each thread.
const lookInterval = 50 * time.Millisecond

// WatchCores sleeps for napLength at a time. It ignores a wait below shortestStall, which is what a
// busy neighbour's time slice can cost. Both are guesses.
const (
	napLength     = 5 * time.Millisecond
	shortestStall = 5 * time.Millisecond
)
