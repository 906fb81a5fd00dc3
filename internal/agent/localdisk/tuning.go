package localdisk

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// All of these are guesses. No write depends on them.
const (
	// channels is how many connections, and so how many reads, a copy has under way.
	channels = 4

	longRun = 32 << 10

	// regionPages is 8 MiB, so the regions of the largest copy fit in a message.
	regionPages = 2048

	// maxMessage has room for those, or for a domain's definition.
	maxMessage = 1 << 20

	// stallLimit must outlast the flush of all that a large host's page cache can hold.
	stallLimit    = 2 * time.Minute
	aliveInterval = time.Second
	askInterval   = time.Minute // the longest between two questions of a source whose guest writes nothing

	// settleLimit bounds the exchange of labels at the end of a running VM's move.
	settleLimit = 2 * time.Second

	// strandedAfter outlasts the restart of a source's agent.
	strandedAfter = 20 * time.Second

	// A drive's speed is measured on sampleSize, and counts for speedLifetime. No copy hashes faster than fastestCopy.
	sampleSize               = 16 * fleet.MiB
	flushSamples             = 4
	speedLifetime            = 10 * time.Minute
	fastestCopy   fleet.Rate = 4e9

	spareLifetime = 24 * time.Hour
	tendInterval  = 30 * time.Second

	// headroom is the share of a drive that no move takes, since the VMs there have sparse images that grow.
	headroom = 0.05

	// spareSlack is how much a spare may grow within that share, since equal files need not take equal room.
	spareSlack = fleet.MiB
)

// sampledEnd is how much of each end of a base image a dry run compares. It is a guess, and covers a partition table.
const sampledEnd = 64 * fleet.KiB
