package client

import "time"

// Tuning: only how soon a client finds a new leader depends on these.
const (
	// leaderPollInterval is how often each controller is asked whether it leads. An
	// election takes a second or more, so this adds little to one.
	leaderPollInterval = 100 * time.Millisecond

	// leaderPollTimeout bounds one such question, and one dial, so that a dead
	// connection is given up. It is a guess.
	leaderPollTimeout = 2 * time.Second

	// longestLeaderPoll is what that grows to while a controller does not answer, since it may only be slow.
	longestLeaderPoll = 6 * time.Second

	// hostsReportTimeout is how long hosts get to report their VMs to a restored
	// store, before a job that the store has lost is given up. It is a guess.
	hostsReportTimeout = 30 * time.Second

	// An Attendant reads its rollout every rolloutPollInterval, and gives each round of calls
	// rolloutCallTimeout. Both are guesses, well within a claim's lease.
	rolloutPollInterval = 250 * time.Millisecond
	rolloutCallTimeout  = 10 * time.Second

	// mostUnshown is how many states of a rollout wait for a slow screen, before the oldest is dropped. It is a guess.
	mostUnshown = 8

	// claimTimeout leaves a busy controller ample time to check a rack. It is a guess.
	claimTimeout = 2 * time.Minute

	// claimGrace is how long after an interruption a claim may still be granted. It covers the
	// answer to a claim that the ledger already has. It is a guess.
	claimGrace = time.Second
)
