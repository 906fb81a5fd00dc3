package judge

import "time"

// These limits are the promises themselves, as docs/scenarios.md gives them. None
// of them may be tuned.
const (
	// convergenceLimit is the longest from a resume until the last endpoint has the route.
	convergenceLimit = 500 * time.Millisecond

	// lossLimit is what a move must lose less than, of its VM's traffic.
	lossLimit = 50 * time.Millisecond

	// slowdownNoise is allowed on top of a policy's max_slowdown.
	slowdownNoise = 0.05

	// watchedAfterMove is how long after its end a move still answers for silence and loss.
	watchedAfterMove = second

	// recoveryLimit is the longest that an excuse may outlast its fault.
	recoveryLimit = 20 * second
)
