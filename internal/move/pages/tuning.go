package pages

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Only speed and the quality of forecasts depend on these numbers. The two hosts of
// a move need not agree on them.

// Channels. See journal/dirty-tracking.md and journal/large-vms.md.
const (
	// usualChannels is enough for 10Gb/s into memory that the destination's machine
	// has never touched, which one thread was measured to fill at 0.5GB/s.
	usualChannels = 4

	// A large VM gets a channel for each memoryPerChannel, because its pause is mostly
	// the scan for written pages. One thread scans this much in about a millisecond.
	memoryPerChannel = 2 * fleet.GiB

	// A fast path gets a channel for each ratePerChannel, which is about what one core of
	// the destination was measured to decrypt and store (journal/fast-links.md). A VM
	// with less than leastMemoryPerChannel for each would be sent before they had opened.
	ratePerChannel        = 6 * fleet.Gbit
	leastMemoryPerChannel = 32 * fleet.MiB

	// Each stripe costs a system call in the pause. Scanning 1GiB took 0.22ms in one
	// call and 0.57ms in 512, so stripes grow with the memory to stay near this count.
	stripesPerLargeMemory = 1024

	// fullBatch is how many pages a source puts in a batch. With their framing they fill four of the
	// kernel's packets of 64 KiB. A batch of maxBatch took a fifth packet for its last few kB.
	fullBatch = 60

	// In a first pass, a channel sends for turnTime of the move's rate before it waits again, but no
	// more than mostBatchesPerTurn. Go's timers fire no more often, so the bursts grow no larger.
	turnTime           = time.Millisecond
	mostBatchesPerTurn = 8

	// A first pass looks every splitAheadEvery for huge pages that the VM has begun to write. It is a guess.
	splitAheadEvery = 20 * time.Millisecond

	// unmapDelay lets a resumed VM find its cores first. Without it, a VM of 32GiB
	// wrote nothing for 85ms after it resumed.
	unmapDelay = 50 * time.Millisecond
)

// Copying ahead. See journal/refreshing.md. Both are guesses.
const (
	// scanPiece is how many pages one system call scans outside a pass. The VM's address
	// space is locked against changes for that long.
	scanPiece = 1 << 14

	// maxSampled is the most dirty pages that are looked at, to estimate how much of all
	// of them has changed.
	maxSampled = 256
)

// Patches. See journal/starved-vms.md.
const (
	// A group of pages is sent as patches if patchTrialPages of them shrink by leastPatchGain. So the
	// trial costs a sixteenth of a full group, and one page in it that has hardly changed is enough.
	patchTrialPages = 64
	leastPatchGain  = 1.0 / 128
)

// Compression. See journal/encoding.md.
const (
	// A frame is sent once it holds fullFrame. With one more batch, that must fit compress.MaxFrame.
	fullFrame = 240 << 10

	// A batch is compressed if more than this share of it does not look random. It is a guess.
	leastCompressibleShare = 1.0 / 8

	// Of 128 random bits, the number that are set lies between these bounds almost
	// always: they are 3.5 standard deviations from the mean.
	fewestRandomBits, mostRandomBits = 44, 84

	// Of 128 random bytes, more than this many are 0 or 0xff once in 14,000 times.
	mostRandomExtremes = 6
)

// Profiles. These are guesses that have held up in the lab.
const (
	// A profile's first point is taken after firstPoint, and each later one after
	// twice as long, up to lastPoint.
	firstPoint, lastPoint = 16 * time.Millisecond, 256 * time.Millisecond

	// A point that is later than this shows that the host stood still, so the profile
	// is taken again, up to maxProfileTries times in all.
	maxPointDelay   = 100 * time.Millisecond
	maxProfileTries = 3

	// A profile watches sampleWindows windows. Together they cover one page in
	// sampledFraction, and each has at least minWindowPages.
	sampleWindows   = 512
	sampledFraction = 16
	minWindowPages  = 32

	// A profile that reads its windows covers one page in readFraction, with from fewestReadWindowPages to
	// minWindowPages in each. One look then takes 5 to 25 ms.
	readFraction          = 128
	fewestReadWindowPages = 8
)

// Samplers. See journal/bursts.md.
const (
	// Each of a sampler's windows costs a system call and a flush of the TLB, 5 µs in all. A
	// working set that is contiguous, and smaller than the gap between two windows, can be missed.
	historyWindows, moveWindows = 16, 128

	// fewestSampledPages is what the windows of a small VM hold together.
	fewestSampledPages = 256

	// A history watches one page in historyFraction, which costs a VM 61 faults for each
	// GB that it writes. A move watches one in moveFraction, which shows 48 pages in 50 ms
	// at 1 GB/s.
	historyFraction = 4096
	moveFraction    = 256
)

// Sampling contents. See journal/forecasts.md.
const (
	// Up to mostContentPages are read, which measures a share of the memory to within three points,
	// and takes about a millisecond. Of a small VM, one page in leastContentStride is.
	mostContentPages   = 512
	leastContentStride = 64
	contentWindowPages = 2

	// Neighbours resemble each other. In windows of two pages, a JVM that shrinks 3.6 times
	// seemed to shrink 2.6 times.
	ratioWindowPages = 16

	// MostRatio keeps a VM that now holds next to nothing from being planned as if it always would.
	MostRatio = 8

	// A long curve has a point for each doubling between these times.
	firstLongPoint = 30 * time.Second
	lastLongPoint  = 24 * time.Hour
)

// sweptPages is how much one thread of a check reads at a time. It is one page table.
const sweptPages = 512

// unscannedStripe is the stripe of a source without a DirtyLog. It is small, so that a Sync of a
// few MiB keeps every channel busy. It is a guess.
const unscannedStripe = 2 * maxBatch

// Checking the most recently written pages. See journal/mapped-hash.md.
const (
	// keptRecentRuns is, for each channel, several times as many as it can read in the time that it gets.
	keptRecentRuns = 4096

	// mostRecentPieces is as many as a channel could copy out of the file in 2 ms, at best. Reading
	// them in place takes a fraction of that.
	mostRecentPieces = 2048

	// recentCheckPages is how many pages are read between two looks at the clock: some 15 µs of work.
	recentCheckPages = 16
)

// Huge pages at the destination. See journal/load-each-byte-once.md.
const (
	// The kernel waits for all cores once for each group of blocks.
	blocksPerGroup        = 8
	groupsAheadPerChannel = 1

	// Nothing is sent while the source looks for full blocks, so it gives up on the rest after
	// longestFullBlockSearch. It is a guess.
	longestFullBlockSearch = 2 * time.Second

	// The blocks that a source names have up to zerosPerChannel pages of zeros for each channel, which a
	// thread of the pause reads in about 0.4 ms. The VM may zero spareUnsentPages more before any is made a hole.
	zerosPerChannel  = 1024
	spareUnsentPages = 256

	// A block with over mostZerosPerBlock would gain little from a huge page.
	mostZerosPerBlock = 256

	// A move goes on with small pages after maxHugeFailures in a row, or once a channel has waited
	// for longestHugeWait. The host's free memory is then fragmented, or its cores are held. Both are guesses.
	maxHugeFailures = 4
	longestHugeWait = 500 * time.Millisecond
)

// A pause gets a thread for each memoryPerScanner to scan, and for each memoryPerChecker to read.
// Either is about half a millisecond of work or more, which is well over the time to wake a thread.
const (
	memoryPerScanner = fleet.GiB
	memoryPerChecker = 16 * fleet.MiB
)

// A trailing check begins no sooner than one part in mostTrailedShare before the end of the first pass.
const mostTrailedShare = 8

// Filling from disks. See journal/filling-from-disks.md. All are guesses.
const (
	// The channels together claim what the link carries in claimTime, but at most one part in claimsToMeet of what is left.
	claimTime    = 200 * time.Millisecond
	claimsToMeet = 8

	// maxFills bounds what a source can make a storage that has stalled hold up.
	maxFills = 16
)
