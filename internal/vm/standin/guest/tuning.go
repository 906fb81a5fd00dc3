package guest

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The measurements are in journal/stand-in.md.
const (
	// ratePerWriter is what one thread is asked for. When every write takes a fault, a
	// VM at 1,800 MB/s lost 16% of its writes with twice as much, and under 0.1% with this.
	ratePerWriter = 500 * fleet.MBps

	// A writer sleeps for a tick and then makes the writes that fell due, about
	// pagesPerTick of them. Slow writers take long ticks, because waking costs 25 µs,
	// which is more than their writes do.
	minTick      = time.Millisecond
	maxTick      = 10 * time.Millisecond
	pagesPerTick = 64

	// catchUp is how late a write may be and still be made. It is a guess.
	catchUp = 10 * time.Millisecond

	// pagesPerTurn is how many writes are made between looks at the clock. It is a guess.
	pagesPerTurn = 256

	// At boot, a worker fills fillChunk pages at once, and less than pagesPerWorker
	// (128 MiB) is not worth a thread. Both are guesses.
	fillChunk      = 512
	pagesPerWorker = 32 << 10
)

// A cache of the disk, as real guests had it (journal/notes.md).
const (
	// A read is of 256 KiB, into pieces of memory that are scattered.
	piecePages, piecesPerRead = 16, 4

	// One page in overwrittenOneIn is put to another use after its read.
	overwrittenOneIn = 10

	// cacheLifetime is how long the guest takes to replace its whole cache.
	cacheLifetime = 100 * time.Minute

	// diskPerCache is how much larger the disk is than the cache. A lab keeps its disks in memory.
	diskPerCache = 1.25

	// firmwareTime passes between the boot and the first read. It is a guess.
	firmwareTime = time.Second

	// The identifiers in a text set how well it compresses. With a disk that is 2.7 times, as real guests' memory does.
	plainIdentifier, identifierWithDisk = 14, 24
	plainRatio, ratioWithDisk           = 3, 2.7
)
