package simhosts

import "time"

// perProcess keeps a process to about a thousand open files, and 2 GiB.
const perProcess = 500

// These are guesses.
const (
	threadsPerProcess = 4

	// tablePollInterval is how often a host's table is checked while it is awaited.
	tablePollInterval = 20 * time.Millisecond

	// steadyGCPercent is the garbage collector's target once the tables are full.
	steadyGCPercent = 5
)

// Claims are made as an agent makes them, which has about vmsPerAgent VMs.
const (
	vmsPerAgent     = 31
	firstClaimRetry = 100 * time.Millisecond
	lastClaimRetry  = time.Second
)
