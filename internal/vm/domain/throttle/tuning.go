package throttle

import "time"

// See journal/relay.md. All are guesses.
const (
	// Lease is how long one order holds.
	Lease = 250 * time.Millisecond

	stallLength = time.Millisecond

	// longestStall is within the default max_silence.
	longestStall = 25 * time.Millisecond

	// maxShare leaves a guest some time, whatever its policy says.
	maxShare = 0.99
)
