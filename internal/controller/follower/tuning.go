package follower

import "time"

// These are guesses.
const (
	// Hosts' reports are searched every lookInterval. The work for one host takes at most lookTimeout.
	lookInterval, lookTimeout = 250 * time.Millisecond, time.Minute

	// A domain that could not be adopted, such as one that is still paused, is tried again after
	// firstRetry, and then at twice the interval, up to lastRetry.
	firstRetry, lastRetry = 500 * time.Millisecond, 15 * time.Second

	// See graceOf.
	grace, longGrace = 10 * time.Second, 10 * time.Minute

	// maxDomainsOfHost keeps a host that has been broken into from filling the ledger. A host's intents have room for about as many.
	maxDomainsOfHost = 1000
)
