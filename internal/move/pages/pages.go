// Package pages is the copy engine: it carries a [Source] on one host into a [Sink] on another, in
// passes, while the source is being written. The source may be a VM's memfd, a domain's RAM blocks
// or a disk. A [DirtyLog] says what a pass sends, or else the pages' hashes do (sync.go).
//
// After a pass during which the source stood still, both copies are identical and both ends have
// the same digest. The destination's digest is read back from the sink. When to pass, pause or
// give up is left to the caller.
//
// The pages travel on a few parallel channels, as in QEMU's multifd. Each channel
// is a connection with one goroutine at either end, and the memory is dealt to them
// in stripes. A page always travels on the same channel, so its versions arrive in
// order and the channels share no state. A channel carries batches, inside the
// frames of package compress. An empty batch ends a pass:
//
//	count     uint32
//	entries   count × (page number uint32, rising; encoding uint16; size uint16)
//	pages     each of its size
//
// The destination acknowledges each pass with a zero byte. If it cannot store a
// batch, it sends a length byte and that much text to say why, and hangs up.
// Between batches, the source may ask what the destination holds: see request.go.
package pages

import (
	"iter"
	"runtime"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

const (
	page      = fleet.PageSize
	entrySize = 8

	// MaxChannels is the most that a source may open for one move.
	MaxChannels = 32

	// maxBatch is the most pages in a batch. They make 256KiB, which is 0.2ms of a
	// 10Gb/s link, and stays in a core's cache from the read to the cipher.
	maxBatch = 64
)

// Channels returns how many channels this machine uses to send a memory of that size
// over a path of that rate. A rate of zero gives the fewest that any path would get.
func Channels(size fleet.Bytes, path fleet.Rate) int {
	return channelsFor(size, path, runtime.NumCPU())
}

func channelsFor(size fleet.Bytes, path fleet.Rate, cores int) int {
	toScan := int(size / memoryPerChannel)
	toFillPath := int(min(float64(path/ratePerChannel), float64(size/leastMemoryPerChannel)))
	return max(min(cores, usualChannels), min(max(toScan, toFillPath), cores/2, MaxChannels))
}

// A batchBuffer holds the pages of one batch.
type batchBuffer [maxBatch * page]byte

var batchBuffers = sync.Pool{New: func() any { return new(batchBuffer) }}

// scannedStripe is the size of the stripes of a source that has a DirtyLog. It covers whole page tables.
func scannedStripe(pages int) int {
	const pageTable = 512
	return pageTable * max(1, pages/pageTable/stripesPerLargeMemory)
}

// stripes yields the parts of a span that belong to one channel.
func stripes(span memory.Span, size, channel, channels int) iter.Seq[memory.Span] {
	return func(yield func(memory.Span) bool) {
		period := channels * size
		for first := span.First/period*period + channel*size; first < span.End; first += period {
			part := memory.Span{First: max(first, span.First), End: min(first+size, span.End)}
			if part.Len() > 0 && !yield(part) {
				return
			}
		}
	}
}
