package recorder

import "time"

// All are guesses.
const (
	// linkInterval is how often the links' counters are read, besides at the start
	// and the end of each step.
	linkInterval = 250 * time.Millisecond

	// idleLinkShare is the share of its rate below which a link counts as idle.
	idleLinkShare = 0.01

	// ledgerSyncTimeout bounds the wait for the ledger's last changes.
	ledgerSyncTimeout = 3 * time.Second
)

// The lab's own tenant reads a page of the shared storage this often, and has at most so many reads under way.
const (
	tenantReadInterval = 5 * time.Millisecond
	mostTenantReads    = 64
)
