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

// TrailCheck lets most of CheckTracking's reading overlap the end of the first pass. takes is how
// long the check needs, and the reading begins when the pass has that long left. Call TrailCheck
// before the first pass, and only for a memory that no pause could read whole, because
// CheckTracking's duration then measures nothing.
func (s *Sender) TrailCheck(takes time.Duration) { s.trailing = &trailingCheck{takes: takes} }

// notePassed records that the first pass has finished a stripe, and starts the trailing check when
// that is due.
func (c *channelSender) notePassed(ctx context.Context, stripe memory.Span) {
	passed := stripe.End
	if len(c.index) > 0 {
		passed = int(c.index[0]) // the digest does not have the batch yet
	}
	c.passed.Store(int64(passed))
	t := c.trailing
	if t == nil || c.filling != nil { // a fill changes the digest behind the pass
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

// end waits for the trailing check, and returns how many pages it has covered. A second call
// returns zero.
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
