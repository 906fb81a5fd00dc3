// Package wait is how a goroutine rests between turns of its loop, and how
// another ends that rest.
package wait

import (
	"context"
	"time"
)

// For sleeps for d, or until ctx ends. It reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Wake wakes whoever waits on c, now or later, and never blocks. The channel
// must hold one token, so that many wakings count as one and none is lost.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
