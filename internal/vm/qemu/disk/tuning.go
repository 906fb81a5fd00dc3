package disk

import "time"

// StallLimit is how long a move waits for storage that answers nothing before it is given
// up. It is a guess: longer than a hiccup, and shorter than an NFS server's failover.
const StallLimit = 10 * time.Second

const (
	// workers is how many requests are served at once. QEMU's NBD client never has
	// more than 16 outstanding.
	workers = 16

	// maxRequest is the size of each worker's buffer. QEMU splits larger requests.
	// It is NFS's largest transfer, so a larger one would save nothing there.
	maxRequest = 1 << 20

	// lockTimeout is how long a booting guest waits for the lock on its image. It is a
	// guess at how long the keeper of a VM that was just deleted takes to exit.
	lockTimeout  = 2 * time.Second
	lockInterval = 20 * time.Millisecond
)
