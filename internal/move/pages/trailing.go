package pages

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A trailingCheck does most of CheckTracking's reading beside the end of the first pass, over the
// pages that every channel has passed. The move's share of the link would otherwise be idle for the whole check.
type trailingCheck struct {
	takes time.Duration
	begin sync.Once

	checked int // pages, from the first on, once reading has ended without an error
	cancel  context.CancelFunc
	reading sync.WaitGroup
	err     error
}

// TrailCheck is for a memory that no pause could read, so that nobody needs to time CheckTracking.
// That check then reads in place, and begins when the first pass has the given time left. TrailCheck
// must be called before the first pass.
func (s *Sender) TrailCheck(takes time.Duration) { s.trailing = &trailingCheck{takes: takes} }

// notePassed follows each stripe of the first pass.
func (c *channelSender) notePassed(ctx context.Context, stripe memory.Span) {
	passed := stripe.End
	if len(c.index) > 0 {
		passed = int(c.index[0]) // the digest does not have the batch yet
	}
	c.passed.Store(int64(passed))
	t := c.trailing
	if t == nil {
		return
	}
	for _, other := range c.channels {
		passed = min(passed, int(other.passed.Load()))
	}
	left := c.whole.End - passed
	if left > c.whole.End/mostTrailedShare || fleet.Bytes(left)*page > c.pace.Rate().In(t.takes) {
		return
	}
	t.begin.Do(func() {
		ctx, t.cancel = context.WithCancel(ctx)
		t.checked = passed
		t.reading.Go(func() { t.err = c.checkSpan(ctx, c.source, memory.Span{End: passed}, len(c.channels), false) })
	})
}

// end waits for the reading. It returns how many pages the caller need not read, but only once.
func (t *trailingCheck) end() (checked int, err error) {
	t.reading.Wait()
	checked, err = t.checked, t.err
	t.checked, t.err = 0, nil
	return checked, err
}

// discard leaves all the pages to a later check. The trailingCheck may be nil.
func (t *trailingCheck) discard() {
	if t != nil && t.cancel != nil {
		t.cancel()
		_, _ = t.end()
	}
}
