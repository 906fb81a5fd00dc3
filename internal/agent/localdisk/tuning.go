package localdisk

import "time"

// All of these are guesses. No write depends on them.
const (
	// channels is how many connections, and so how many reads, a copy has under way.
	channels = 4

	longRun = 32 << 10

	// maxMessage has room for a domain's definition.
	maxMessage = 1 << 20

	// stallLimit must outlast the flush of all that a large host's page cache can hold.
	stallLimit    = 2 * time.Minute
	aliveInterval = time.Second

	// settleLimit bounds the exchange of labels at the end of a running VM's move.
	settleLimit = 2 * time.Second

	spareLifetime = 24 * time.Hour
	tendInterval  = 30 * time.Second

	// headroom is the share of a drive that no move takes, since the VMs there have sparse images that grow.
	headroom = 0.05
)
