// Package pages is the copy engine: it carries a VM's memory from one host to
// another while the VM runs, in passes.
//
// After a pass during which the VM stood still, both copies are identical and
// both ends have the same digest. The destination's digest is read from the
// memory that the VM will run on. When to pass, pause or give up is left to
// package precopy.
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
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"
	"runtime"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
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

// A Conn is one channel's connection. A write may only fill a buffer. Once a write
// or a flush has failed, a read must not wait for more to arrive.
type Conn interface {
	io.ReadWriter
	Flush() error
}

func writeAndFlush(conn Conn, parts ...[]byte) error {
	for _, part := range parts {
		if _, err := conn.Write(part); err != nil {
			return err
		}
	}
	return conn.Flush()
}

// stripes yields the part of a memory of so many pages that belongs to one channel.
// A stripe covers whole page tables.
func stripes(pages, channel, channels int) iter.Seq[memory.Span] {
	const pageTable = 512
	size := pageTable * max(1, pages/pageTable/stripesPerLargeMemory)
	return func(yield func(memory.Span) bool) {
		for first := channel * size; first < pages; first += channels * size {
			if !yield(memory.Span{First: first, End: min(first+size, pages)}) {
				return
			}
		}
	}
}

// A digest sums a hash of every page of a memory, and follows pages as they are
// replaced, so that the pause pays only for its own. Package keyed says why a tenant
// cannot make two memories have the same sum.
type digest struct {
	hashes []uint64 // by page; zero for a page of zeros
	sum    atomic.Uint64
}

func newDigest(pages int) *digest { return &digest{hashes: make([]uint64, pages)} }

// set records the hashes of some pages. No two callers may set the same page.
func (d *digest) set(index []uint32, hashes []uint64) {
	var change uint64
	for i, at := range index {
		change += hashes[i] - d.hashes[at]
		d.hashes[at] = hashes[i]
	}
	d.sum.Add(change)
}

// value is never zero, which a report uses for "not known".
func (d *digest) value() uint64 { return max(d.sum.Load(), 1) }

var zeros [page]byte

// hashPage depends on where the page is, so that swapped pages show.
func hashPage(check *keyed.Hasher, index uint32, data []byte) uint64 {
	if bytes.Equal(data, zeros[:]) {
		return 0
	}
	return max(check.Hash(uint64(index), data), 1)
}

// Digest reads all of a stopped VM's memory. Unlike the digest of the pages
// that were sent, it does not depend on tracking, so it shows a missed write.
func Digest(ctx context.Context, region memory.Region, key keyed.Key, threads int) (uint64, error) {
	read := region.ReadCopies
	if region.HugePages {
		mapped, err := region.NewReader()
		if err != nil {
			return 0, err
		}
		defer mapped.Close()
		read = mapped.Read
	}
	var whole digest
	err := sweep(ctx, region, key, threads, false, func(check *keyed.Hasher, piece memory.Span) error {
		var sum uint64
		err := hashPages(check, read, piece, func(_ int, hash uint64) { sum += hash })
		whole.sum.Add(sum)
		return err
	})
	return whole.value(), cmp.Or(err, ctx.Err()) // the VM may run again once ctx has ended
}
