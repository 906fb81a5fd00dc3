package ledger

import "time"

// No promise about safety depends on these numbers. Those without a measurement are guesses.

// How long a call waits for one member before it also asks the next.
const (
	hedgeUrgent   = 4 * time.Millisecond // just past a healthy swap; a paused VM waits on one if its hosts cannot talk
	hedgeOrdinary = 50 * time.Millisecond
	hedgeBulk     = time.Second
)

const (
	// callTimeout ends a call whose context would let it go on for longer.
	callTimeout     = 15 * time.Second
	bulkCallTimeout = time.Minute

	// The rest between two tries of one member grows from firstRetry to lastRetry.
	// It stays short, because a paused VM may be waiting for the end of an election.
	firstRetry, lastRetry = 25 * time.Millisecond, 100 * time.Millisecond

	// For a routine call it grows until 4,000 hosts make about 3,000 tries a second.
	firstRoutineRetry, lastRoutineRetry = 50 * time.Millisecond, 2 * time.Second

	// gatherTime is how long a routine read or swap waits for others to share its call.
	gatherTime = 10 * time.Millisecond

	// routineTryTimeout outlasts the second for which a busy member lets a call queue.
	// Each try is allowed that much longer than the last, or a store that is slower
	// still would do nothing but work that its callers have given up.
	routineTryTimeout = 1500 * time.Millisecond
)
