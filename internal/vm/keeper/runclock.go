package keeper

import (
	"sync/atomic"
	"time"
)

// A RunClock learns from a keeper's replies when its guest last began to run. It is safe for concurrent use.
type RunClock struct {
	since atomic.Pointer[time.Time] // nil while the guest is not known to run
}

// Note takes a reply. A keeper that does not say for how long its guest has run counts as having just resumed it.
func (c *RunClock) Note(runs bool, runningFor time.Duration) {
	if !runs {
		c.since.Store(nil)
	} else if c.since.Load() == nil {
		c.since.Store(new(time.Now().Add(-runningFor)))
	}
}

// PausedFor returns the length of the guest's last pause, or its length so far. It does not ask the keeper.
func (c *RunClock) PausedFor(pausedAt time.Time) (took time.Duration, over bool) {
	since := c.since.Load()
	if since != nil && since.After(pausedAt) {
		return since.Sub(pausedAt), true
	}
	return time.Since(pausedAt), since != nil
}

// RunningFor is zero unless the guest is known to run. It does not ask the keeper.
func (c *RunClock) RunningFor() time.Duration {
	if since := c.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
