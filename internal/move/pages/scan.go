package pages

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// pauseThreads is how many threads work on a paused VM's memory, if each should have at least that much of it.
func (s *Sender) pauseThreads(each fleet.Bytes, cores int) int {
	return max(len(s.channels), min(int(fleet.Bytes(s.whole.End)*page/each), cores))
}

// addLastWritten is addWritten for all the channel's stripes. The last pass of a large VM is mostly
// the scan of its page tables, so other threads scan the later stripes meanwhile.
func (c *channelSender) addLastWritten() error {
	stripes := slices.Collect(c.stripesOf(c.whole))
	found := make([][]memory.Span, c.scanners)
	share := func(scanner int) []memory.Span {
		return stripes[scanner*len(stripes)/len(found) : (scanner+1)*len(stripes)/len(found)]
	}
	var scanning errgroup.Group
	defer func() { _ = scanning.Wait() }() // after a failure of this thread's own
	for scanner := 1; scanner < len(found); scanner++ {
		scanning.Go(func() (err error) {
			var runs []memory.Span
			for _, stripe := range share(scanner) {
				if runs, err = c.harvest(stripe, runs); err != nil {
					return err
				}
				found[scanner] = append(found[scanner], runs...)
			}
			return nil
		})
	}
	for _, stripe := range share(0) {
		if err := c.addWritten(stripe); err != nil {
			return err
		}
	}
	if err := scanning.Wait(); err != nil {
		return err
	}
	return c.addRuns(slices.Concat(found...))
}

func (c *channelSender) addWritten(stripe memory.Span) (err error) {
	if c.runs, err = c.harvest(stripe, c.runs); err != nil {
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
