package pages

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file shares the noted pages between the channels and the destination's disks (package fill).
//
// A noted page is held, so that passes leave it out, and deferred, because it is not known to be
// right. When the destination has stored a block there, its hash goes into the digest, and the page is
// read as if it were being sent. If the hashes differ, it is deferred again. So a fill adds no way
// for a page to go unsent: any page that differs is written or deferred.

type filling struct {
	*fill.Fill
	notes []fill.Note
	held  *pageSet
	noted *pageSet // those that were ever held
	wrong *pageSet // those whose block was not what they hold
}

// Hold has the passes leave out the noted pages of some stale spans, until EndFill. The notes must be in
// order. It must not be called during a pass, except for the spans that ColdWhile has left.
func (s *Sender) Hold(ctx context.Context, source *fill.Source, notes []fill.Note, stale ...memory.Span) error {
	if len(notes) == 0 || s.channels[0].cache != nil { // a delta is from the version that its channel has sent
		return nil
	}
	if err := errors.Join(s.checkSpans(stale), s.WaitAcked(0)); err != nil {
		return err
	}
	f := &filling{held: newPageSet(s.whole.End), noted: newPageSet(s.whole.End), wrong: newPageSet(s.whole.End)}
	end := 0
	for _, n := range notes {
		if n.Fits(s.whole.End) && n.Page >= end {
			f.notes, end = append(f.notes, n), n.Page+n.Pages
		}
	}
	wanted := newPageSet(s.whole.End)
	wanted.add(stale...)
	var held []fill.Note
	for _, n := range f.notes {
		for _, run := range wanted.runs(spanOf(n)) {
			held = append(held, n.Part(run.First, run.End))
			f.held.add(run)
			f.noted.add(run)
			s.deferred.add(run)
		}
	}
	check := s.keys.Check.Hasher()
	f.Fill = source.Plan(ctx, held, func(notes []fill.Note, hashes []uint64) (right int, err error) {
		var differing []memory.Span
		for _, n := range notes {
			run := spanOf(n)
			for index := run.First; index < run.End; index, hashes = index+1, hashes[1:] {
				s.digest.setOne(index, hashes[0])
				s.deferred.remove(index)
			}
			if differing, err = s.digest.changed(check, s.source, run, differing[:0]); err != nil {
				return 0, err
			}
			s.deferred.add(differing...)
			f.wrong.add(differing...)
			for index := run.First; index < run.End; index++ {
				if !f.wrong.has(index) {
					right++
					s.releaseRight(f, index)
				}
			}
		}
		s.sent.Add(int64(right) * page)
		return right, nil
	})
	s.filling = f
	return nil
}

func spanOf(n fill.Note) memory.Span { return memory.Span{First: n.Page, End: n.Page + n.Pages} }

// releaseRight lets Sync compare a page whenever it is told to. A DirtyLog tells of any later write instead.
func (s *Sender) releaseRight(f *filling, index int) {
	if _, unlogged := s.tracker.(noLog); unlogged {
		f.held.remove(index)
	}
}

// Stale defers all written pages, and lists the deferred ones.
func (s *Sender) Stale() ([]memory.Span, error) {
	err := s.deferAll()
	return s.deferred.runs(s.whole), err
}

// StartFill lets the destination read the held pages. Until EndFill, nothing may compare its whole memory.
func (s *Sender) StartFill() {
	if s.filling != nil {
		s.filling.Start()
	}
}

func (s *Sender) isHeld(index int) bool { return s.filling != nil && s.filling.held.has(index) }

// deferHeld takes runs that the caller would have read, if none of their pages were held.
func (s *Sender) deferHeld(runs ...memory.Span) {
	for _, run := range runs {
		if s.filling != nil {
			s.deferred.add(s.filling.held.runs(run)...)
		}
	}
}

// addUnheld is add for the pages of a run that are not held. It returns the others.
func (c *channelSender) addUnheld(run memory.Span) (held []memory.Span, err error) {
	if c.filling != nil {
		held = c.filling.held.runs(run)
	}
	for _, gap := range held {
		if err := c.add(memory.Span{First: run.First, End: gap.First}); err != nil {
			return nil, err
		}
		run.First = gap.End
	}
	return held, c.add(run)
}

// SendHeld is a pass over the held pages that the storage would reach last. It ends when it meets the
// storage, or the link is wanted for something else.
func (s *Sender) SendHeld(ctx context.Context, linkIsIdle func() bool) error {
	f := s.filling
	if f == nil {
		return nil
	}
	err := s.pass(ctx, true, func(c *channelSender) error {
		for linkIsIdle() {
			notes := f.Claim(s.claimSize())
			if len(notes) == 0 {
				break
			}
			if err := c.addClaimed(notes); err != nil {
				return err
			}
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	return s.WaitAcked(0) // the pages' next versions travel on their own channels
}

// claimSize shrinks as the wire nears the storage, so that both end together.
func (s *Sender) claimSize() int {
	share := s.pace.Rate().In(claimTime)
	if left := s.filling.Left(); left > 0 {
		share = min(share, left/claimsToMeet)
	}
	return max(int(share/page)/len(s.channels), fullBatch)
}

// addClaimed may use any channel, because no version of a held page is on its way.
func (c *channelSender) addClaimed(notes []fill.Note) error {
	slices.SortFunc(notes, func(a, b fill.Note) int { return a.Page - b.Page })
	var runs []memory.Span
	for _, n := range notes {
		for index := n.Page; index < n.Page+n.Pages; index++ {
			c.filling.held.remove(index)
			c.deferred.remove(index)
			runs = appendPage(runs, index)
		}
	}
	for _, run := range runs {
		if err := c.add(run); err != nil {
			return err
		}
	}
	if len(c.index) == 0 {
		return nil
	}
	return c.send(false) // a batch's pages must rise
}

// EndFill sends the held pages that the destination has not read by then, or has got wrong, unless
// they have been written since. It waits for no read. Afterwards only the channels change the sink.
func (s *Sender) EndFill(ctx context.Context) error {
	f := s.filling
	if f == nil {
		return nil
	}
	if err := s.SendHeld(ctx, func() bool { return true }); err != nil {
		return err
	}
	if err := f.Stop(); err != nil {
		return &PeerError{err}
	}
	s.filling = nil
	defer f.Close()
	var bequeathing sync.WaitGroup
	bequeathing.Go(func() { f.Bequeath(f.trueNotes(), func(bytes int) error { return s.pace.Wait(ctx, bytes) }) })
	if _, err := s.Resend(ctx, f.noted.has); err != nil {
		return err
	}
	bequeathing.Wait()
	return context.Cause(ctx)
}

func (f *filling) trueNotes() (notes []fill.Note) {
	for _, n := range f.notes {
		rest := spanOf(n)
		for _, wrong := range append(f.wrong.runs(rest), memory.Span{First: rest.End}) {
			if wrong.First > rest.First {
				notes = append(notes, n.Part(rest.First, wrong.First))
			}
			rest.First = wrong.End
		}
	}
	return notes
}

func (s *Sender) closeFill() {
	if s.filling != nil {
		s.filling.Close()
		s.filling = nil
	}
}

// ServeFill stores the pages that one fill reads. It completes the destination with what the receiver knows.
func (r *Receiver) ServeFill(conn fill.Conn, to fill.Destination) error {
	if r.fills.Add(1) > maxFills || r.filling.Swap(true) {
		return errors.New("the source has begun two fills at once, or too many")
	}
	defer r.filling.Store(false)
	fillers := make(chan *filler, min(r.channels, usualChannels))
	for range cap(fillers) {
		store, err := r.staged.sink.Open()
		if err != nil {
			return err
		}
		defer store.Close()
		fillers <- &filler{store: store, check: r.staged.keys.Check.Hasher()}
	}
	to.Pages = r.staged.sink.Pages()
	to.Store = func(first int, data []byte, hashes []uint64) ([]uint64, error) {
		f := <-fillers
		defer func() { fillers <- f }()
		f.index, f.buf = f.index[:0], data
		for i := range len(data) / page {
			f.index = append(f.index, uint32(first+i))
		}
		err := r.staged.store(&f.batch, f.store, f.check)
		for _, index := range f.index {
			hashes = append(hashes, r.staged.digest.get(index))
		}
		return hashes, err
	}
	return to.Serve(conn)
}

// A filler stores a fill's pages as a channel stores its batches.
type filler struct {
	batch
	store Store
	check *keyed.Hasher
}
