package qemu

import "time"

const (
	// diskSettleTime is how long one PreparePause waits for the disk. The guest writes to
	// its memory meanwhile, and the pause must carry that, so it is short.
	diskSettleTime = time.Millisecond

	// diskStallLimit is how long a move waits for storage that answers nothing before it
	// is given up. It is a guess: longer than a hiccup, and shorter than an NFS failover.
	diskStallLimit = 10 * time.Second
)
