package ram

const (
	// pouringThreads is a guess. The host's guests need its cores too.
	pouringThreads = 4

	// pieceSize is a huge page, so that no two threads fault on the same one.
	pieceSize = 2 << 20

	// shortestHole spares a hot pass, whose runs are short and never holes, a system call for each.
	shortestHole = 64 << 10

	// copySize stays in a core's cache from the read to the write.
	copySize = 256 << 10
)
