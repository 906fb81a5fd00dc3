package pages

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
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
	if err := s.checkPiece(s.channels[0].check, s.source, span, false); err != nil {
		return err
	}
	return s.channels[0].checkSink(span)
}

// CheckTracking reads the whole of a memory.Region while the VM runs. Every page that is not known to be
// dirty must be what was sent, or the error is ErrMissedWrite. It must be called as Compare is.
func (s *Sender) CheckTracking(ctx context.Context) error {
	if err := s.WaitAcked(0); err != nil {
		return err
	}
	if s.trailing == nil { // the caller may be timing a reading that copies
		return s.checkSpan(ctx, s.region, s.whole, len(s.channels), false)
	}
	checked, err := s.trailing.end()
	if err != nil {
		return err
	}
	return s.checkSpan(ctx, s.source, memory.Span{First: checked, End: s.whole.End}, len(s.channels), false)
}

// CheckPaused is CheckTracking after the last pass, when it leaves no write unseen. The VM waits for it.
func (s *Sender) CheckPaused(ctx context.Context) error {
	threads := min(int(fleet.Bytes(s.whole.End)*page/memoryPerChecker), runtime.NumCPU()/2)
	return s.checkSpan(ctx, s.source, s.whole, max(threads, len(s.channels)), true)
}

func (s *Sender) checkSpan(ctx context.Context, from Source, span memory.Span, threads int, paused bool) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return sweep(ctx, s.touchedParts(span), s.keys.Check, threads, paused, func(check *keyed.Hasher, piece memory.Span) error {
		return s.checking.Time(func() error { return s.checkPiece(check, from, piece, paused) })
	})
}

func (s *Sender) checkPiece(check *keyed.Hasher, from Source, piece memory.Span, paused bool) error {
	changed, err := s.digest.changed(check, from, piece, nil)
	if err != nil {
		return err
	}
	if err := s.checkTracked(piece, changed); err != nil || !paused || len(changed) == 0 {
		return err
	}
	return fmt.Errorf("%w, in page %d", ErrWrittenInPause, changed[0].First)
}

// checkTracked makes sure that pages which were seen to have changed are known to be
// dirty. The kernel marks a page as written before the write lands, so a scan that
// follows the reading cannot come too early.
func (s *Sender) checkTracked(span memory.Span, changed []memory.Span) error {
	if len(changed) == 0 {
		return nil
	}
	s.deferred.protecting.Lock()
	defer s.deferred.protecting.Unlock()
	written, err := s.tracker.Written(span, nil)
	if err != nil {
		return err
	}
	for index := range memory.PagesOf(changed) {
		for len(written) > 0 && written[0].End <= index {
			written = written[1:]
		}
		if !s.deferred.has(index) && (len(written) == 0 || index < written[0].First) {
			return fmt.Errorf("%w to page %d", ErrMissedWrite, index)
		}
	}
	return nil
}
