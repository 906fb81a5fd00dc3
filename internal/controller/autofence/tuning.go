package autofence

import "time"

// All of these are guesses.
const (
	// DefaultAfter outlasts a switch's failover and a link's renegotiation.
	DefaultAfter = time.Minute

	// DefaultCuts is how many hosts may be switched off, unless the operator states a number. A rack's worth
	// may then be fenced besides if they are off already, or a dead rack would still need an operator.
	DefaultCuts = 3

	// lookInterval is how often the silent hosts are gone through, and retryInterval how long one is left
	// alone that could not be fenced. For VMs that cannot boot, that grows to longestRetryInterval.
	lookInterval         = 2 * time.Second
	retryInterval        = 15 * time.Second
	longestRetryInterval = 15 * time.Minute

	// verdictTimeout is how long a rollout waits for a first verdict, beyond the host's time of silence. It
	// covers four calls of a fence agent that hangs.
	verdictTimeout = 8 * time.Minute

	// maxCompanions bounds the statuses that are read for one host. Any further companion counts as having power.
	maxCompanions = 64
)
