package compress

import "time"

// Only speed depends on these numbers. See journal/encoding.md and journal/codecs.md.
const (
	// DefaultCores gives Zstd all of 2.5 Gb/s on the wire, which is one host's share when
	// forty drain through 100 Gb/s. The strongest vector codec keeps up with twice that.
	DefaultCores = 4

	// savingTime is for how long unused cores are saved up. It is a guess.
	savingTime = 200 * time.Millisecond

	// A frame that crosses the link in less than leastWireTime is not worth a codec's
	// latency, least of all in a pause.
	leastWireTime = 100 * time.Microsecond

	// The vector codecs make up to six Huffman codes for any frame. At 16 KiB, S2 is therefore twice
	// as fast as any matcher, and Zstd a seventh stronger.
	shortestVectorFrame = 64 << 10

	// These smooth the measure of how crowded the host is over some dozens of frames, and keep
	// one stall from counting for too much. They are guesses.
	slownessGain   = 1.0 / 16
	forgetSlowness = 1.0 / 256
	mostSlowness   = 30
)
