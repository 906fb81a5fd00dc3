package source

import (
	"context"
	"hash/maphash"
	"iter"
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file is how a relayer copies ahead of a drain. No dirty log exists then, so the relayer
// finds changed pages by their hashes. It may miss a change, or read a page that is half written.
// That is safe, because every page is compared again during QEMU's first pass.

// copyAhead copies the memory, and keeps the copy fresh until a drain takes the move over.
func (r *relayer) copyAhead() error {
	if err := r.learnSpare(); err != nil {
		return err
	}
	r.reached(trace.Event{Phase: trace.Copying})
	if err := r.round(func() error { return r.pages.Sync(r.copying, r.whole, true) }); err != nil {
		return err
	}
	if err := r.pages.WaitAcked(0); err != nil {
		return err
	}
	r.reached(trace.Event{Phase: trace.Prepared})
	r.log.Info("the copy is prepared", "sent", r.Sent())
	copied := &hashedCopy{relayer: r, seed: maphash.MakeSeed(), stale: map[int][]stalePage{}}
	fresh := &refresher{
		ctx: r.copying, spec: r.spec, sender: copied, progress: &r.progress, stats: &r.stats,
		comparison: comparisonBudget, leastInterval: domainScanRate.Time(r.spec.Memory),
	}
	fresh.spec.Memory = fleet.Bytes(r.whole[0].Len()) * fleet.PageSize
	return fresh.run(r.vm.InUse(r.spec.Memory))
}

// A hashedCopy is a preparedCopy that has no dirty log.
type hashedCopy struct {
	*relayer
	seed    maphash.Seed
	stale   map[int][]stalePage // by the first page of the span in whose last scan they differed from the destination's
	scanned bool                // since the last call of Left
}

type stalePage struct {
	index int
	hash  uint64 // which shows whether the guest is still writing it
}

// Defer appends the pages of a span that have changed since its last scan, or since they were sent.
func (c *hashedCopy) Defer(span memory.Span, written []memory.Span) ([]memory.Span, error) {
	changed, err := c.pages.Changed(c.copying, []memory.Span{span}, false)
	if err != nil {
		return nil, err
	}
	before, data := c.stale[span.First], make([]byte, fleet.PageSize)
	var stale []stalePage
	for index := range memory.PagesOf(changed) {
		if err := c.memory.ReadPage(index, data); err != nil {
			return nil, err
		}
		for len(before) > 0 && before[0].index < index {
			before = before[1:]
		}
		page := stalePage{index, maphash.Bytes(c.seed, data)}
		if stale = append(stale, page); len(before) == 0 || before[0] != page {
			written = appendPage(written, index)
		}
	}
	c.stale[span.First], c.scanned = stale, true
	return written, nil
}

func appendPage(spans []memory.Span, index int) []memory.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].End == index {
		spans[last].End++
		return spans
	}
	return append(spans, memory.Span{First: index, End: index + 1})
}

func (c *hashedCopy) Deferred() iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, first := range slices.Sorted(maps.Keys(c.stale)) {
			for _, page := range c.stale[first] {
				if !yield(page.index) {
					return
				}
			}
		}
	}
}

// Resend sends the chosen stale pages. It makes one short pass for each span, because a pass that
// has begun must finish even if ctx ends.
func (c *hashedCopy) Resend(ctx context.Context, chosen func(page int) bool) (resent int, err error) {
	for first, stale := range c.stale {
		if ctx.Err() != nil {
			break
		}
		var spans []memory.Span
		c.stale[first] = slices.DeleteFunc(stale, func(page stalePage) bool {
			if !chosen(page.index) {
				return false
			}
			spans, resent = appendPage(spans, page.index), resent+1
			return true
		})
		if len(spans) == 0 {
			continue
		}
		if err := c.pages.Patch(c.copying, spans); err != nil {
			return resent, err
		}
	}
	return resent, nil
}

// Compare checks the destination's copy of a span. Without a dirty log, it cannot check the
// source's memory.
func (c *hashedCopy) Compare(span memory.Span) error {
	return c.pages.CheckSink(c.copying, []memory.Span{span})
}

// Left returns how much memory differs from the destination's copy. It uses the latest scan if
// there has been one since the last call, and otherwise hashes the whole memory.
func (c *hashedCopy) Left() (left fleet.Bytes, err error) {
	differing := c.Deferred()
	if !c.scanned {
		changed, err := c.pages.Changed(c.copying, c.whole, false)
		if err != nil {
			return 0, err
		}
		differing = memory.PagesOf(changed)
	}
	for range differing {
		left += fleet.PageSize
	}
	c.scanned = false
	return left, c.Compare(memory.Span{End: 1})
}
