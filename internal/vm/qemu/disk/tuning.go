package disk

import "time"

const (
	// workers is how many requests are served at once. QEMU's NBD client never has
	// more than 16 outstanding.
	workers = 16

	// maxRequest is the size of each worker's buffer. QEMU splits larger requests.
	// It is NFS's largest transfer, so a larger one would save nothing there.
	maxRequest = 1 << 20

	// holdLease is how long a guest's requests stay held after the last call of Hold.
	// It is a guess: several times the longest pass that can come before a pause.
	holdLease = 250 * time.Millisecond

	// lockTimeout is how long a booting guest waits for the lock on its image. It is a
	// guess at how long the keeper of a VM that was just deleted takes to exit.
	lockTimeout  = 2 * time.Second
	lockInterval = 20 * time.Millisecond
)
