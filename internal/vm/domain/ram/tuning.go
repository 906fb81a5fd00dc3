package ram

const (
	// pouringThreads is a guess. The host's guests need its cores too.
	pouringThreads = 4

	// pieceSize is a huge page, so that no two threads fault on the same one.
	pieceSize = 2 << 20

	// copySize stays in a core's cache from the read to the write.
	copySize = 256 << 10
)
