package ram

import "time"

const (
	// pouringThreads is a guess. The host's guests need its cores too.
	pouringThreads = 4

	// pieceSize is a huge page, so that no two threads fault on the same one.
	pieceSize = 2 << 20

	// shortestHole is the shortest range that IsHole checks. A hot pass's runs are short and are
	// never holes, so this saves a system call for each.
	shortestHole = 64 << 10

	// mergedRecheck is how often a reader asks whether KSM has begun to merge. It merges a few MiB in that time.
	mergedRecheck = 100 * time.Millisecond

	// copySize stays in a core's cache from the read to the write.
	copySize = 256 << 10
)

// Profiles. See journal/domain-speed.md.
const (
	// A profile's first point is taken after firstPoint, and each later one after twice as long.
	firstPoint, lastPoint = 40 * time.Millisecond, 160 * time.Millisecond

	// A sample has one page for each memoryPerSample, as in QEMU's own measurement. The bounds are
	// guesses.
	memoryPerSample            = 2 << 20
	fewestSamples, mostSamples = 4096, 32768

	// compressedSamples pages take about 10 ms to compress.
	compressedSamples = 512
)
