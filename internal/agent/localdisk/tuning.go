package localdisk

import "time"

// All of these are guesses. No write depends on them.
const (
	// channels is how many connections, and so how many reads, a copy has under way.
	channels = 4

	// stallLimit must outlast the flush of all that a large host's page cache can hold.
	stallLimit    = 2 * time.Minute
	aliveInterval = time.Second

	spareLifetime = 24 * time.Hour
	tendInterval  = 30 * time.Second

	// headroom is the share of a drive that no move takes, since the VMs there have sparse images that grow.
	headroom = 0.05
)
