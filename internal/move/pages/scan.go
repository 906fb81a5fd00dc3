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
	runs, err := s.tracker.Harvest(stripe, scratch[:0])
	return s.deferred.take(stripe, runs), err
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
