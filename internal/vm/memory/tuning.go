package memory

import "github.com/tallowmere/ferry/internal/fleet"

// Only speed depends on these numbers. Both are guesses.
const (
	// runsPerScan is how many runs of written pages one system call can return.
	runsPerScan = 256

	// unmapPiece is how much of a View is unmapped at a time.
	unmapPiece = 8 * fleet.MiB
)
