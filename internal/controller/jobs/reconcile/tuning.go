package reconcile

import "time"

// Tuning: no promise depends on these numbers. All are guesses.

// When a task is given up. A drain outlasts all but lostVMTimeout, and tries until its deadline.
const (
	// maxFailures is how many attempts of a move may abort. With the delays below, they
	// span six seconds or more.
	maxFailures = 8

	// After an abort a task waits, for twice as long each time, unless it has another
	// destination to try.
	firstRetryDelay = 50 * time.Millisecond
	maxRetryDelay   = 5 * time.Second

	// blockedTimeout is how long a task waits for a host to come back, or for room. It
	// should be enough for an agent to restart.
	blockedTimeout = 10 * time.Second

	// lostVMTimeout is how long a VM must have been missing from its host. A VM that is
	// booting looks the same as one that is lost.
	lostVMTimeout = 2 * time.Second
)

// How destinations are chosen.
const (
	// Destinations are checked every placementInterval, plus placementRestFactor times as
	// long as the last check took. Admitting a full rack takes 0.5 s (journal/schedule.md).
	placementInterval   = 500 * time.Millisecond
	placementRestFactor = 10

	// reprofileDelay is how long a VM that has become too hot to move is left to calm down.
	reprofileDelay = 500 * time.Millisecond

	// silentHostGrace is how long a plan that cannot do without a silent host keeps its
	// room there. Without it, a drain that fits exactly can end partial (journal/noise-rules.md).
	silentHostGrace = 5 * time.Second

	// A move to a host that has been marked slow is cancelled, unless it has already sent
	// more than this part of its forecast.
	maxSentToLeaveSlowHost = 0.5
)

// A prepared copy is made again elsewhere once its host has not answered for as long as copying it again
// would take, within these bounds, or for neededCopyPatience if a job is waiting for the copy. Left to the
// sources, a dead host made a drain of 0.4 s take 7.6 s (journal/preparation.md).
const (
	minIdleCopyPatience, maxIdleCopyPatience = 5 * time.Second, time.Minute

	neededCopyPatience = time.Second
)
