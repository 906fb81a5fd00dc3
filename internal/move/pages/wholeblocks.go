package pages

import (
	"time"

	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file lets a sender track huge pages whole, for as long as the VM does not write them. A block that
// it does write is split, always just before the sender reads all of that block or defers it.

// KeepHuge leaves the VM's huge pages whole, if its kernel can track them so. It must be called before Cold.
// It is not for a copy that is kept fresh, which has to know how often each page is written.
func (s *Sender) KeepHuge() {
	if tracker, isTracker := s.tracker.(*memory.Tracker); isTracker && tracker.KeepHuge() {
		s.huge, s.skipsUnchanged = tracker, true
	}
}

// splitAhead splits the written blocks of the stripe whose turn it is in the first pass, and now and then those of the
// channel's later stripes. The pass can then leave out just the pages that the VM keeps writing.
func (c *channelSender) splitAhead(stripe memory.Span) error {
	if c.huge == nil {
		return nil
	}
	ahead := stripe
	if time.Since(c.splitAheadAt) > splitAheadEvery {
		ahead.End = c.whole.End
		defer func() { c.splitAheadAt = time.Now() }()
	}
	for later := range c.stripesOf(ahead) {
		for _, blocks := range c.huge.Whole(later, nil) {
			var err error
			if c.runs, err = c.huge.Written(blocks, c.runs[:0]); err != nil {
				return err
			}
			if err := c.huge.Split(c.runs); err != nil {
				return err
			}
			c.deferHeld(c.runs...) // which may have been found right before the write
		}
	}
	return nil
}

// splitHarvested takes pages that are about to be read.
func (s *Sender) splitHarvested(runs []memory.Span) error {
	if s.huge == nil {
		return nil
	}
	return s.huge.Split(runs)
}

// splitAndDefer makes tracking exact in a span. The caller must hold deferred.protecting.
func (s *Sender) splitAndDefer(span memory.Span) error {
	if s.huge == nil {
		return nil
	}
	blocks := s.huge.Whole(span, nil)
	defer s.deferred.add(blocks...) // afterwards, since a fill may take a page out of the set and read it at any time
	return s.huge.Split(blocks)
}
