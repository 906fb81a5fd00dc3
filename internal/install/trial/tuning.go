package trial

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Tuning: all are guesses.
const (
	// A link is flooded by floodStreams connections for floodTime each way.
	floodStreams = 4
	floodTime    = 2 * time.Second

	// The guest writes writeShare of what its path carries, up to maxWriteRate, so that any
	// path can move it.
	writeShare              = 0.02
	maxWriteRate fleet.Rate = 10e6

	// slowMoveRate caps the first move, so that the guest writes to tracked pages for seconds.
	slowMoveRate fleet.Rate = 40e6

	// The client sends a request every minInterval, or every intervalInRoundTrips if that is longer.
	minInterval          = time.Millisecond
	intervalInRoundTrips = 4

	// quietTime is how long the client listens before the first move.
	quietTime = 3 * time.Second

	// A write that takes faultFactor times as long as usual has faulted. The cost of tracking is
	// known once minFaults such writes have been seen.
	faultFactor = 4
	minFaults   = 10

	// answerTimeout is how long the guest has to boot, and to check itself after a move.
	answerTimeout = 5 * time.Minute

	// cleanUpTimeout is how long the controller has to delete the trial's VMs.
	cleanUpTimeout = time.Minute

	// linkTolerance is by how much a link may differ from its setting without a warning. Headers take 5%.
	linkTolerance = 0.2
)
