package pages

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"
	"sync"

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
	err := hashPages(s.keys.Check.Hasher(), s.region, span, func(index int, hash uint64) {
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

func (s *Sender) checkTracking(ctx context.Context, paused bool) error {
	allocated, err := s.region.AllocatedSpans()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for channel := range s.channels {
		group.Go(func() error {
			var bulk priority.Bulk
			if !paused {
				bulk.Begin()
			}
			defer bulk.End()
			check := s.keys.Check.Hasher()
			for stripe := range stripes(s.region.Pages(), channel, len(s.channels)) {
				for piece := range stripe.Pieces(trackingCheckPages) {
					if err := cmp.Or(context.Cause(ctx), s.checkPiece(check, piece, allocated, paused)); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// checkPiece does not read a piece that is all holes.
func (s *Sender) checkPiece(check *keyed.Hasher, piece memory.Span, allocated []memory.Span, paused bool) error {
	var changed []int
	compare := func(index int, hash uint64) {
		if hash != s.digest.hashes[index] {
			changed = append(changed, index)
		}
	}
	next := sort.Search(len(allocated), func(i int) bool { return allocated[i].End > piece.First })
	if next == len(allocated) || allocated[next].First >= piece.End {
		for index := piece.First; index < piece.End; index++ {
			compare(index, 0)
		}
	} else if err := hashPages(check, s.region, piece, compare); err != nil {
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

var readBuffers = sync.Pool{New: func() any { return new([maxBatch * page]byte) }}

// hashPages reads a span, and passes on the hash of each page. Holes stay holes.
func hashPages(check *keyed.Hasher, region memory.Region, span memory.Span, each func(index int, hash uint64)) error {
	return readPages(region, span, func(index int, data []byte) { each(index, hashPage(check, uint32(index), data)) })
}

// readPages passes on a copy of each page of a span, which is valid during the call.
func readPages(region memory.Region, span memory.Span, each func(index int, data []byte)) error {
	buf := readBuffers.Get().(*[maxBatch * page]byte)
	defer readBuffers.Put(buf)
	for piece := range span.Pieces(maxBatch) {
		if err := region.Read(piece.First, buf[:piece.Len()*page]); err != nil {
			return err
		}
		for i := range piece.Len() {
			each(piece.First+i, buf[i*page:][:page])
		}
	}
	return nil
}
