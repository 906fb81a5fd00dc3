package pages

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file sends a source that has no DirtyLog, by comparing hashes. The sender's digest
// says what the sink holds, so a page whose hash is already there is not sent. A change goes unsent
// with a probability of 2^-64, whatever the tenant writes.

// Sync is a pass that reads some spans, which must be in order, and sends the pages that differ
// from the sink's.
func (s *Sender) Sync(ctx context.Context, spans []memory.Span, paced bool) error {
	if err := s.checkSpans(spans); err != nil {
		return err
	}
	s.passes++
	return s.eachChannel(func(c *channelSender) error {
		c.beginPass(ctx, paced)
		for _, span := range spans {
			for part := range c.stripesOf(span) {
				held, err := c.addUnheld(part)
				if err := cmp.Or(context.Cause(ctx), err); err != nil {
					return err
				}
				c.deferred.add(held...)
			}
		}
		return c.send(true)
	})
}

// Patch is a paced Sync for pages that are known to differ. It sends only the blocks of a page that
// have changed, where that saves bytes, and returns once the sink has stored them.
func (s *Sender) Patch(ctx context.Context, spans []memory.Span) error {
	if err := s.checkSpans(spans); err != nil {
		return err
	}
	s.deferred.add(spans...)
	_, err := s.Resend(ctx, func(int) bool { return true })
	return cmp.Or(err, context.Cause(ctx))
}

func (s *Sender) checkSpans(spans []memory.Span) error {
	end := 0
	for _, span := range spans {
		if span.First < end || span.Len() < 0 || span.End > s.whole.End {
			return fmt.Errorf("pages %d to %d are out of order, or outside a source of %d pages", span.First, span.End-1, s.whole.End)
		}
		end = span.End
	}
	return nil
}

// Changed reads some spans of the source, and lists in order the pages that differ from what was
// sent. It has ordinary priority unless it is urgent. It must not be called during a pass.
func (s *Sender) Changed(ctx context.Context, spans []memory.Span, urgent bool) (changed []memory.Span, err error) {
	if err := s.checkSpans(spans); err != nil {
		return nil, err
	}
	var listing sync.Mutex
	err = sweep(ctx, spans, s.keys.Check, len(s.channels), urgent, func(check *keyed.Hasher, piece memory.Span) error {
		runs, err := s.digest.changed(check, s.source, piece, nil)
		s.activity.noteRead()
		listing.Lock()
		defer listing.Unlock()
		changed = append(changed, runs...)
		return err
	})
	slices.SortFunc(changed, func(a, b memory.Span) int { return a.First - b.First })
	return changed, err
}

// WasSent reports whether data is what was last sent as a page. It must not be called during a pass.
func (s *Sender) WasSent(index int, data []byte) bool {
	return hashPage(s.keys.Check.Hasher(), uint32(index), data) == s.digest.get(uint32(index))
}

// CheckSink has the destination read some spans again. The error is ErrNotIdentical unless they hold
// what was sent. It must not be called during a pass.
func (s *Sender) CheckSink(ctx context.Context, spans []memory.Span) error {
	if err := cmp.Or(s.checkSpans(spans), s.WaitAcked(0)); err != nil {
		return err
	}
	return s.dealPieces(ctx, spans, (*channelSender).checkSink)
}

func (c *channelSender) checkSink(span memory.Span) error {
	var held [8]byte
	if err := c.ask(sumRequest, []uint32{uint32(span.First), uint32(span.End)}, held[:]); err != nil {
		return err
	}
	c.activity.noteRead()
	var sent uint64
	for index := span.First; index < span.End; index++ {
		sent += c.digest.get(uint32(index))
	}
	if binary.BigEndian.Uint64(held[:]) != sent {
		return fmt.Errorf("%w: one of its pages %d to %d no longer holds what was sent", ErrNotIdentical, span.First, span.End-1)
	}
	return nil
}

// dealPieces gives the channels as many pages as one request covers, in turns. It is for work that
// sends no page, and so need not keep to the stripes.
func (s *Sender) dealPieces(ctx context.Context, spans []memory.Span, do func(*channelSender, memory.Span) error) error {
	return s.eachChannelInBulk(func(c *channelSender) error {
		turn := 0
		for _, span := range spans {
			for piece := range span.Pieces(maxAsked) {
				if turn++; turn%len(s.channels) != c.number {
					continue
				}
				if err := cmp.Or(context.Cause(ctx), do(c, piece)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
