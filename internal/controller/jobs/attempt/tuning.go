package attempt

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Tuning: no promise depends on these numbers.

// When a move counts as slow. These are guesses, which were tried together on
// scenarios/bad-destinations.yaml. journal/schedule.md has the results.
const (
	lagFraction   = 0.6  // a move lags below this part of its share
	crawlFraction = 0.25 // and crawls below this part

	// A prepared move reads many pages for each byte that it sends, so it lags and crawls
	// only below this part of its share.
	preparedCrawlFraction = 0.05

	// A move is not measured for rampUpTime after its share has grown by the factor notableRaise.
	rampUpTime   = 250 * time.Millisecond
	notableRaise = 1.25

	// largestFrame is the most that a source sends at once: compress.MaxFrame.
	largestFrame = 512 * fleet.KiB

	// A move is restarted elsewhere only if it has crawled for minCrawlTime, and never
	// once it has sent nearlyDoneRatio times what it has left.
	minCrawlTime    = time.Second
	nearlyDoneRatio = 4

	// A move that has not been set up after slowStartTime is tried elsewhere. At one second, hosts that
	// were short of CPU had half of their moves cancelled (journal/sick-hosts.md).
	slowStartTime = 5 * time.Second
)

const (
	// settleTimeout is how long the destination may take to tell the ledger that
	// the VM runs there. It is a guess at how long the store takes to recover.
	settleTimeout = 10 * time.Second

	// A cancelled job waits cancelTimeout for a source to end its move, which is enough for a
	// handover to settle or be in doubt. For a silent source it waits only silentCancelTimeout.
	cancelTimeout       = 15 * time.Second
	silentCancelTimeout = 3 * time.Second

	// handoverGrace is how long after its deadline a job waits to hear how a handover
	// has ended. It was chosen so that the job's answer is under two seconds late.
	handoverGrace = 1500 * time.Millisecond
)
