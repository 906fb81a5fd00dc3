package pages

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// scannersFor is how many threads scan a memory of that size in its pause.
func scannersFor(size fleet.Bytes) int { return min(int(size/memoryPerScanner), runtime.NumCPU()) }

// Last is Hot at full speed, for a paused VM. That of a large VM is mostly the scan of its page
// tables, so more threads than it has channels do that first.
func (s *Sender) Last(ctx context.Context) error {
	harvest := s.harvest
	if s.scanners > len(s.channels) {
		found, err := s.harvestAll()
		if err != nil {
			return err
		}
		harvest = func(stripe memory.Span, _ []memory.Span) ([]memory.Span, error) {
			return found[stripe.First/s.stripe], nil
		}
	}
	return s.pass(ctx, false, func(c *channelSender) error {
		return c.eachStripe(func(stripe memory.Span) error {
			runs, err := harvest(stripe, c.runs)
			if err != nil {
				return err
			}
			return c.addRuns(runs)
		})
	})
}

// harvestAll harvests each stripe. A thread takes one at a time, so that a slow core holds up little.
func (s *Sender) harvestAll() ([][]memory.Span, error) {
	all := slices.Collect(s.whole.Pieces(s.stripe))
	found := make([][]memory.Span, len(all))
	var taken atomic.Int64
	var scanning errgroup.Group
	for range s.scanners {
		scanning.Go(func() (err error) {
			for i := int(taken.Add(1) - 1); i < len(all) && err == nil; i = int(taken.Add(1) - 1) {
				found[i], err = s.harvest(all[i], nil)
			}
			return err
		})
	}
	return found, scanning.Wait()
}

// Scanned says how long the channels spent scanning in the latest Hot, on average, and how long Last would.
func (s *Sender) Scanned() (inHot, inLast time.Duration) {
	for _, c := range s.channels {
		inHot += c.scanned
	}
	return inHot / time.Duration(len(s.channels)), inHot / time.Duration(max(s.scanners, len(s.channels)))
}

func (c *channelSender) addWritten(stripe memory.Span) (err error) {
	began := time.Now()
	if c.runs, err = c.harvest(stripe, c.runs); err != nil {
		return err
	}
	c.scanned += time.Since(began)
	if err := c.splitHarvested(c.runs); err != nil {
		return err
	}
	return c.addRuns(c.runs)
}

// harvest lists a stripe's written and deferred pages in scratch. The caller must send them all.
func (s *Sender) harvest(stripe memory.Span, scratch []memory.Span) ([]memory.Span, error) {
	if s.isUntouched(stripe) {
		return s.deferred.take(stripe, scratch[:0]), nil
	}
	runs, err := s.tracker.Harvest(stripe, scratch[:0])
	return s.deferred.take(stripe, runs), err
}

// isUntouched reports whether a stripe, or a part of one, is all holes here and all zeros in the
// sink. It is then identical, whatever tracking says, and need be neither scanned nor read. One
// system call shows that, where a scan would visit every page's entry.
func (s *Sender) isUntouched(stripe memory.Span) bool {
	number := stripe.First / s.stripe
	if s.region.File == nil || s.touched.has(number) {
		return false
	}
	if s.digest.isBlank(stripe) && s.region.IsEmpty(stripe) {
		return true
	}
	s.touched.add(onePage(number))
	return false
}

// touchedParts leaves the untouched stripes out of a span.
func (s *Sender) touchedParts(span memory.Span) []memory.Span {
	return slices.DeleteFunc(slices.Collect(stripes(span, s.stripe, 0, 1)), s.isUntouched)
}

func (c *channelSender) addRuns(runs []memory.Span) error {
	c.recent.runs = append(c.recent.runs, runs...)
	for _, run := range runs {
		if err := c.add(run); err != nil {
			return err
		}
	}
	return nil
}
