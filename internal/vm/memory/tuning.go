package memory

import "github.com/tallowmere/ferry/internal/fleet"

// Only speed depends on these numbers. All are guesses.
const (
	// runsPerScan is how many runs of written pages one system call can return.
	runsPerScan = 256

	// A block becomes a huge page once fewestPagesToCollapse of its pages are in use.
	fewestPagesToCollapse = BlockPages / 2

	// protectedAtOnce is how many pages each thread protects as tracking begins. That takes about half a millisecond.
	protectedAtOnce = 16 * BlockPages

	// collapseTries is how often the self-test asks for a huge page, while the kernel says to try again.
	collapseTries = 10

	// smallestGapSkipped is how many clean pages a harvest under KVM must spare, to pay for one
	// more system call, which interrupts every vCPU.
	smallestGapSkipped = 32

	// comparePiecePages is how many pages a Comparer reads at a time.
	comparePiecePages = 16

	// copiedPages is how many pages Region.Visit reads at a time. They stay in a core's cache.
	copiedPages = 64

	// unmapPiece is how much of a View is unmapped at a time.
	unmapPiece = 8 * fleet.MiB
)
