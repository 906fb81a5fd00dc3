package storagebudget

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// journal/booking-the-storage.md has what these did to a tenant's reads in the lab. Apart from that, they are guesses.
const (
	// firstRate is a fifth of the slowest storage that is in common use, an NFS server behind 1 Gb/s.
	firstRate = 200 * fleet.Mbit
	leastRate = 50 * fleet.Mbit

	// The budget changes once a round. That is long enough for the moves to hear of the last change, and to report on it.
	round = 500 * time.Millisecond

	// These are multiples of the lowest latency. The promise to tenants is 1.2.
	growBelow = 1.1
	cutAbove  = 1.15

	// The budget grows only if the moves have filled this part of it.
	leastUsed = 0.5

	firstGrowth, laterGrowth = 1.3, 1.04 // before the first cut, and after it
	cutTo                    = 0.7

	// Each approach to the storage's limit costs tenants a slow round. So after a cut the budget stays below ceilingAt
	// of its last good value for keepCeiling, which keeps such rounds under one in a hundred.
	ceilingAt   = 0.9
	keepCeiling = 2 * time.Minute

	// At leastRate, the lowest latency closes its gap to the present one by a part in so many.
	roundsToAdapt = 10

	// forgetAfter is for how long without a read what has been learnt is kept. The tenants' own load changes.
	forgetAfter = time.Minute
)
