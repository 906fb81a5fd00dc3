package fill

import "time"

// Both hosts must agree on these limits.
const (
	// longestRead is the most bytes that one order covers, and mostPagesPerRead the most pages that
	// it fills. Two pages may hold the same block.
	longestRead      = 256 << 10
	mostPagesPerRead = 2 * longestRead / page

	// mostOrdered is the most reads of one fill that may be unanswered.
	mostOrdered = 2 * deepestQueue

	maxDisks  = 1024
	maxOffset = 1 << 60
)

// Only speed depends on the rest. See journal/filling-from-disks.md.
const (
	// A read passes over up to longestGap that no page holds.
	longestGap = 32 << 10

	// Any read costs a storage as much as one of leastCharge. Shorter reads come last, so the wire takes them first.
	leastCharge = 32 << 10

	// A read of shared storage has at most readLasts of the fill's rate, or leastCharge if that is more. One of
	// longestRead holds a link of 400 Mb/s for 5 ms. See journal/booking-the-storage.md.
	readLasts = 2 * time.Millisecond

	// A fill begins with firstDepth reads at the storage, and has at most deepestQueue there. At
	// shallowestQueue it rests for seven times as long as it reads.
	firstDepth      = 4
	deepestQueue    = 32
	shallowestQueue = 1.0 / 8

	// A round has at least leastRound reads. It is slow if its median read takes slowFactor times as
	// long as is usual, and slowMargin more. The usual time doubles in usualDoubles, unless a round is quicker.
	leastRound   = 8
	slowFactor   = 1.5
	slowMargin   = 2 * time.Millisecond
	usualDoubles = 10 * time.Second

	// A source waits up to longestHangUp for the destination to hang up, since a dead path would hide that for good.
	longestHangUp = time.Second

	// A latency is reported for latencyLasts.
	latencyLasts = 500 * time.Millisecond

	// mostErrands is how many reads and opens a host may have at its storage. Each holds a thread, perhaps for ever.
	mostErrands = 512

	// A fill opens mostOpens disks at a time, since each of a domain's takes a connection to libvirt.
	mostOpens = 4

	// bufferSize is that of each direction of a connection.
	bufferSize = 16 << 10
)
