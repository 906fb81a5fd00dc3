package fit

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// What the parts of a lab take, rounded up from runs of the shipped scenarios.
// These estimate what each thing in a lab takes, so that a scenario that cannot fit is
// refused before it starts. They are round figures, and not exact measurements.
const (
	perDaemon       = 64 * fleet.MiB
	perVM           = 16 * fleet.MiB  // its keeper and its hypervisor
	perQEMU         = 128 * fleet.MiB // mostly translated code
	perEndpoint     = 256 * fleet.KiB
	perRouteCopy    = 30            // in each endpoint's table
	perRouteRecord  = 2 * fleet.KiB // in each service that follows the ledger
	perModelledRack = 16 * fleet.MiB
	perModelledHost = fleet.MiB
	perModelledVM   = 24 * fleet.KiB
	writesPerCore   = 4000 * fleet.MBps // at the very most, while they are tracked
)

// AwaitRoom waits for as long as leastFreedPerPoll comes free in each
// roomPollInterval. Both are guesses.
const (
	roomPollInterval  = 200 * time.Millisecond
	leastFreedPerPoll = 64 * fleet.MiB
)

// Warm touches memory with warmThreads, and frees it a warmPiece at a time, staying
// warmAhead of what the copies have taken. All are guesses.
const (
	warmThreads      = 8
	warmPiece        = 64 * fleet.MiB
	warmAhead        = 2 * fleet.GiB
	warmPollInterval = 20 * time.Millisecond
)
