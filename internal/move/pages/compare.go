package pages

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// ErrMissedWrite is the ErrNotIdentical of a source whose VM changed a page without the
// tracker's seeing it.
var ErrMissedWrite = fmt.Errorf("%w: tracking missed a write", ErrNotIdentical)

// ErrWrittenInPause means that a page was written after the last pass, as it is once a watchdog has resumed the VM.
var ErrWrittenInPause = errors.New("the VM's memory has changed since its last pages were sent")

// Compare reads a span of both hosts' memories while the VM runs. Every page of the
// destination's must be what was sent, and so must every page of the source's that is
// not known to be dirty. Otherwise the error is ErrNotIdentical.
//
// It must not be called during a pass, nor before the first.
func (s *Sender) Compare(span memory.Span) error {
	if err := s.WaitAcked(0); err != nil {
		return err
	}
	var sent uint64
	var changed []int
	err := hashPages(s.keys.Check.Hasher(), s.region.ReadCopies, span, func(index int, hash uint64) {
		if sent += s.digest.hashes[index]; hash != s.digest.hashes[index] {
			changed = append(changed, index)
		}
	})
	if err == nil {
		err = s.checkTracked(span, changed)
	}
	if err != nil {
		return err
	}
	var held [8]byte
	if err := s.channels[0].ask(sumRequest, []uint32{uint32(span.First), uint32(span.End)}, held[:]); err != nil {
		return err
	}
	if binary.BigEndian.Uint64(held[:]) != sent {
		return fmt.Errorf("%w: one of its pages %d to %d no longer holds what was sent", ErrNotIdentical, span.First, span.End-1)
	}
	return nil
}

// CheckTracking reads the source's whole memory while the VM runs. Every page that is not known to be
// dirty must be what was sent, or the error is ErrMissedWrite. It must be called as Compare is.
func (s *Sender) CheckTracking(ctx context.Context) error {
	if err := s.WaitAcked(0); err != nil {
		return err
	}
	return s.checkTracking(ctx, false)
}

// CheckPaused is CheckTracking after the last pass, when it leaves no write unseen. The VM waits for it.
func (s *Sender) CheckPaused(ctx context.Context) error { return s.checkTracking(ctx, true) }

// MapMemory maps the VM's allocated pages into this process, until Close. CheckTracking and
// CheckPaused are two to four times as fast afterwards. It must not be called during either.
func (s *Sender) MapMemory(ctx context.Context) (err error) {
	if s.mapped != nil {
		return nil
	}
	if s.mapped, err = s.region.NewReader(); err != nil {
		return err
	}
	return sweep(ctx, s.region, s.keys.Check, len(s.channels), false, func(_ *keyed.Hasher, piece memory.Span) error {
		return s.mapped.Populate(piece)
	})
}

func (s *Sender) checkTracking(ctx context.Context, paused bool) error {
	read := s.region.ReadCopies
	if s.mapped != nil {
		read = s.mapped.Read
	}
	return sweep(ctx, s.region, s.keys.Check, len(s.channels), paused, func(check *keyed.Hasher, piece memory.Span) error {
		return s.checkPiece(check, read, piece, paused)
	})
}

// sweep deals the pieces of a whole memory to some threads, each with a hasher of its own. They have
// ordinary priority, unless a paused VM waits for them.
func sweep(ctx context.Context, region memory.Region, key keyed.Key, threads int, paused bool, do func(*keyed.Hasher, memory.Span) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var dealt atomic.Int64 // pages; a thread that gets no core then holds up no more than one piece
	for range threads {
		group.Go(func() error {
			var bulk priority.Bulk
			if !paused {
				bulk.Begin()
			}
			defer bulk.End()
			for check := key.Hasher(); ; {
				first := int(dealt.Add(trackingCheckPages)) - trackingCheckPages
				if first >= region.Pages() {
					return nil
				}
				piece := memory.Span{First: first, End: min(first+trackingCheckPages, region.Pages())}
				if err := cmp.Or(context.Cause(ctx), do(check, piece)); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (s *Sender) checkPiece(check *keyed.Hasher, read memory.ReadFunc, piece memory.Span, paused bool) error {
	var changed []int
	err := read(piece, func(run memory.Span, contents memory.View) {
		for i, sent := range s.digest.hashes[run.First:run.End] {
			var hash uint64
			if contents != nil {
				hash = hashPage(check, uint32(run.First+i), contents.Page(i))
			}
			if hash != sent {
				changed = append(changed, run.First+i)
			}
		}
	})
	if err != nil {
		return err
	}
	if err := s.checkTracked(piece, changed); err != nil || !paused || len(changed) == 0 {
		return err
	}
	return fmt.Errorf("%w, in page %d", ErrWrittenInPause, changed[0])
}

// checkTracked makes sure that pages which were seen to have changed are known to be
// dirty. The kernel marks a page as written before the write lands, so a scan that
// follows the reading cannot come too early.
func (s *Sender) checkTracked(span memory.Span, changed []int) error {
	if len(changed) == 0 {
		return nil
	}
	s.deferred.protecting.Lock()
	defer s.deferred.protecting.Unlock()
	written, err := s.tracker.Written(span, nil)
	if err != nil {
		return err
	}
	for _, index := range changed {
		for len(written) > 0 && written[0].End <= index {
			written = written[1:]
		}
		if !s.deferred.has(index) && (len(written) == 0 || index < written[0].First) {
			return fmt.Errorf("%w to page %d", ErrMissedWrite, index)
		}
	}
	return nil
}

// hashPages reads a span, and passes on the hash of each page.
func hashPages(check *keyed.Hasher, read memory.ReadFunc, span memory.Span, each func(index int, hash uint64)) error {
	return read(span, pageByPage(func(index int, data []byte) { each(index, hashPage(check, uint32(index), data)) }))
}

// readPages passes on a copy of each page of a span, which is valid during the call.
func readPages(region memory.Region, span memory.Span, each func(index int, data []byte)) error {
	return region.ReadCopies(span, pageByPage(each))
}

// pageByPage makes a callback for a memory.ReadFunc. each must not change the data.
func pageByPage(each func(index int, data []byte)) func(memory.Span, memory.View) {
	return func(run memory.Span, contents memory.View) {
		for i := range run.Len() {
			if contents == nil {
				each(run.First+i, zeros[:])
			} else {
				each(run.First+i, contents.Page(i))
			}
		}
	}
}
