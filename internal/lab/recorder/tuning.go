package recorder

import "time"

// Both are guesses.
const (
	// linkInterval is how often the links' counters are read, besides at the start
	// and the end of each step.
	linkInterval = 250 * time.Millisecond

	// ledgerSyncTimeout bounds the wait for the ledger's last changes.
	ledgerSyncTimeout = 3 * time.Second
)
