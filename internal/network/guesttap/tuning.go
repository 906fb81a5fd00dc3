package guesttap

import "time"

const (
	// queueFrames is the length of each queue of the guest's TAP, about as on any host. With
	// offloads a frame can take 64 KiB of the host's memory, so a longer backlog waits in the
	// port, cut to the size of the wire.
	queueFrames = 1024

	// drainPollInterval is how soon Drain looks again. An idle reader wakes in about that time.
	drainPollInterval = 20 * time.Microsecond

	// deafTime is how long a guest may leave all its frames waiting before Drain gives up on it.
	// No more than longestLook of it counts between two looks. Both are guesses.
	deafTime    = 3 * time.Second
	longestLook = 500 * time.Millisecond

	// replayBurst is how many frames are replayed before Hold can have its turn.
	replayBurst = 32

	// refusedRetryInterval is how soon a full TAP is tried again. It holds a millisecond's
	// frames at a million a second.
	refusedRetryInterval = 500 * time.Microsecond

	// If the guest has kept up with longestStreak replayed frames and more still wait,
	// then the replay is the bottleneck, and new frames may overtake.
	longestStreak = 16384

	// A guest's answers have been timed once it has given promptAnswersNeeded, each within promptAnswer.
	promptAnswer        = 5 * time.Millisecond
	promptAnswersNeeded = 16
)
