package pages

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A digest is the sum of the hashes of all the pages of a memory. It is updated as pages are
// replaced, so the pause hashes only the pages that it sends. Package keyed says why a tenant
// cannot make two memories have the same sum.
type digest struct {
	// tables holds each page's hash, which is zero for a page of zeros. A table is made when it is
	// first needed, so a sparse disk costs little.
	tables []atomic.Pointer[[hashesPerTable]uint64]
	sum    atomic.Uint64
}

const hashesPerTable = 4096

func newDigest(pages int) *digest {
	return &digest{tables: make([]atomic.Pointer[[hashesPerTable]uint64], (pages+hashesPerTable-1)/hashesPerTable)}
}

func (d *digest) get(index uint32) uint64 {
	if table := d.tables[index/hashesPerTable].Load(); table != nil {
		return table[index%hashesPerTable]
	}
	return 0
}

// isBlank reports whether the pages of a span are known to have only ever been zeros.
func (d *digest) isBlank(span memory.Span) bool {
	for table := span.First / hashesPerTable; table*hashesPerTable < span.End; table++ {
		if d.tables[table].Load() != nil {
			return false
		}
	}
	return true
}

// set records the hashes of some pages. No two callers may set the same page.
func (d *digest) set(index []uint32, hashes []uint64) {
	var change uint64
	for i, at := range index {
		old := d.get(at)
		if hashes[i] == old {
			continue
		}
		table := &d.tables[at/hashesPerTable]
		if table.Load() == nil {
			table.CompareAndSwap(nil, new([hashesPerTable]uint64))
		}
		table.Load()[at%hashesPerTable] = hashes[i]
		change += hashes[i] - old
	}
	if change != 0 {
		d.sum.Add(change)
	}
}

func (d *digest) setOne(index int, hash uint64) { d.set([]uint32{uint32(index)}, []uint64{hash}) }

// value returns the sum. It is never zero, because zero in a report means "not known".
func (d *digest) value() uint64 { return max(d.sum.Load(), 1) }

// changed reads a span, and appends to runs the pages that do not have the recorded hash.
func (d *digest) changed(check *keyed.Hasher, from Source, span memory.Span, runs []memory.Span) ([]memory.Span, error) {
	err := from.Visit(span, func(run memory.Span, contents memory.View) {
		if contents == nil && d.isBlank(run) {
			return
		}
		hashRun(check, run, contents, func(index int, hash uint64) {
			if hash != d.get(uint32(index)) {
				runs = appendPage(runs, index)
			}
		})
	})
	return runs, err
}

var zeros [page]byte

// hashPage hashes a page together with its index, so that swapped pages are noticed. It returns
// zero only for a page of zeros, for which data may be nil.
func hashPage(check *keyed.Hasher, index uint32, data []byte) uint64 {
	if data == nil || bytes.Equal(data, zeros[:]) {
		return 0
	}
	return max(check.Hash(uint64(index), data), 1)
}

// copyPage copies a page that may be changing, and returns the hashPage of the copy.
func copyPage(check *keyed.Hasher, index uint32, into, original []byte) uint64 {
	if original == nil || bytes.Equal(original, zeros[:]) {
		clear(into)
		return 0
	}
	hash := check.CopyAndHash(uint64(index), into, original)
	if bytes.Equal(into, zeros[:]) { // either comparison ends at the first byte that is not zero
		return 0
	}
	return max(hash, 1)
}

// hashPages reads a span, and passes on the hash of each page.
func hashPages(check *keyed.Hasher, from Source, span memory.Span, each func(index int, hash uint64)) error {
	return from.Visit(span, func(run memory.Span, contents memory.View) { hashRun(check, run, contents, each) })
}

// hashRun passes on the hashPage of each page of a run. Nil contents stand for zeros.
func hashRun(check *keyed.Hasher, run memory.Span, contents memory.View, each func(index int, hash uint64)) {
	for some := range run.Pieces(keyed.MaxBegun) {
		var hasData [keyed.MaxBegun]bool
		var room [keyed.MaxBegun]uint64
		hashes := room[:0]
		if contents != nil {
			for i := range some.Len() {
				data := contents.Page(some.First + i - run.First)
				if hasData[i] = !bytes.Equal(data, zeros[:]); hasData[i] {
					check.Begin(uint64(some.First+i), data)
				}
			}
			hashes = check.Finish(hashes)
		}
		for i := range some.Len() {
			var hash uint64
			if hasData[i] {
				hash, hashes = max(hashes[0], 1), hashes[1:]
			}
			each(some.First+i, hash)
		}
	}
}

// visitPages passes on each page of a span, or nil for a hole. each must not change the data.
func visitPages(from Source, span memory.Span, each func(index int, data []byte)) error {
	return from.Visit(span, func(run memory.Span, contents memory.View) {
		for i := range run.Len() {
			if contents == nil {
				each(run.First+i, nil)
			} else {
				each(run.First+i, contents.Page(i))
			}
		}
	})
}

// readPages is visitPages with a page of zeros for a hole.
func readPages(from Source, span memory.Span, each func(index int, data []byte)) error {
	return visitPages(from, span, func(index int, data []byte) {
		if data == nil {
			data = zeros[:]
		}
		each(index, data)
	})
}

// Digest reads a whole source, which must not be changing, and returns its digest. The result does
// not depend on dirty page tracking, so comparing it with the digest of the pages that were sent
// reveals a missed write.
func Digest(ctx context.Context, from Source, key keyed.Key, threads int) (uint64, error) {
	var whole digest
	err := sweep(ctx, []memory.Span{{End: from.Pages()}}, key, threads, false, func(check *keyed.Hasher, piece memory.Span) error {
		var sum uint64
		err := from.Visit(piece, func(run memory.Span, contents memory.View) {
			if contents != nil {
				hashRun(check, run, contents, func(_ int, hash uint64) { sum += hash })
			}
		})
		whole.sum.Add(sum)
		return err
	})
	return whole.value(), cmp.Or(err, ctx.Err()) // the VM may run again once ctx has ended
}

// DigestRegion is Digest through a mapping of the region.
func DigestRegion(ctx context.Context, region memory.Region, key keyed.Key, threads int) (uint64, error) {
	mapped, err := region.NewReader()
	if err != nil {
		return 0, err
	}
	defer mapped.Close()
	return Digest(ctx, mapped, key, threads)
}

// sweep calls do for each piece of some spans, on several threads. The pieces are small, so that a
// thread that gets no core holds up little. Each thread has its own hasher, and has ordinary
// priority unless the VM is paused.
func sweep(ctx context.Context, spans []memory.Span, key keyed.Key, threads int, paused bool, do func(*keyed.Hasher, memory.Span) error) error {
	var dealing sync.Mutex
	var rest memory.Span
	deal := func() (piece memory.Span) {
		dealing.Lock()
		defer dealing.Unlock()
		for rest.Len() <= 0 && len(spans) > 0 {
			rest, spans = spans[0], spans[1:]
		}
		piece = memory.Span{First: rest.First, End: min(rest.First+sweptPages, rest.End)}
		rest.First = piece.End
		return piece
	}
	group, ctx := errgroup.WithContext(ctx)
	for range threads {
		group.Go(func() error {
			var bulk priority.Bulk
			if !paused {
				bulk.Begin()
			}
			defer bulk.End()
			check := key.Hasher()
			for piece := deal(); piece.Len() > 0; piece = deal() {
				if err := cmp.Or(context.Cause(ctx), do(check, piece)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
