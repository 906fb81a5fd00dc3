package notes

import (
	"math/bits"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The measurements are in journal/notes.md.
const (
	// A page is sampled between one and two settleTimes after its request, by when a read has
	// arrived. A slower read only loses its note. It is a guess.
	settleTime = 500 * time.Millisecond

	// mostPagesPerSettle bounds what one guest's requests can cost the agent. It is 2 GiB a second.
	mostPagesPerSettle = 1 << 18

	// A sample is one cache line, past the headers that databases rewrite in place.
	sampleOffset, sampleSize = 512, 64

	// A share is estimated from pagesPerSampledChunk pages in each of sampledChunks chunks at most.
	sampledChunks, pagesPerSampledChunk = 512, 8

	// A move's notes are checked by a few threads, each of which takes 256 MiB at a time. Both are guesses.
	checkers, pagesPerChecker = 4, 1 << 16

	// reattachDelay is how long a guest goes unwatched after its probe has been taken out. It is a guess.
	reattachDelay = time.Second

	// A ring has a byte for each page of the guest, within these bounds. The smallest holds 15 requests of 1 MiB in scattered pages.
	smallestRing, largestRing = 64 * fleet.KiB, 4 * fleet.MiB
)

// Scans.
const (
	// A scan looks at the first lookSize of each stretch. A shorter read would cost a storage as much.
	stretchSize, lookSize = 1 << 20, 32 << 10

	// mostScanned bounds the whole stretches that are read of one disk, as a multiple of the guest's memory.
	mostScanned = 4

	// mostCopies is how many pages one block is noted for. A database may hold a block that its kernel holds too.
	mostCopies = 4

	// A burst of reads ends after burstSize or longestBurst, and the rest after it is at least restsPerBurst times
	// as long. A scan gives up on a storage that does not answer in scanTimeout. These are guesses.
	burstSize        = 32 * fleet.MiB
	longestBurst     = 250 * time.Millisecond
	restsPerBurst    = 3
	restsPerOpening  = 20 // since opening a disk of Ceph's starts a process
	scanTimeout      = time.Minute
	waitPollInterval = 250 * time.Millisecond
)

func ringSize(memory fleet.Bytes) fleet.Bytes {
	return 1 << (bits.Len64(uint64(min(max(memory/page, smallestRing), largestRing))) - 1)
}

// mostWaiting is how many runs may wait in each of two batches, for their pages to be sampled.
func mostWaiting(memory fleet.Bytes) int { return int(ringSize(memory) / 16) }

// mostChunks leaves room for memory that is not aligned, and for buffers of QEMU's own.
func mostChunks(memory fleet.Bytes) int { return int(memory/(chunkPages*page))*33/32 + 16 }

// Overhead is the most of its host's memory that the notes of a VM can take: 0.3% of a VM of 1 GiB, and less of a larger one.
// A scan takes 0.2% more of one VM at a time.
func Overhead(memory fleet.Bytes) fleet.Bytes {
	return fleet.Bytes(headerSize+mostChunks(memory)*chunkSize+2*mostWaiting(memory)*runSize) + ringSize(memory)
}
