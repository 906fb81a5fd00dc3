package pages

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// deferredPages are pages that were written, and then protected again without being
// sent. A move that copies ahead does that, to learn which pages stay clean.
//
// A page that differs from the destination's is always either written, as the tracker
// sees it, or deferred. A page leaves this set only just before it is read to be sent.
type deferredPages struct {
	// protecting is held from protecting a page until the page is in the set.
	protecting sync.Mutex

	*pageSet
}

// Defer protects a span's written pages again without sending them, and appends them
// to runs. Resend may send them, and the next Hot or Last pass will.
func (s *Sender) Defer(span memory.Span, runs []memory.Span) ([]memory.Span, error) {
	s.deferred.protecting.Lock()
	defer s.deferred.protecting.Unlock()
	return s.harvestDeferred(span, runs)
}

func (s *Sender) harvestDeferred(span memory.Span, runs []memory.Span) ([]memory.Span, error) {
	if err := s.splitAndDefer(span); err != nil {
		return runs, err
	}
	before := len(runs)
	runs, err := s.tracker.Harvest(span, runs)
	s.deferred.add(runs[before:]...)
	return runs, err
}

// Deferred yields the pages that have been deferred and not yet sent.
func (s *Sender) Deferred() iter.Seq[int] { return s.deferred.within(s.whole) }

// protectAll starts tracking, before anything has been sent.
func (s *Sender) protectAll() error {
	s.deferred.protecting.Lock()
	defer s.deferred.protecting.Unlock()
	s.deferred.take(s.whole, nil) // what a profile has deferred, the first pass sends anyway
	return s.tracker.Protect(s.whole)
}

// Profile is the package's Profile for a VM that is being sent: it defers the written
// pages that it protects. It may be called at any time except during Hot and Last.
func (s *Sender) Profile() (precopy.Profile, error) {
	s.deferred.protecting.Lock()
	defer s.deferred.protecting.Unlock()
	if s.region.File == nil {
		return precopy.Profile{}, errors.New("only a VM's own memory can be profiled")
	}
	return Profile(s.region, deferringTracker{s})
}

type deferringTracker struct{ sender *Sender }

func (t deferringTracker) Protect(span memory.Span) error {
	_, err := t.sender.harvestDeferred(span, nil)
	return err
}

func (t deferringTracker) Written(span memory.Span, runs []memory.Span) ([]memory.Span, error) {
	return t.sender.tracker.Written(span, runs)
}

// CatchUp is Cold for a copy that was made a while ago. It sends each page that has
// been written since, unless the VM writes it again before its turn.
func (s *Sender) CatchUp(ctx context.Context) error {
	if err := s.deferAll(); err != nil {
		return err
	}
	if _, err := s.Resend(ctx, func(int) bool { return true }); err != nil {
		return err
	}
	return ctx.Err()
}

func (s *Sender) deferAll() error {
	s.trailing.discard() // it may be hours old
	var runs []memory.Span
	for piece := range s.whole.Pieces(scanPiece) {
		var err error
		if runs, err = s.Defer(piece, runs[:0]); err != nil {
			return err
		}
	}
	return nil
}

// Resend is a pass over the deferred pages that are chosen, and have not been written
// again. It sends only the blocks in which a page differs from the destination's, and
// returns once the destination has stored them. If ctx ends, the pass ends early without
// an error, and the other pages stay deferred.
func (s *Sender) Resend(ctx context.Context, chosen func(page int) bool) (pages int, err error) {
	if err := s.WaitAcked(0); err != nil {
		return 0, err
	}
	var resent atomic.Int64
	s.passes++
	err = s.eachChannelInBulk(func(c *channelSender) error {
		c.wait = func(n int) error {
			_ = s.pace.Wait(ctx, n) // a batch that has been gathered must be sent, even after ctx has ended
			return nil
		}
		for group, err := range c.quietGroups(ctx, chosen) {
			if err != nil {
				return err
			}
			added, err := c.addDeferred(ctx, group)
			if resent.Add(int64(added)); err != nil {
				return err
			}
		}
		return c.send(true)
	})
	if err == nil {
		err = s.WaitAcked(0)
	}
	return int(resent.Load()), err
}

// quietGroups yields the channel's deferred pages that are chosen and not written, up
// to maxAsked at a time. A group is valid until the next.
func (c *channelSender) quietGroups(ctx context.Context, chosen func(page int) bool) iter.Seq2[[]uint32, error] {
	return func(yield func([]uint32, error) bool) {
		var group []uint32
		for stripe := range c.stripesOf(c.whole) {
			var written []memory.Span
			scanned := false
			for index := range c.deferred.within(stripe) {
				if !chosen(index) || c.isHeld(index) {
					continue
				}
				if !scanned {
					var err error
					if c.runs, err = c.tracker.Written(stripe, c.runs[:0]); err != nil {
						yield(nil, err)
						return
					}
					written, scanned = c.runs, true
				}
				for len(written) > 0 && written[0].End <= index {
					written = written[1:]
				}
				if len(written) == 0 || index < written[0].First {
					group = append(group, uint32(index))
				}
				if len(group) == maxAsked {
					if !yield(group, nil) || ctx.Err() != nil {
						return
					}
					group = group[:0]
				}
			}
		}
		yield(group, nil)
	}
}

// Left estimates what CatchUp and a Hot pass would send now. It counts the pages that
// are written or deferred, and asks the destination how much of a sample has changed.
// It protects nothing, and so costs the VM no faults.
func (s *Sender) Left() (left fleet.Bytes, err error) {
	var dirty sample
	var runs []memory.Span
	for piece := range s.whole.Pieces(scanPiece) {
		if runs, err = s.tracker.Written(piece, runs[:0]); err != nil {
			return 0, err
		}
		for index := range memory.PagesOf(runs) {
			if !s.deferred.has(index) {
				dirty.add(index)
			}
		}
	}
	for index := range s.Deferred() {
		dirty.add(index)
	}
	if err := s.WaitAcked(0); err != nil {
		return 0, err
	}
	size, err := s.channels[0].sizeAsPatches(dirty.pages)
	return size * fleet.Bytes(dirty.count) / fleet.Bytes(max(len(dirty.pages), 1)), err
}

// A sample counts pages, and keeps up to maxSampled of them at even steps.
type sample struct {
	count   int
	pages   []uint32
	halving int // how often the step has been doubled
}

func (s *sample) add(index int) {
	if s.count&(1<<s.halving-1) == 0 {
		s.pages = append(s.pages, uint32(index))
	}
	if s.count++; len(s.pages) == maxSampled {
		for i := range maxSampled / 2 {
			s.pages[i] = s.pages[2*i]
		}
		s.pages, s.halving = s.pages[:maxSampled/2], s.halving+1
	}
}
